# Catching up at the cost of the absence

## Problem
At 50,000 commands a second on 15 machines, a region's absence of 70 s exceeded `log_bytes` and cost 79 whole snapshots. With years of data, those are terabytes. The p99 was 0.6 to 2 s for 70 s after its return.

## Where the entries stay
| Option | Verdict |
|---|---|
| Raise `log_bytes` while a member is absent | Not built. Each entry keeps a slot of 32 bytes, a start reads and verifies the whole log, and every group's entries stay for one group's sake. |
| Keep released segments, with an index beside each | Not built. It copies nothing, but keeps every group's entries, so no bound for one group frees space. |
| Replay from the archive | Not built. It has the ledger and not the Raft entries of every group, and catching up would depend on it. |
| Send the changed rows, as an incremental backup does | Not built. Every replica would have to keep a redo history from each position at which a peer might vanish. |
| **Copy the needed entries to files of their group** | Built. It costs one more write of those entries, and only once the absence exceeds `log_bytes`. |

A file has a table of offsets, so a read needs no memory and no scan. Memory is 40 bytes for each file of 32 MiB. The files are a cache: a start adopts a sequence only if it has the entry at the log's base, and any failed read or write gives them up.
The log after a snapshot takes the same way, which replaced its hold on the shared log.

**The bound** is the state's size on disk. That rests on an estimate, not on a comparison of runs: a claim has about 600 bytes of log, so one core replays about 12 MB a second, and a snapshot reads, sends and writes compressed rows at a similar cost.
Half of the free space needs no setting, shrinks as the state grows, and also suits several nodes on one disk.

## How they travel
| Option | Verdict |
|---|---|
| Raft's window, 1 MiB | 16 MB/s at 65 ms and 3.4 at 300. All groups' windows queue ahead of new entries on one connection. |
| A larger `MaxInflightBytes` | Not built. It is fixed when the `RawNode` starts, and would lengthen that queue. |
| A window from the measured round trip | Not built. It needs the bandwidth too. |
| **A stream beside Raft, on the bulk lane, whose window follows the delay of acknowledgements** | Built. Followers of earlier releases take it as ordinary appends. |

A follower writes much faster than it executes. Unpaced, its write-ahead log would hold the whole absence, and relocate it. So it delays acknowledgements below the leader's commit index while 8 MiB are unapplied, or 128 MiB on its node: 340 groups with 4 MiB queued each would exceed its memory.

## Measured, on a busy machine
Six nodes in three emulated regions shared four cores with the generator, with 8 partitions and a `log_bytes` of 16 MiB. At 3,500 commands a second, the leaders' region was killed for 20 s. One run each, so these are leads; all checks passed.

| Build | Snapshots | Every replica current after | Single p99 of each 5 s after the return, ms | Before the loss |
|---|---|---|---|---|
| `eea20bed` | 14 | 31 s | 347, 587, 825, 1,141, 1,021, 627, 603, 208 | 91 to 175 |
| `8d360c36`, which has other changes too | 0 | 9 to 15 s | 520, 936, 472, 241, 158, 215, 591, 208 | 90 to 192, after a first interval of 984 |

**That misses twice the normal p99 for 15 s**, and again when the leaders return. There the replay takes the cores of the serving nodes, which separate machines do not share.
At 1,500 a second, an absence of 30 s cost no snapshot, and a p99 of 182 ms against about 95 during the absence. The changes' separate gains were not measured.

With an empty disk at a round trip of 300 ms, a partition of 1 GB was installed after 14 s, while its sender logged 45 MB a second. Before, every attempt was abandoned.

## Not done
- A relocation's staged copies are forgotten at a restart, and it begins again. That delays the release of disk space, but no replica's catch-up.

## What failed
- A new leader's first heartbeat can precede its first tick, for a read. It named no index, and every follower deleted its files. A test with restarts found that.
- The leader first counted only the machines of its configuration. A lost zone's replica leaves that after 30 s, so its log would have been released.
- A held acknowledgement left only at the next tick, since the Raft loop did not learn that the entries were applied. To the window that looked like a long, empty link, and it grew to its maximum.
- The stream never began in simulation, since Raft's first probe carried the whole backlog. Raft's messages now have the size of a chunk there too.
