# The export of a small table beside large rows never returned a page

**Found by:** An independent model tester (`feed/export_beside_large_rows`).

**How it showed:** An export of 1,900 small rows failed after 30 s if another table of the entity type had 4.6 GB.

**Cause:** A page was bounded by returned bytes and visited rows. Reading the skipped rows outlasted the request, and each retry began again.

**Fix:** A page also ends after 8 MiB of visited rows. The script now exports all rows in 3.3 s.

**Test:** `TestExportPageCountsTheBytesOfOtherTables` in `internal/core`.
