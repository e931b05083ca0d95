# A query waited for the skew of the clocks once for each fetched row

`index_query_waits_for_skew`. **Found by** a model tester, on real processes. It came with the [cut](../index-snapshots.md), and was not released.

**How it showed.** One clock was 80 ms ahead. A query that scanned an index and then read 30 rows of that leader's partition was always `unavailable`. It took 0.1 s without the skew, and 0.4 s on `3cee434d` with it.

**Cause.** Each run was sent with the query's merged token. Each fetch raised its time to the fast clock, and the slow leader waited for that, although the query's time was fixed.

**Fix.** Every request at a cut has the cut's token. The node merges the later positions into the client's token itself. It costs one decoding and encoding of a token.

**Test.** `TestScanWaitsOnceForTheSkewOfTheClocks` in `internal/protocol/partition`.
