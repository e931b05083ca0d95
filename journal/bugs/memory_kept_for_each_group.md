# Three more buffers were bounded only for one group

**Found by** a model tester from reading the code, the first two, and by a model developer in a heap profile.

| Buffer | Size for each group | Fix | Cost |
|---|---|---|---|
| The undo history of a confirmed checkpoint that is being sent | 512 MiB | A window of keys; the node's uploads share 64 MiB, with 4 to 32 MiB each | The history is read once for each window |
| The declared rows of the last entry, read in parallel | 4,096 rows | An equal share of 64 MiB | Further rows are read by the apply loop |
| The tail of the last checkpoint | 8 MiB for each stream | Beyond 64 MiB on the node, an equal share | Such records reach a file one checkpoint earlier |

**Test.** `TestCheckpointKeepsItsUndoHistoryOutOfMemory` and `TestParallelReadsKeepOnlyTheirShareOfMemory` in `internal/protocol/storage`, and `TestTailsOfANodeShareOneBudget` in its package `segment`.
