# A second restore did not find the entries that the first had kept

`second_restore_reads_earlier_lineage`. **Found by** the simulator: seed 4701012 at `9b249890`. The third release has the same code.

**How it showed.** A partition had two cold starts in a row, and the last epoch archived the entries of the one before. A restore cut the partition inside that
earlier epoch. The restored cluster was lost before it had archived anything, and a second restore refused the same backup as "taken from disks older than the archive".
By the code, an earlier backup would have been accepted, with a cut before the first restore's and no cause for a manual hold. That was not run.

**Cause.** The second restore repeats the cut of the first, and read it from the newest kept epoch that has a lineage. But an epoch's last entries, or all of them, can be
archived only under a successor that the cut does not reach.

**Fix.** `ReadKeptLineage` prefers the current lineage if that contains the kept history. The first restore's cut still limits what is applied.

**Test.** `TestKeptHistoryIsReadFromTheLaterEpochThatHasArchivedIt` in `internal/process/ledger` fails without the fix. With the fix, the seed has the same execution up to that restore, and passes.
