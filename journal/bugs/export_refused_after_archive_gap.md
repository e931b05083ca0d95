# A cursor in a gap of the archive could not be replaced

**Found by:** An independent model tester (`feed/export_refused_after_archive_gap`).

**How it showed:** After `archive accept-gap`, a lagging consumer could neither read nor export again.

**Cause:** Since second_export_skips_records.md, an export replaces only lost cursors, and a gap is `unavailable`.

**Fix:** `feed export --replace-cursors` skips the check, and the error names it. Answering `cursor_lost` was rejected, because a missing mount looks
like a gap too. The script passes once its last export has that flag.

**Test:** `TestExportReplacesOnlyLostCursors` in `internal/command/feedfile`.
