# Pacing background work for the node

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/background-pacing.md` shows describe commit 9f5161b, which was reverted.

## Problem
Five nodes with 8 partitions used 2.2 cores at 140 claims/s, and 0.5 to 0.7 at one claim a second. Scrub and signing
cost 15 µs a claim with 8 partitions at peak, and 82 with 64, because each partition did both twice a second whatever
else its node hosted. One scrub step of 512 keys held the apply loop of all five replicas for 1 to 2.5 ms.

A thread's wake-up cost 80 to 90 µs on the test machine, a busy virtual one, so the work was counted and not timed:
each call of `PostAfter` by its caller, each message by its kind, and each entry by its cause.

## Counts
Each second, on all five nodes together, at 140 claims/s. One run of 4 s each.

| | Before | After | Change |
|---|---|---|---|
| Entries without a request | 104 | 25 | Results, checkpoints, marks and acknowledgements wait for a request's entry. Transaction messages, 17 of the 25, cannot. |
| Appends with entries | 820 | 478 | Fewer entries; trailing followers get single entries at the tick; followers are sampled 64 entries apart |
| Commit notices | 318 | 16 | The heartbeat carries the commit index |
| Signature messages | 128 | 32 | A checkpoint is logged every 2 s; proofs sign on demand, as before |
| Busy ticks | 248 | 98 | They fall on the heartbeat unless work is overdue |
| Idle-tick timers | 160 | 80 | One timer, on a heartbeat, instead of a period and an offset |
| Router scans | 131 | 45 | On the heartbeat, unless a call waits for a retry |
| Scrubbed keys on each replica | 1,024 | 256 | Steps of their own, a quarter as large; 32 with 64 replicas on a node |

## Decisions
- **The scrub has its own item.** Pacing it by log time inside the machine needs no item, but the machine cannot know
  how many replicas share a node: 64 partitions on 300 nodes would be scrubbed as slowly as on five. The pass is four times
  slower. Checksums now find changed values at every read, so the scrub is left with lost and reverted rows.
- **Archive segments stay at 2 s.** That interval is how much of the ledger a disaster can lose. Only the mark is deferred.
- **A lone command's result is not deferred.** Waiting pays only if another request is likely to come.

## What remains
With these changes and the inline Raft loops together, a claim at 140/s takes about 145 wake-ups instead of 193. At one claim a second
the cluster still wakes 8,000 to 9,000 times a second, as before: heartbeats of Raft and gossip, pings and the stall probe set that,
and their periods set the failover times.

Half of the wake-ups are the Go runtime's monitor thread, which polls every 20 µs again after each idle period.
`GODEBUG=schedtrace=2000000000` keeps it from ever sleeping deeply, so it backs off to 10 ms. In one pair of concurrent runs that cut the wake-ups from
125 to 85 a claim at 140/s, and from 8,100 to 4,200 a second at 1/s. CPU time fell by 4% and 29%, at a load average of 100. It is not
adopted: a processor that blocks in a system call would be retaken after up to 20 ms, which may cost a node with two cores its tail.
It was [adopted later](wake-ups.md), from four processors.

## What failed
- Leaving trailing followers to the tick altogether. An entry whose selected followers had died then took 98 ms unless the
  partition noticed. The 25 ms timer stays, aligned with the stall probe, and sends only what is uncommitted or large.
- Putting every busy tick on the heartbeat. A follower with a differing digest was then polled 80 ms later; suspects,
  disputes, readiness, due timers and waiting proofs ask for the 20 ms tick.
- Sampling followers only every 64 entries. A new leader then kept its first choice, made from three entries.
