# A restore accepted an old copy of the archive beside a surviving node

`restore_accepts_copy_beside_minority`. **Found by** an independent model tester, as a gap in the fix of [K5](K5.md).

**How it showed:** With two of three old nodes dead, the restore exited with 0 and omitted 40 archived commands.

**Cause:** The survivor asked only the partitions' leaders, and reported 0 without one.

**Fix:** A node falls back on its own replica and its own archive. The replica alone failed after a restart, when it had applied none of its log. The restore compares the answers of all old nodes, and warns of each partition that none of them knows.

**Test:** `TestRestoreComparesTheArchiveWithAMinorityOfTheOriginal` in `e2e` fails without the fix.
