# Every fault on real processes

## Problem

`quorate check` had 13 faults. Disk faults, power loss, snapshots, dedup expiry, restarts during recovery and rollbacks
of a majority ran only in the simulator, which has no daemon, transport, Pebble or client. One wrong answer was known: a
partition that had lost history served reads until its peer answered the channel comparison.

## The half transaction

| Option | Verdict |
|---|---|
| Wait only for the peers that the partition has channels with | Wrong: the record of the channel may be what was lost. |
| The leader waits in memory for one answer from each peer | Wrong three ways. Followers serve session reads. Each new leader would need every peer. And a peer can answer "equal" with a message of the lost history proposed but not yet applied. |
| Replicated: wait until each peer has logged the new epoch and agrees | Built first. Still wrong: if the home and the next partition of a route both lose an attempt that the decider keeps, all the home's channels agree. |
| The same, and then each peer confirms that all its channels agree | Chosen. |

I found the last hole by asking whether the planted bug "reuse attempt numbers" could still do harm. Channel messages wait
too: a decider that had lost its decision answered a resent attempt with `too_old`, which unlocked a participant without its writes.

The price is availability: after a cold start a partition needs every other one to have a leader once, and stays down
while any is halted. The two stages take a few resend periods of 200 ms, which normally fit in the fence of 1.5 s.

## Injecting disk faults

A full tmpfs or a device-mapper target needs root, and a build tag would keep these faults out of `quorate check`, which
runs its own binary. So a wrapper around the disk follows a file that only the node's config can name, as the clock offset
does. It does not reach Pebble's own file handling.

My first power loss passed with receipts sent before the sync. The wrapper's sync released every held write, later ones
too, so almost nothing was ever lost. My first "state older than the log" was merely replayed: the log had not been
compacted. The fault now waits until the whole log has turned over.

## What else was wrong

- A leader with a blocked apply loop kept its term. Lag behind the commit index cannot show that, because proposals come
  from the same loop, so the raft loop sends it a task twice a second. The node's routing also learned of new leaders only through that loop.
- A full disk ended the process. It now waits for space and rejoins.
- Two leaders that kept their quorums but could not reach each other left their transactions undecided until the network
  healed. Moving leadership would need a rule that settles for every pair of partitions; relaying through a follower needs none.
- `core.discard_duplicate_effect_result` was reached by 1 seed in 100, and only because a failed read looked like a missing
  intent. A correct executor never repeats a result, so the simulator now repeats them for it.
- `replica.leave_obsolete_epoch` needs a cold start without a running member. With a fault for that, 600 seeds reached it 193 times.

Two failures were the checks' own:

- A 4-minute run reported `unknown_member` for three session reads. They reached cut-off replicas, in a session that had
  never seen the member, so they were right. Such a read now counts as one of the empty set, and has the same bounds as any other.
- Four of 1,611 seeds gave one attempt number to two commands. I had assumed that a rollback leaves a prefix of the
  history. It can also commit an old leader's tail that the lost history had replaced. The channels' hashes cover that, so the
  check now applies to attempts that begin after the rollback. [A second reading](changed-tests.md) confirmed both, and narrowed this one.

## Planted bugs

Each was enabled alone.

| Bug | Simulator, failed seeds | Also caught by |
|---|---|---|
| Reuse attempt numbers after a cold start | 15 of 50: one number names two commands | |
| Serve before the comparison | 10 of 200: a read between the rollback and the halt | Five tests in `partition` |
| Skip the second stage | 3 of 200 | `TestHomeDoesNotServeIfTheNextPartitionLostTheAttemptToo` |
| Accept an answer before the peer has logged the epoch | **0 of 200** | `TestPeerWithAnUnappliedMessageOfLostHistoryDoesNotSettleTheComparison` |
| Stay in an obsolete epoch | 1 of 50: liveness | |
| Acknowledge before the sync | [See there](simulator.md) | `power-loss`, 3 of 3 runs. `kill-all` passed. |
| Keep leading with a stalled apply loop | Not run | `stuck-state`: no command commits for 2 minutes |

With the comparison in place I know of no wrong answer that a reused attempt number could cause. The simulator therefore checks the
invariant itself, on every channel message.

## Runs

At commit `e88bf14`, on a shared 32-core VM under other load:

- Seeds 20,000 to 22,437 passed, 27 simulated hours. The run was stopped after 13 minutes, short of its 10,000 seeds.
- `quorate check --duration 120s --rate 2000 --seed 6` passed with every fault: 269,323 receipts and 243,044 gateway calls.

## Housekeeping proposed a request that had to be refused

Simulator seed 203029 at `455800f` executed a claim on a partition that had not yet compared its channels after a cold start. The
leader refuses queued requests just before it proposes, but the idle tick proposed its entry for dedup collection by another path,
and took a request that had arrived in the task before. Every proposal now refuses first.
