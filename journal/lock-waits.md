# Who gets a lock, and who is refused

## Problem

Four waits had four orders. The home's lock queue and the route's queue went by each try's arrival, wait-die by the stamp of an ID, and a send only backed off. None knew
batch priority, and only the first two refused. That gave [starved timers](bugs/busy_payees_starve_timers.md), [unknown outcomes](bugs/busy_participant_times_out_commands.md),
[displaced normal commands](bugs/batch_file_displaces_normal_commands.md) and [starved retries](bugs/lock_queue_forgets_retries.md).

## Rule

**The longest wait wins, as the cluster has measured it, and batch priority comes last. A command is refused between two tries once the next might outlast its timeout.**

| A client's age | Verdict |
|---|---|
| The stamp of its ID, as before | A slow clock wins. The Go client renews a refused ID, 500 ms ahead, so it never aged at all. |
| A field that the client sends | Not built. Any caller could backdate it, and plain HTTP callers would send none. |
| **The leader remembers the first try, by the request's content** | Chosen. Equal requests each leave one start time, and the next to arrive takes the oldest. The ID still counts, up to 250 ms, which bridges a change of leader. |

| A send's age | Verdict |
|---|---|
| Since it was due | Not built. A backlog would outrank every client until it has drained. |
| That, in a fixed slice of each second | Not built. It needs no state, but would end any transaction that takes longer than the rest of the second. |
| One ageing send for each partition | Not built. One that waits for a stranded lock would block the others. |
| **One for each entity or route, the oldest** | Chosen. A backlog counts as one more client. The send stays in its queue, so discards, limits and listings need no change. |

A refusal for a lock that is not stalled has a retry delay, so [the clients give up](overload-timeout.md) as for any excess load. A remote partition says so in its outcome (protocol 5).
One for a full route has it [only while the route makes progress](bugs/full_route_is_not_excess_load.md): a route also fills in the first 250 ms of a failover.

## Results

Simulated partitions in virtual time, with 20 ms between them, from the tests in `internal/protocol/partition/lock_age_test.go`.

| | Before | After |
|---|---|---|
| Of 8 timers, run within 4 s beside 32 clients: on their home; on a participant | 5; 4 | 8; 8 |
| Of 4 visits of a job, likewise | 2; 2 | 4; 4 |
| Receipts of 16 clients, half with a clock 30 s slow | 16 to 41 | 25 to 33 |
| The same, 0.9 s fast | 6 to 50 | 24 to 32 |
| Receipts of one normal client beside 40 at batch priority | 12 | 52 |
| Receipts of 4 clients; sends run, with a backlog of 500 | 202; 177 | 199; 171 |

## The time of a wait

A transaction holds its home for two round trips, which is necessary. A command behind it lost more in three ways:

| Loss | Change |
|---|---|
| It was logged only to meet the lock, and learned that a round trip later. If the lock had ended meanwhile, up to that round trip was lost. | A command whose home is locked waits outside the log. |
| It then waited for the next entry or timer, up to 100 ms on a quiet node, although its entity was free. | A conflict on a free entity is retried at once. |
| It was proposed after the unlocking entry had run: a tick later, or a window. | It joins that entry, behind the outcome (protocol 5). |

With entries of 25 ms, one at a time, the waiter's receipt followed the holder's by 50 to 59 ms, and now by 25 ms, which is the one entry. A pipelined log gains less: a tick, and what the first two rows cost.

**On real processes the gain is within the spread.** Six nodes in three emulated regions, on a busy machine, had 500 commands a second on only 64 members, for 15 s, alternately.
The single p99 was 103, 75 and 80 ms before (`3a00f26b`), and 77, 76 and 83 after. Three round trips of 25 ms are the limit there: the holder's two, and the waiter's own.

The backoff after a remote conflict stays. It begins at 4 ms, beside a try of over two round trips, and a younger attempt that waited could close a cycle.

## What failed

- **Joining the unlocking entry starved timers further**: 2 of 8 ran, against 5 before. Sends run at the end of an entry, where the entity was now always locked again. Commands do not join while a send or query waits.
- **Reserving an entity for the leader's waiters**, by a list in each entry (`6e7ccda3`). I expected the prepares of other homes, which precede requests in an entry, to starve the clients of the
  entity's own partition. With 24 or 100 clients and entries of 2 to 20 ms, such a client got 4 to 144 receipts with the list, and 4 to 144 without, always more than a remote one's mean. It was removed.
