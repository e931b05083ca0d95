# A query with large pages and a remote read timed out

`large_scan_page_times_out`. **Found by** a model tester, on real processes.

**How it showed.** A query that scanned 2.2 MB of an index and read entities of two other partitions ended as `unavailable`.

**Cause.** A remote read sent the query through the logs, and each attempt carried its pages.

**Fix.** The [snapshot of an index query](../index-snapshots.md) removed that path: every row is read at the query's cut, and nothing is logged. It needs no protocol version.

**Test.** `TestQueryWithMegabytesOfPagesAndRemoteReadsLogsNothing` in `e2e` fails on the fourth release.
