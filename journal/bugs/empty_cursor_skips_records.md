# A consumer without a saved cursor skipped the time in which the feed was disabled

`empty_cursor_skips_records`. **Found by** a model tester, on real processes, from another's lead.

**How it showed.** A first `feed read --follow` delivered records until its pipe was full, and was killed. After `feed disable`, ten commands and `feed enable`, it resumed and exited with 0, without those ten or the rest of the earlier ones.
With a drained pipe it got `cursor_lost`.

**Cause.** The file had an empty cursor until the first save after a page, which a blocked write prevents. An empty cursor means wherever the feed was last enabled.

**Fix.** Before a partition's first record is written, the cursor that precedes it is saved. It is that record's cursor with one leaf less, so it needs no request, and an unavailable partition delays no other.
A partition of which the consumer has had no record still begins at the feed's start, as a new consumer does.

**Cost.** One more save of the cursor file for each partition, once.

**Test.** `TestCursorIsSavedBeforeTheFirstRecordIsWritten` in `internal/command/feedfile` fails without the fix.
