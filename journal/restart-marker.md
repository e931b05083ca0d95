# Keeping a vote across a restart

## Problem

Every start was treated as a possible old disk. With two of five machines down, one restart stopped a group. A restart of three
processes was a cold start, whose fence ended 90% of the commands begun meanwhile as `too_old`. [docs/internals/recovery.md](../docs/internals/recovery.md#restarts-within-one-boot)
describes the result.

## Naming the log

The marker must reject an older log, a longer one, and a fork: a copy that was restored and continued, and then replaced by the original.

| Option | Verdict |
|---|---|
| The position of the last synced frame, which the log must reach | Accepts a fork, and a log that an older binary has extended with a promise. `WITHOUT_EXACT_DIGEST` loses an entry in the model. |
| That position and the frame's checksum | Idle logs end in an empty frame, so two forks of equal length agree. |
| A nonce in a record, or in the frame header's unused flags | Sound, but a change of format, and a record must be written again as segments are removed. |
| A CRC-64 over the frame headers of the last segment | Chosen. Each header holds its payload's checksum and the segment's random salt, which is the nonce. No format changes. |

A kill can leave the frame in progress in the page cache, so the marker holds two digests during a write and one afterwards. Accepting
"one frame more" without that would accept the one frame in which another binary promised. The two stores take 45 ns each and
no system call (`BenchmarkRecordLog`, on a busy machine). A group's record is written only when it changes, and once a second.

## What the starting design lacked

1. **Two slots can bring back an old vote.** If the newer slot is damaged later, a reader falls back to the older. The writer now empties
   the old slot, which also made a sequence number unnecessary.
2. **The applied configuration is not enough.** Raft lets a member acknowledge two configuration entries before it applies the first,
   and relies on its commit index to keep it from campaigning. A restart loses that index. Storing it in the marker is wrong too, because
   it can cover an entry whose replacement is not yet synced. There is simply no record while two entries are pending.
3. **A resumed follower looked caught up at once**, since its admission is old. It now asks the leader for a read index first.
4. **A snapshot's sender never noticed that its receiver had restarted** under the same ID, and would have probed for ever.
5. **A panic runs no code of ours** on an arbitrary goroutine. `debug.SetCrashOutput` points the runtime's report at the marker's header,
   which covers fatal errors too.

Resuming needs protocol version 2, because a released leader has the fault of item 4 and drops the request of item 3.

## What failed

The first version locked the descriptor that it mapped. After `SIGKILL`, the next process then found the marker locked, in five of five
test runs, although the parent had seen the old one end: the mapping held the lock a little longer. The lock now has its own descriptor.

The first model had two terms and a cold start, with every store a separate step on every machine, and did not finish in 100 s. Separate searches for
the two, and separate stores only on machines whose disk can differ, take 4.7 and 0.4 million states.

## A record that lagged its member

Simulator seeds 101 (at `abf873c`) and 7035 (at `7dbdea3`) restarted all processes of a ready cluster, and one group began a cold start.
A log of each store and erasure showed the same cause in both. A rejoin had just appended its two configuration entries, which
erased the followers' records as intended. But the record was updated only *before* the work of a `Ready`, so dispatching those
entries restored it only at the next message or tick, up to 100 ms later. Meanwhile the replica reported that it had caught up.

The record is now also updated after the last `Ready`, before the status is published. With that alone, both seeds pass on their
commits, and the erasures last 3 ms and 0 ms. Safety was never at stake: a replica without a record rejoins.

## A record with the wrong time

Seeds 500257 and 500357 at `9bb71a9` still failed with that fix. A clock had been wrong, by 3 minutes and by 21 hours, and was correct
again, but the records kept its time until their next refresh and were rejected as expired. The reverse is worse: a record stamped
an hour ahead would have been honoured an hour later.

| Option | Verdict |
|---|---|
| Refresh when the clock is trusted again | Leaves a window after the node is ready, and still stores wrong times |
| No record while the clock is untrusted | One wrong clock and one restart would cost the vote |
| Continue the last trusted time with the monotonic clock | Chosen. A process that has not trusted its own clock takes the time from the poll reply, join answer or cold start that made it a member. |

Only a process that has seen no trusted time, as in a new cluster, uses its wall clock. Each tick replaces a time that is off by a second.

## Ready without a vote

With the restart faults made more frequent, 1 of 593 seeds at `47c6ef5` stopped a minority of a ready cluster and lost service. A node had been cut off during
a cold start. Once reconnected, it learned the new leaders by gossip and was ready, although its replicas had yet to leave the old epoch
and had no vote. An operator who waits for `/readyz` would have met the same outage.

Making the simulator wait for equal epochs passed the seed, but would have hidden that. Requiring that each replica itself knows a leader
would fail readiness at every election. A node is now not ready while a leader claims a term of a later round than its replica's.
A paused node still looks ready until its first gossip arrives.

## Left open

- Reverted memory restores marker and disk together. `WITH_MEMORY_REVERT` elects two leaders in the model; the expiry only narrows the window.
- A kill during the installation of a snapshot costs the vote. Keeping it would need the record to tell that reset of the log from one by a foreign state.
