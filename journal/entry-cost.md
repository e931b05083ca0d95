# The cost and latency of a log entry

## Problem

An entry cost 16 messages, nearly each a write of its own. Five nodes used 9 to 11 cores at every rate. With 64 partitions, p99 at 8,000/s had
risen from the baseline's 32 ms to 81 ms. On separate two-core machines, p99 was 30 to 46 ms against a target of 10 ms.

## Method

A temporary build timed each stage, and switched between variants every one to three seconds of one run. The machines were:

- **Separate:** ten two-core VMs, two partitions, TLS, 5% reads, a round trip of 2.2 to 4.7 ms at p50. Their tunnels use the nodes' cores.
- **Shared:** five nodes on 12 cores of a 32-core VM, payouts queued. A second cluster ran on its other half, so the figures are worse than
  those of an idle machine, and only those of one column can be compared.

Cells are medians over a variant's intervals, with the range. Most differences are smaller than those ranges.

## Anatomy

The client sends straight to the leader. Before any change, on the separate machines, at 1,070 commands/s for the partition:

| Stage | Messages | p50 | p99 |
|---|---|---|---|
| Wait for the entry in flight | | 2.5 ms | 10 ms |
| Commit, with a sync of 1.1 ms (p99 8.4) | 4 appends, 4 acknowledgements | 3.7 ms | 12 ms |
| Commit and confirmation together, with 0.6 ms of apply | Also 4 commit notices, 4 digests | 7.0 ms | 16 ms |
| Single-partition claim, from the client | Also 2 packets for each request batch, and the response | 15 ms | 33 ms |
| Cross-partition claim: three entries in sequence | Also 2 channel batches, and a later acknowledgement | 43 ms | 67 ms |
| Strong read | 4 heartbeats and 4 responses; with an entry in flight, also 4 empty appends and their acknowledgements | 7.5 ms | 22 ms |

By count, a single-partition claim passes through about 23 goroutine hand-offs. Checkpoints and channel acknowledgements add at most
four entries a second to a partition. At 2,100 commands/s, the leader sent 18,000 TCP segments a second, the tunnels' included, for only
1,500 writes to peers. With payouts queued it sent 13,000.

## Changes that stayed

**Selection of followers** (`ce12fb7`). Only the two followers that confirm first get each entry at once. Repeated empty appends are dropped.
Separate machines, 4,000/s, payouts queued, four intervals each:

| Variant | Writes to peers a second, both leaders | p50 single, ms | p99 single, ms |
|---|---|---|---|
| All followers | 1,499 and 2,011 | 20.2 (19.1–22.7) | 48 (39–77) |
| Selection | 1,275 and 1,374 | 20.5 (20.2–20.8) | 43 (40–44) |
| Held commit notices (below) | 1,282 and 1,512 | 20.1 (18.5–22.8) | 48 (38–53) |
| Both | 1,100 and 1,126 | 22.5 (20.0–24.1) | 48 (38–56) |

On the shared machine, with 8 partitions at 20,000/s, both together cut the CPU of a claim from 518, 522 and 513 µs to 490, 490 and 486 µs in
three pairs of runs. p99 rose from 54, 45 and 100 ms to 60, 53 and 109 ms. With 64 partitions they saved 1%: too few entries fall into 25 ms.
A follower that trails cannot win an election. By the stagger of campaigns, that can add 50 ms to a failover; it was not measured.

**One worker for a node's Raft loops** (`97016a8`). Shared machine, five or six intervals each. The second run had more waiting for the host's processors.

| p50; p99 in ms | 64 partitions, 7,000/s | 64 partitions, 8,000/s, second run | 8 partitions, 25,000/s, second run |
|---|---|---|---|
| A goroutine for each loop | 18.4; 76 (52–420) | 18.1; 73 (63–122) | 26.0; 101 (66–206) |
| Shared worker | 9.8; 48 (37–63) | 18.3; 77 (58–107) | 20.7; 93 (47–159) |

