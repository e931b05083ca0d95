# `feed read --output` deleted another writer's records

**Found by:** An independent model tester (`feed/shared_output_is_truncated`).

**How it showed:** Two cursor files appended to one output in turn. 48 of 80 records remained, and every run exited with 0.

**Cause:** A new cursor file accepted an output with content, and a resumed run truncated whatever followed its saved size.

**Fix:** A new cursor file needs an empty output, the output is locked, and a copy of a cursor file may not use its original's output. A run truncates
only records that follow its own cursors and match its last table filter, so it will write them again. The cursor file has the new field `tables` if a
filter is used. The script's second cursor file is now refused.

That left one case: two consumers of the same partitions that begin on one empty output, the first without a filter. Their records look alike, so no
inspection of the lines can tell them apart. A hidden file beside the output now names the cursor file that opened it last, and no other truncates it.
Creating that file exclusively was rejected: it would outlive a deleted output, and refuse a new consumer of the same path.
`TestUnfilteredConsumerNeverTruncatesASharedOutput` was the expected failure of this case.
