# A flood of slow index queries timed out instead of being refused

**Found by** a model tester, in trying [the single admission](index_query_starves_in_overload.md) of such queries, which had caused it.

**How it showed.** A handler computed for about 8 ms after its scan, and all its queries had one home. Their first runs were short, and so were admitted. The last runs then queued for the apply loop beyond the timeout.
The commands beside them fared the same in every build.

**Fix.** A later round needs no entry, so the wait for the log still does not refuse it. A wait of over 100 ms for the apply loop does again.

| Results; `unavailable`, in 15 s | Every round admitted anew | Admitted once | With the fix |
|---|---|---|---|
| Seven nodes, 700 queries a second, one run | 1,408; 431 | 698; 2,247 | 1,384; 707 |
| Three nodes, 900 a second, three runs | 1,078 to 1,724; 306 to 940 | 405 to 904; 2,279 to 2,312 | 883 to 999; 664 to 862 |

The machine was busy. The first build stayed ahead with three nodes, which was not traced.

**Cost.** Commands that keep the apply loop busy for over 100 ms can get a later round refused again. With slow commands at over three times the capacity of four partitions, each build answered all 298 scans.
The recorded overload that first showed the starvation was not repeated.

**Test.** `TestLaterRoundIsRefusedWhileTheApplyLoopIsBusy` in `internal/protocol/partition/flow` fails without the fix.
