# A command ID with another home runs again (open)

`same_id_other_home_runs_again`. **Found by** a model tester, as W4 of [K31](K31.md).

**How it shows.** A client uses one ID for two different requests with different homes. Both run, and neither gets `id_conflict`. A retry has the same request, and no deployment can change its home, so it is not affected.

**Why it stays open.** Two partitions that exchange no message cannot know that the other has seen an ID. So each command would have to reach a partition that depends only on its ID, before it commits.
With 64 partitions, 63 of 64 commands would become transactions, instead of 8%, and each would also stop with a second partition.

| Cheaper option, not built | Why not |
|---|---|
| Compare within one partition | The answer would depend on placement, and 63 of 64 cases still run. |
| Put a hash of the home into the ID | It refuses the IDs of all existing clients, which are plain UUIDv7 values. |
| Remember IDs on the receiving node | The second request may reach another node, or follow a restart. |

**Test.** `TestIDWithAnotherHomeConflicts` in `internal/core` is the expected failure.