**Digests on the lane of acknowledgements:** 5.3 instead of 5.8 writes an entry with 64 partitions. Latency did not improve.

**One packet for a request batch.** Connect wrote its 5-byte prefix separately. The busier leader's segments fell by 3%, the other's not at all.

**Staggered idle ticks** keep a node's leaders from writing their archive segments at one moment. That was not measured by itself.

## Against the baseline

`d52dfab`, which also has changes to storage and to the apply loop, ran alternately with `baseline` on a VM that ran nothing else:
`taskset -c 12-23 quorate bench --node-cpus 0-11 --duration 5s --warmup 1s --members 50000 --partitions 64 --rate 8000 --payouts pause`.
Its processors waited for the host throughout, and longer in the baseline's runs, so this does not show that the regression has ended.

| Three runs | p50, ms | p99, ms | CPU a claim, µs | Wait for the host, s |
|---|---|---|---|---|
| `baseline` | 102, 35, 78 | 410, 159, 418 | 1,180, 1,171, 1,040 | 110, 45, 112 |
| `d52dfab` | 7.6, 7.6, 53 | 32, 107, 269 | 1,324, 1,229, 973 | 26, 20, 94 |

## What failed

| Option | Result |
|---|---|
| Hold a commit notice for the next append, and propose that before applying the last entry (in `ce12fb7`, since removed) | Saved a fifth of the writes. At 2,000/s p50 was 14.7 against 15.1 ms, but at 5,000/s 24.6 against 22.6 ms, and commits took 5.6 instead of 4.0 ms. On two cores, apply presumably delays the sync and the sends that it overlaps. |
| Three entries in flight, whatever their size | The wait fell from 2.1 to 1.1 ms at 2,000/s, but p99 rose from 27 (23–30) to 43 ms (31–68). |
| Two in flight | p50 13.5 against 13.8 ms, p99 31 (26–60) against 27 ms; worse at 5,000/s. |
| Peer connections that carry both directions | 3 to 9% fewer segments, and the same latency. It would also weaken the one-way cuts of `quorate check`. |
| Digests that wait for the next acknowledgement, on those connections | No further saving in writes. |
| `GOMAXPROCS` of 8 on two cores | Commits took 5.1 instead of 6.3 ms, but reads 12.0 instead of 10.8 ms, and p99 did not fall. |
| One worker for the apply loops too | 1% less CPU, and no consistent change of latency. |
| Wake socket writers only after a pass over all Raft loops | 6% fewer writes an entry. p50 was 11.6 against 9.8 ms in one run, and 14.1 against 19.1 ms in the other. |
| Every proposal waits for an aligned slot of 4 ms, with 64 partitions | p50 12.3 against 18.4 ms alone, but no better than the shared worker when combined with it. 8 ms was worse. |
| Slots of 6 ms; slots staggered by node; three selected followers; an earlier fallback; batches every 45 ms; scheduler slices of 0.1 ms | Within the noise |
| `O_DIRECT`, with and without `O_DSYNC`, for the log | In a probe beside the load, 0.96 to 0.97 ms and 0.26 ms of CPU for each method. On the separate machines' loop device, 0.78 against 1.07 ms. |

## Wrong guesses

- Half the messages would halve the cost. Raft, transport and the log are 16% of a profile with 8 partitions, and 27% with 64. Time that is saved
  goes into more and smaller entries, so the nodes stay as busy as before.
- Overlapping replication with apply is free. It needs a spare core.

## What remains

Three round trips and a sync are 8 ms on these machines before any queueing, and the p99 of one round trip is 4 to 9 ms. A p99 of 10 ms is out
of reach there. Followers that execute before the commit could send digests with their acknowledgements, which would save one of the three
round trips: by the table above, a fifth of the latency. That was not built. It needs an undo of the state, and a barrier between uncommitted
state and every query, signature, snapshot and flush.
