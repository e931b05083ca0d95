# Changes of a reference table starved a query that scans an index

`reference_changes_starve_scan`. **Found by** a model tester, on real processes, before any release had it.

**How it showed.** One client changed a reference row about 28 times a second. Of 13 queries that scanned an index and read that table, 6 were `unavailable` after 1.9 s. `3cee434d` answered all.

**Cause.** The row history undid no reference row. A run whose partition had another version than the cut began again with a new cut, and so lost all its pages.

**Fix.** The history undoes the versions after the cut's. A partition that has not activated that version yet waits for the owner's lock at the cut. A later staged version no longer involves the owner.
The history already held those rows, so it costs nothing.

**Test.** `TestRunAtACutReadsItsReferenceVersionThroughLaterChanges` in `internal/core`.
