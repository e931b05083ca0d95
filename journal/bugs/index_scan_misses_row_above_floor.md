# A scan missed an expired row above the query's floor

`index_scan_misses_row_above_floor`. **Found by** a model tester, on real processes.

**How it showed.** After an outage of the query's home, its floor lagged. A scan missed an invoice that another partition had deleted, and the handler took it for one never received.

**Cause.** An attempt carries the floors of the partitions that it reads, and a page did not.

**Fix.** Every page and fetched row brings its partition's floors, and the run gets the greatest. It costs a few bytes for each module with a floor.

**Test.** `TestRunAtACutHasTheExpiryFloorsOfItsReads` in `internal/core`, and `TestRunGetsTheGreatestExpiryFloorOfAllPages` in `indexquery`.
