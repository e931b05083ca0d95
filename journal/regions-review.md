# An independent test of regions, confirmed checkpoints and omitted positions

A model that wrote none of this code recorded clients and a gateway over plain HTTP, and checked each record against the guarantees. It has its own proxies, with round trips of 25, 45 and 65 ms.
Clients and the gateway reached every node, so a region that was cut off still got requests and could still pay. Each loss began at the first moment at which the status said that the cluster would survive it.

## What it found

| Fault | How it showed | Fix |
|---|---|---|
| The status counted an emptied location as soon as its new set was proposed. Until the commit, a quorum also needs both other members of the old set. | The status allowed the loss of a second region 0.3 s after the proposal. Payouts then stopped until that region returned. The window is a comparison of the whole history, and a new cluster has it too. | The location is `joining` until it is in every active set. |
| A lost region's only replica of a group kept its vote if no node could receive it, as with two nodes in each region. | After the healing, a second region returned with empty disks. That group could not cold-start, and every other partition waited for it. | The healing takes that vote in place. |
| No test failed if a comparison omitted its positions after the channel's cursors had changed. | By planting that fault | `TestPositionsCoverTheCausesOfEachLoggedBatch` |

## What held on `ee2e3deb`

Each scenario ran once on two cores, at 55% of the measured capacity: 197 operations a second in regions, and 256 otherwise. The logs and metrics showed no difference of a state hash.

| Nodes | Scenario |
|---|---|
| 9 | Each region in turn is silent, killed or unable to send, and heals. It returns running, with empty disks and location, or with old ones. |
| 6 | A slow region heals. One that cannot receive, and two killed ones, return before the healing with current, empty and old disks. |
| 9 and 6 | After a healing, a second region stops sending to the third, and returns with empty disks. |
| 6 | One region is silent while the others pay. All nodes and one of those two locations are then lost, and the cluster is restored. |
| 6 | A rolling upgrade from `9722a29` in regions, followed by a region's loss, healing and return. |
| 5 | A lone survivor sends its confirmed checkpoints, also after a deployment and its own restart. |
| 5 | Each build rebuilds a node beside the other, a node is rolled back, and a lone survivor and a backup follow `finalize-upgrade`. |

Not tested: lossy links, object storage, and a cold start or a change of voters between a confirmed checkpoint and its use.

## Omitted positions

A restore keeps a batch if it keeps the sender's first entry with the batch's epoch and cursors. A batch without positions names an entry that is not earlier: the first that its leader released, with no cursor changed since.
The receiver logs it only if its positions cover that entry, and positions are merged only as whole vectors, so they also cover that entry's causes. The batch's other fields, such as the logged epoch of the receiver, are later, but no restore depends on them.
Neither reading nor 30 random histories of transactions, elections, cold starts and lost batches gave a payout that a restore could lose.

## A rolled-back location

The status counted every location that is `behind`. If that one was rolled back, the loss of another is a second fault, which can lose what the third has also missed. Counting only `current` locations would raise
the alarm after every short outage. The repair's cursors already tell the two cases apart, so only a rolled-back location is now left out (`Status.IsIntact`).

## The repeat after the last fixes

On `51f07aec`, with a new seed, ten of the twelve scenarios passed. Neither the checker nor the run was changed or repeated.

- The restore in regions found [a stale reference version](bugs/reference_version_after_restore.md), since fixed.
- In the scenario with a dedup retention of 4 s, one command whose ID was 4 s old ran, and its only attempt was then answered `too_old`. The checker counts that code as a refusal, so three of its checks
  failed for that command. The contract says that `too_old` may have run, and the Go client treats it so. A second reader [agrees](changed-tests.md#a-command-that-ran-and-was-answered-too_old), and has corrected the checker.

On `9fc3955c`, with both corrections, those two scenarios and the restore in one region passed once each, with the same seed. The seed does not fix the timing, so that alone does not show the fix.
