# `feed read --output` deleted another writer's records

**Found by:** An independent model tester (`feed/shared_output_is_truncated`).

**How it showed:** Two cursor files appended to one output in turn. 48 of 80 records remained, and every run exited with 0.

**Cause:** A new cursor file accepted an output with content, and a resumed run truncated whatever followed its saved size.

**Fix:** A new cursor file needs an empty output, the output is locked, and a copy of a cursor file may not use its original's output. A run truncates
only records that follow its own cursors and match its last table filter, so it will write them again. The cursor file has the new field `tables` if a
filter is used. The script's second cursor file is now refused.

Not detected: two consumers with tokens of different modules, the same partitions and no filter, if the second begins while the output is still empty.

**Test:** `TestOutputOfAnotherCursorFileIsRefused`, `TestRecordsOfAnotherPartitionOrTableAreNeverTruncated` and `TestAppendedRowsAreNeverTruncated` in
`internal/command/feedfile`.

**Still open.** `TestKnownBugUnfilteredConsumerTruncatesASharedOutput` shows the undetected case. Only the first consumer needs to lack a filter.
