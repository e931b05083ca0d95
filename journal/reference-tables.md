# Reference tables

## Problem

A fee schedule in an entity makes every claim a cross-partition transaction on one lock: 3,000 commands that only read it were unfinished
after 40 s. Compiled into the module, each change is a deployment. Required: local reads without a lock, one version for each command, and the
new fee on every partition after the receipt of `set_fees`.

## Publication

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Two-phase commit over all partitions | Linearizable, but readers wait during it, and a lock has no timeout. One partition that fails in that window stops every claim of the cluster. |
| Commit, send the rows, answer after all acknowledgements | A transaction can carry a row that was computed from the new fees to a partition with the old ones. Preventing that needs a wait for the owner, which may be down. While one partition is down, the others use a change that has no receipt. |
| Through the control group, as a deployment | No dedup record, leaf or archive there, and a restore takes it as of the backup. |
| **Stage everywhere, activate, answer** | Two round trips for a change, and none completes while a partition is down. |

Staging first is what removes the wait. Once any partition uses a version, all have its rows, so any channel message can activate it by
naming it. That costs 3 bytes a message, and none before the first change.

- **One version for the cluster, and one owner.** With a version for each table, two partitions could each have one of two independent changes, which no serial
  order explains, and every message and leaf would carry a list. The price is one change at a time.
- **The command stays an attempt.** It has a decision leaf at once, and commits through `applyOutcome` at the end. Retries, the dedup floor,
  fences, sent commands and restores therefore needed no new code. Its sends are queued at the end, so they see the new version.
- **The writer accesses no entity.** Its entity writes would be visible before or after the table's, or would stay locked for as long as a partition is down.
- **Commands are not linearizable during a publication.** One can use the old version after another, unrelated one has used the new. No local read
  can avoid that without waiting. Queries promise more, so while a version is staged they pass the owner, without a lock.
- **The owner has at most 4 MiB of copies unacknowledged.** Otherwise one entry would write 63 copies of the update.

## Protocol 1

The claims module was deployable beside nodes of the first release, and a new import would have ended that. A table is therefore an entity type in the
manifest, and uses the existing host calls. An old host would treat it as a remote entity, so the guest must know not to ask: `read_input` writes one more byte,
which an old host leaves 0. The same byte says that all tables are empty, which saves the host call. Checked once by adding a deployment of this
module and a `set_fees` to the upgrade test, with three nodes of 10794c2 and two new ones under load: the command was rejected, and no replica diverged.

## Reads

µs of thread CPU time for a claim on one follower, 8 partitions, on a machine with a load average of 40 to 300.

| Step | Module before | No table loaded | 30 rows | 20,000 rows |
|---|---|---|---|---|
| Reads through the store (separate processes, one run) | 29.7 | 31.7 | 31.5 | 42.0 |
| Shared index (separate processes, three runs) | 31.9 to 33.1 | 29.9 to 34.8 | 31.7 to 34.4 | 37.9 to 38.8 |
| The same, followers taking turns in one process (three runs) | 35.3 to 38.0 | +1.0 to 2.3% | +4 to 7% | +12 to 15% |
| Sample fees in 256 buckets instead of a Go map (six runs) | 31.4 to 39.4 | -0.4 to +0.2% | +3 to 7% | +11 to 15% |

Without a loaded table, the counts of `BenchmarkApply` are those from before: 6.203 reads, 8.797 writes, 1,517 bytes written and 6 allocations a claim. With one, each leaf has 11 more bytes.

- Wrong guess: that the row cache would hold the table. Each partition has its own copy, and the cache admits a row at its second miss; in the profile, 0.74 of the
  0.94 s of row reads were misses.
- Separate processes differed by up to 17% between runs of one binary. Only taking turns showed the 1 to 2% that the extra check cost.
- The index is built from each replica's own store and then shared if it is equal byte for byte. Sharing by version number would be cheaper, but would
  hide a corrupt copy, and a version number can recur after a restore. Queries do not use it, since it has no checksums.
- What remains with a loaded table is a host call for each line, and with 20,000 rows used uniformly, cache misses in the index. Removing the call would need the
  table in guest memory, outside the image that is restored after each run. Not built.

## Checks

The module `prices` rejects a run that sees two versions, or a version older than its rows. 600 seeds from 2,001 passed, of which about a third have that
workload: 3,321 changes, 315 of them answered to a retry, and 1,105 activations by a peer's message. Each rule was then removed in turn:

| Removed | Failing seeds of the 8 that the tests run | Unit test that fails |
|---|---|---|
| Activation by a peer's message | 1 | `TestReferenceVersionsNeverGoBackwards` |
| Queries pass the owner | 4 | The same |
| The receipt waits for every activation | 3 | `TestReferenceUpdateWaitsForEveryPartitionAndBlocksNoCommand` |

The simulator's updates are too small to fill the window of 4 MiB; a unit test and the benchmark cover it.

## Measured cost of the final design

Thread CPU time of the apply loop, on an AMD EPYC that was busy with other work; ranges over three runs of
`go test ./internal/verify/bench -run none -benchtime 1x -bench Reference`.

| A claim with its payout on one replica; 5.4 look-ups, uniform over the table | µs | Against the first row, in the same run |
|---|---|---|
| Compiled fees, no table loaded | 37 to 38 | |
| 30 rows | 39 to 40 | +4 to 6% |
| 20,000 rows | 40 to 43 | +7 to 11% |

| One `set_fees`, on one replica of every partition together | CPU time | Longest entry | Written to the state | Growth of the heap, with write buffers |
|---|---|---|---|---|
| 30 rows, 8 partitions | 1 to 2 ms | 0.7 ms | 36 KB | 2 MB |
| 30 rows, 64 partitions | 8 to 9 ms | 1.2 ms | 0.3 MB | 11 MB |
| 20,000 rows, 8 partitions | 0.12 to 0.22 s | 55 ms | 15 MB | 27 MB |
| 20,000 rows, 64 partitions | 1.1 to 1.5 s | 73 ms | 110 MB | 90 to 145 MB |

By its layout, the index of 20,000 fees takes another 0.3 MB on each node.
