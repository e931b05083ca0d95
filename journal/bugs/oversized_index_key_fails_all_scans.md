# One oversized key failed the scans of every tenant

`oversized_index_key_fails_all_scans`. **Found by** a model tester, on real processes.

**How it showed.** During a rollback, one tenant stored a name of 600 bytes. Once the index was declared again, every scan was `unavailable`.

**Cause.** The index knew only how many rows it lacked. Refusing the write would not do: a decided transaction, a declared update or an older row can bring such a key too.

**Fix.** From protocol 5 it counts those rows by the prefix that all their keys share. A scan or a job is refused only if its range overlaps one.

**Cost.** A few point reads for each scan while such a row exists.

**Test.** `TestOversizedRowFailsOnlyTheRangesThatMayContainIt` in `internal/core`.

**Rows from before the upgrade,** `old_oversized_key_fails_all_scans`. The first entry of protocol 6 drops and builds such an index again, with the existing steps. That costs no scan, since all had failed.
No move of a row is recorded meanwhile, so the jobs on it restart their scans. The tests are `TestIndexOfProtocolFourGetsACursorKeyAndThenCountsItsOversizedRows` and `TestIndexJobContinuesAfterTheRecountOfOversizedRows`.
