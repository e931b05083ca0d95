# A slower replica stayed unready for as long as an overload lasted

**Found by** a model tester's recorded run. Three nodes ran slow handlers beyond their capacity, and one had `GOMAXPROCS=1`. After a power loss, it was not ready within 90 s. No answer was wrong.

**Cause.** `/readyz` was right: in two repeats, the node was unready for about 47 s, and in the one that was sampled it trailed by up to 48 entries. A leader admits what a majority executes, with its workers,
so nothing bounded the backlog of a slower replica. The next failure would have stopped the partition for that backlog.

**Fix.** While entries spend their budget and a follower that makes progress trails by over 1 s, the leader proposes one entry at a time, and pauses after each for as long as it took, until that follower has caught up.

Each row is one run of the failed seed, on four cores of a busy machine. The first also shared them with builds.

| Attempt | Longest wait for `/readyz` | What was wrong |
|---|---|---|
| Pause only the requests, after an entry that has spent its budget | 21 s; 31 s in a second run | A follower's report of its digests waited behind its whole backlog, so it seemed stuck. It now reports every 250 ms. |
| The same, with those reports | 64 s | Transactions and timers filled each pause, and a small entry opened the window for four large ones. |
| One entry in flight, and a closed window after each | Over 90 s | An entry for due timers needs no window, and takes the queued requests too. |
| **No proposal during a pause** | 8 s; 13 s in a second run, which passed every check | |

Readiness was not relaxed, because a rolling restart relies on it.

**Cost.** An overloaded partition loses up to half of its throughput while a follower catches up, and its requests and transactions wait up to 250 ms longer for an entry. A follower that has executed nothing for 2 s costs nothing.

**Open part,** `much_slower_follower_stays_behind`. A follower at half of the leader's speed gains nothing, and one just above gains slowly. With the next seed, which also emptied that node's disk,
its backlog fell from 264 entries to 15, but it was ready only after about 92 s, so that run fails. Longer pauses would let one faulty machine take nearly all of a partition's capacity.

**Tests.** In `internal/protocol/partition`, `TestSlowerFollowerCatchesUpInOverload` and `TestFollowerReportsItsDigestsDuringABacklog` fail without the fix, and `TestMuchSlowerFollowerCatchesUpInOverload` is the expected failure.
