# A receipt look-up never succeeded on a slow archive

`home_scan_restarts`. **Found by** a model, as a lead without a script.

**How it showed:** In a test of the partition, with a read of the archive that took longer than a request, 20 retries were all `unavailable`.

**Cause:** A retry [continued the search of the leaves](receipt_search_times_out.md), but began the search for the [command's home](receipt_of_other_home.md) again. That whole search also had to end within one read's 10 s.

**Fix:** It reads one segment at a time, and the saved search keeps each result, also one that arrives after its request's timeout.

**Test:** `TestRetryContinuesTheSearchForACommandsHome` in `internal/protocol/partition` fails without the fix.
