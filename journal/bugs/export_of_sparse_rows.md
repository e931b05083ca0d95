# An export returned ordinary rows as `row_error`

**Found by:** An independent model tester (`feed/export_of_sparse_rows`).

**How it showed:** Of 20,000 rows with 102 fields, mostly zero, only 13,434 had `row`. One record with 8,000 such rows had 2,049 errors.

**Cause:** The limit of 16 MiB for one record's JSON applied to a whole page, which was cut by stored bytes only.

**Fix:** The limit applies to each exported row, and the snapshot's node ends a page at 4 MiB of JSON. That converts each exported row twice. The
limit is now 40 MiB, close to what the released clients accept, and is documented. The script now gets 20,000 rows.

**Test:** `TestExportPageCountsTheJSONOfZeroValues` in `internal/core`, and `TestManySparseRowsAreAllConverted` in `internal/library/feed`.
