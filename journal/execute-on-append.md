# Execution on append

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/execute-on-append.md` shows describe commit 9f5161b, which was reverted.

## Problem

An entry took two quorum rounds: commit, then execution and the followers' digests. A claim cost 2 round trips between nodes,
and 7 across partitions. A bare pipeline with that message pattern had about twice the p99 of one with a single round.

## Design

Every replica executes an entry when it appends it, into one layer of an overlay, and a follower's acknowledgement carries the
digest. `TestClaimTakesOneRoundTripAndFourAcrossPartitions` counts 1 and 4; with protocol 1 the same test counts 2 and 7.

| Question | Options | Choice |
|---|---|---|
| Uncommitted writes | Undo records; a second machine at the commit index; an overlay | The overlay reuses `writeBuffer`, one for each entry. A second machine would execute twice. |
| When to roll back | On the truncation of an executed entry; on every change of term or leader | The second. One leader never truncates, so the rule needs no comparison of logs, and it runs in every election instead of in a rare one. It also lets a replica in a minority answer from committed state again. |
| An acknowledgement whose digest is not ready | Hold it, with a timeout and a rule for followers that catch up; send it, and the digest later | The second. Commit never waits for execution, and there is no timer. The extra message occurs only when execution is slower than the sync, which takes a large entry. |
| Digests of uncommitted entries | Add a term to every report; keep reports for committed entries only | The second. A digest in an acknowledgement is valid only for that leader in that term, whose log is its own. Polls and the vote on divergence never see an uncommitted digest. |
| What leaves the partition | Read the machine and gate each field; copy a summary after each entry | Copies. Channel cursors, outbox counters, payment holds and the token's position are taken after the entry and published at its release. |
| Status | Hold it until the commit; copy all of it after each entry; open a second machine on request | The third. A held status would time out exactly when an operator needs it. |
| Strong reads | Confirm leadership, then read, then wait for the release; read first | Read first, and attach the answer to the next proposal. An entry that was created after the read arrived cannot commit if a later leader had acknowledged a write by then. With no entry to join, the read takes a ReadIndex round. [Since replaced](strong-reads.md). |

Commit notices no longer leave by themselves: they ride on the next append, or go after 25 ms. A follower that holds a session
read, and a leader that wants signatures, ask for them at once.

The leader still waits for its own sync before it releases an entry, because the Raft library hands out only durable entries.
Releasing on the followers' syncs alone would need a third position between committed and merged. Its sync takes 0.5 ms at p50
and overlaps a round of 6 ms or more, so that was left out.

## Gain by itself

Five 8-core machines, 64 partitions, 25,000/s, payouts delivered, one run of 40 s each, with the new admission and before any
other change: p50 fell from 24.4 to 17.5 ms, and p99 of all commands from 85 to 70 ms. The nodes used 3.6 to 4.0 cores before and
3.5 to 4.1 after: the messages that were saved went into more and smaller entries. Commit and release now differ by 0.1 ms.

## Wrong guesses

- One round would halve the tail, as it does for the bare pipeline. With the machines' tunnels the nodes were 70 to 80% busy, and a
  round took 6 to 11 ms at p50 where the idle round trip is 3 ms. The tail was by then the wait for a processor.
- Features that were written at the same time would fit by themselves. Two new answers read the machine directly, and a payment
  hold would have been lifted by an uncommitted entry. Each had to be moved behind the release.
