# One oversized key failed the scans of every tenant

`oversized_index_key_fails_all_scans`. **Found by** a model tester, on real processes.

**How it showed.** During a rollback, one tenant stored a name of 600 bytes. Once the index was declared again, every scan was `unavailable`.

**Cause.** The index knew only how many rows it lacked. Refusing the write would not do: a decided transaction, a declared update or an older row can bring such a key too.

**Fix.** From protocol 5 it counts those rows by the prefix that all their keys share. A scan or a job is refused only if its range overlaps one.

**Cost.** A few point reads for each scan while such a row exists. A row from before the upgrade has no prefix, and fails every scan as it did, until it is written again.

**Test.** `TestOversizedRowFailsOnlyTheRangesThatMayContainIt` in `internal/core`.

**Open part,** `old_oversized_key_fails_all_scans`. `TestIndexOfProtocolFourGetsACursorKeyAndKeepsItsOversizedRows` has the expected failure for a row from before the upgrade.
