# An independent test of the paced comparison, point reads and handovers

The subject was the [comparison after a cold start](cold-start-comparison.md) with the wait for the reference version, the search of level 0 with its kept block, and the changes to elections.
The comparison was kept: under the random schedules below, its predecessor at `96d24372` had not settled 20 s after the faults in 78 of 300, against 17 with the first fix below.

## Found

| Fault | How it was found | Rule |
|---|---|---|
| An acknowledgement passed a comparison that waited for a shared entry, and logged the peer's new epoch first. Apply then did not raise the peer fence, which renews command IDs and dates the hold for a peer's loss. It needs a partition that is itself comparing. | Reading. It then showed in 64 of 300 random schedules. | A batch is proposed only after the gathered comparisons. |
| In the same way, a comparison could follow a batch of the peer's next epoch. Apply ignored it, and the leader never proposed that stage again. | Reading | The same |
| A leader that waited for nothing kept a relay that lost its replies, since only a tick ends a relay. A peer's cold start waited for as long as that link was down. | 18 of 400 schedules, 100 s after the other faults had ended | A relayed request for a reply ends the relay of a channel that does not wait. |

Each has a test that failed without its fix. `TestAcknowledgementOfAPeerEpochHasItsCauses` fails without `mayNameEarlierEpoch`: it needs a receiver whose old disks lack the peer's epoch.

## What held

| Run | Result |
|---|---|
| 400 in-process schedules of 3 to 8 partitions: lost, late and duplicate batches, a one-way cut that stays, elections, cold starts of one or all, old disks, the upgrade to protocol 4 | Within 100 s, every comparison ended with equal cursors, unless old disks had halted a partition. The schedules are not in the repository. |
| The simulator | 68 seeds from 4710000 before the fixes. After them: 61 seeds from 4711000, 0 failed. |
| `quorate check` on `9c60e960` at 800 operations a second, seed 87093912: kills, cuts, cold starts, old disks, power loss, deployments, reference tables and four restores | All checks passed. |
| 36 cold starts of five processes with 16 partitions under transfers, each with a cut link and a killed node, before, during and after the upgrade from `9722a29` | Every balance was exact. Service took over 30 s in 2 of 8 on `9722a29`, 3 of 14 in mixed builds, and none of 14 on `9c60e960`. |

In the three slow starts whose status was read, the waiting partitions had their leader on a `9722a29` node at the cut link. The delay matches `RelayLifetime`, but that cause was not confirmed.

## Only read

- **Point reads.** No fault was found. The kept block is keyed by a pointer that it keeps alive, and tables never change. A filter stores its probe count, so both sizes are read alike.
  The previous values have distinct keys, so their order changes neither the hash nor a history.
- **Elections.** No fault was found. A repeated `MsgTimeoutNow` and an earlier suspicion only start campaigns, and Raft's lease reads are off.
  `mayStillWin` ends before the longest interval between campaigns while a round trip is below about 500 ms. Beyond that, a candidate that cannot win might block another; this was not tried.
