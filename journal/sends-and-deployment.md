# Sends, timers and changes of version

## A stale catalog changed answers

The binary request omits zero values, so a partition could not tell `"limit": 0` from no `limit`. The sender judged
required and unknown fields with its own catalog. With a stale one, a request that the active version should refuse ran.

| Option | Cost for each command | Why or why not |
|---|---|---|
| Carry a digest of the sender's request schema; on a mismatch, refresh and rebuild | 9 bytes, and a retained copy of the JSON | Every change of a request costs each client a refused round trip, in the middle of a deployment. |
| Carry the sender's code hash and compare the two schemas | 34 bytes | Cannot tell whether an optional field was present. |
| **Carry which fields the JSON had** | 1 byte a field and 1 a struct; no allocation | The partition gives the same verdict as on the JSON. No refresh, and the list of accepting versions could go. |

A fuzz test compares the two verdicts over nine versions of one request.

## Where a send lives

| Option | Why or why not |
|---|---|
| The leader submits it like a client, with a derived ID | Dedup forgets, and a cold start's fence answers `too_old`: after a long outage the money would be debited and never credited. |
| A log item for each delivery | The leader needs a cursor, and repeats after a failover need dedup again. |
| **A queue in the state machine, drained at the end of every entry** | Exactly one place holds the send. No leader state. A local send runs in the entry that made it. An entry without due sends pays one comparison. |

A timer is a row of its entity, so that `Cancel` is an ordinary transactional write. The first design also deleted the
queue's key on a cancel. The row then had to hold that key, so a due timer of a locked entity could not be postponed
and blocked the head of the queue. The queue now holds only a reference, which is discarded when it comes due.

The fence must not apply to a sent command's attempt. If a decider has lost its decision and no channel shows a
mismatch, nobody else has seen it either, and running again is the only way to run once.

Three mutations each failed a scripted test and the simulator within 50 seeds: firing the timer of a locked entity
(seed 25), applying the fence to sends (seed 4), and dropping a send after a conflict (46 seeds).

## A bound on the queue

Rejecting the sender would commit a result that depends on placement. Refusing every command at admission would block the
cancellations and the other modules, and would not stop sends that multiply. So a run that would add to a full queue is not
committed: a client gets `overloaded`, and a sent command waits. Sent commands have twice the limit, or a full queue could not drain.

A discard that scanned the queue would be unbounded in one entry. It stores a time for the target instead, and each blocked send checks that at its next try.

## Rollback

Checking a rollback like a new version refused it whenever the newer one had added an effect. Callbacks could already
fall back on the emitting version, so the check guarded nothing. Rules about what may be dropped now compare with the
active version only, or the fix that follows a rollback would have to carry the abandoned effect for good.

A rollback stages nothing, so followers first saw the version at its activation and compiled it on their apply loops.
The leader now asks them, and waits for a majority.

Staging the claims module (783 KB compressed) costs each replica's apply loop 8 ms to decompress and 3 ms for each hash.
Answering the leader's question decompressed it a second time; that was removed after the figures in
the first release's manual were taken, and its gain is not measured. Not tried: verifying an artifact once for each node
instead of once for each replica, and staging fewer than 8 partitions at a time.

## Wrong guesses

- The benchmark's revisions first differed in a data segment. The second "new" version was active after 0.23 s
  instead of 1.33 s, because it hit the cache of native code. Revisions now differ in a function.
- Three modules made the simulator's digest vary between runs of one seed. The execution was the same; a status holds
  a map of code hashes, which is encoded in random order.
