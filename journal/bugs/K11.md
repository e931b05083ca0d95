# K11: the rebuild of a node under load did not finish

The journal had recorded it on five machines: 3 of 64 partitions arrived in 9 minutes, and two other disks filled.

## Cause

The limit of one upload for each node did not hold, so all uploads shared the rate. The log then copied the entries that they retained, which cost the node its leadership,
and each upload ended with that. Their open snapshots kept the disks from being freed. [large-state.md](../large-state.md#the-trace) has the trace.

## Fix

The [changes](../large-state.md#changes) of the reverted commit `9f5161b` are ported, with their tests: a permit for each upload, bounded retention without copies, uploads that
outlive their sender's leadership, one floor for the throttle, and spread successors in a new cluster.

## A scaled-down run

Five processes on one shared machine had 8 partitions, 160 MB of rows, `log_bytes` of 8 MiB and about 100 commands a second. n5 returned with an empty disk behind a proxy of 4 MiB/s.
The other four were paused in turn, for 1 s in every 2, in place of the stalls of the large run. The builds alternated.

| Build | Pauses | n5 was ready after | Snapshots installed, of 9 |
|---|---|---|---|
| `fc25118` | Yes | Not within 180 s, twice | 1; 1 |
| Fixed | Yes | 42 s; 41 s | 9; 9 |
| `fc25118` | No | 41 s | 9 |
| Fixed | No | 41 s | 9 |

So this run shows the restarts at each change of leader. It is too small to cause the stalls by itself, or to fill a disk: no data directory grew. The run on five machines was not repeated with this build.

## Cost

During a rebuild, a node's log may exceed `log_bytes` by 2 GiB plus the bytes sent, and a loaded node reads at least 64 MiB of rows a second.

## Test

`TestTransferFinishesWhileLeadersChange`, and the others in the table of changes.
