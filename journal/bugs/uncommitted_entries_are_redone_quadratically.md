# Each commit redoes all uncommitted entries

`uncommitted_entries_are_redone_quadratically`. **Found by** the duration of `TestRoundTripOfFullEntriesIsExecutedOnAppend`.

**How it showed.** With 32 uncommitted entries that each exceeded the size for a checkpoint, 128 commits redid 4,096 entries. The test took 10 to 13 s.

**Cause.** A checkpoint undoes and redoes the uncommitted entries, and began whenever the committed writes reached a size. At the node's limit, that is 160 MiB divided by its groups.

**Fix.** A checkpoint by size waits until it writes at least half as much as it redoes.

**Cost.** A node's unwritten rows can exceed their limit by half of its uncommitted writes, which have their own.

**Test.** `TestCheckpointsRedoUncommittedEntriesInProportionToTheCommittedOnes` in `internal/protocol/storage`.
