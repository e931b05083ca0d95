# A slower replica stayed unready for as long as an overload lasted (open)

**Found by** a model tester's recorded run. Three nodes ran slow handlers beyond their capacity, and one had `GOMAXPROCS=1`. After a power loss, it was not ready within 90 s. No answer was wrong.

**Cause.** `/readyz` was right: in two repeats, the node was unready for about 47 s, and in the one that was sampled it trailed by up to 48 entries. A leader admits what a majority executes, with its workers,
so nothing bounded the backlog of a slower replica. The next failure would have stopped the partition for that backlog.

**The attempt,** which `f9e8cf78` has. While entries spent their budget and a follower that made progress trailed by over 1 s, the leader proposed one entry at a time, and paused after each for as long as it took, until that follower had caught up.

Each row is one run of the failed seed, on four cores of a busy machine. The first also shared them with builds.

| Attempt | Longest wait for `/readyz` | What was wrong |
|---|---|---|
| Pause only the requests, after an entry that has spent its budget | 21 s; 31 s in a second run | A follower's report of its digests waited behind its whole backlog, so it seemed stuck. It now reports every 250 ms. |
| The same, with those reports | 64 s | Transactions and timers filled each pause, and a small entry opened the window for four large ones. |
| One entry in flight, and a closed window after each | Over 90 s | An entry for due timers needs no window, and takes the queued requests too. |
| **No proposal during a pause** | 8 s; 13 s in a second run, which passed every check | |

Readiness was not relaxed, because a rolling restart relies on it.

It did not help a follower at half of the leader's speed. With the next seed, which also emptied that node's disk, the backlog fell from 264 entries to 15, but the node was ready only after about 92 s.

**Why it was undone.** A model tester showed that it acted far below capacity. One spent entry a second counted as overload, and an entry has at most 128 requests, so a pause after each left 128 requests in two round trips.
Three processes, 100 ms apart, got 900 small commands a second on one partition, and eight of about 5 ms every 0.8 s. One follower ran for 8 ms in every 200.

| Build | Refused, in two runs of 15 s |
|---|---|
| Before the attempt | 0.8%, 0.4% |
| With it | 25.5%, 11.0% |
| After undoing it, in one run | 1.3% |

So one faulty machine, which the quorum did not need, made a healthy partition refuse its normal load. A stricter test of overload was not built. The pauses themselves fill the entries, so full ones do not show that the load exceeds the capacity,
and any pause in a real overload misses the target of 90% goodput.

**A slow catch-up near capacity** has the same cause. A returning replica of equal speed gains only by the capacity that the load leaves, so at 80% it needs four times its absence.
On real processes, a killed node took [10 to 19 s](../engine-tuning.md#recovery-near-capacity). [Each fault of `quorate check --faults all` has passed at 80%](../promise-check.md#the-checker-near-capacity), but in four runs of at most 130 s of load, not in one.
In simulated time, an absence of 4 s takes 15.7 s. That test has no cold caches, shared cores or snapshots, so it does not account for the 50 s of an old disk.

**Tests.** In `internal/protocol/partition`, `TestSlowerFollowerCatchesUpInOverload` and `TestReturningFollowerCatchesUpNearCapacity` are the expected failure `slower_follower_stays_behind`.
`TestFollowerThatTheQuorumDoesNotNeedCostsNoThroughput` fails with the attempt, with 109 receipts instead of 201.
