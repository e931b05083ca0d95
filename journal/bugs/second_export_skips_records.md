# A second export skipped a consumer's unread records

**Found by:** An independent model tester (`feed/second_export_skips_records`).

**How it showed:** `feed export` of a further table with the consumer's cursor file exited with 0, and 10 of 10 changes never reached the output.

**Cause:** The export replaced every cursor.

**Fix:** The export first reads from each existing cursor, and refuses unless all are lost. It also truncates the unsaved records of a killed run
before it replaces their cursors. Keeping valid cursors was rejected: a consumer that adds results to exported totals would count some twice. A job
that repeats a whole export must now add `--replace-cursors`.

**Test:** `TestExportReplacesOnlyLostCursors` in `internal/command/feedfile`.
