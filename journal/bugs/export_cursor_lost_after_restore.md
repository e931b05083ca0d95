# A restore that discarded no record lost an export's cursor

**Found by:** An independent model tester (`feed/export_cursor_lost_after_restore`).

**How it showed:** The restore kept every record, but `feed read` got `cursor_lost`.

**Cause:** The cursors of an export and of `from=end` named the last applied entry. On an idle partition that is an archive mark, which is never
archived.

**Fix:** They name the entry of the last leaf, from its change block, or the last archived entry if that block is pruned. Accepting a cursor by its
leaf index was rejected: another history can have as many leaves. The script's consumer now continues.

**Test:** `TestEndCursorsSurviveTheLossOfEntriesWithoutLeaves` in `internal/protocol/partition`, and `TestEndOfAPrunedFeedIsItsLastArchivedEntry` in
`internal/core`.
