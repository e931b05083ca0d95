# Time within a session and between strong reads

## Problem

A query that is not logged ran at its replica's clock. In the partition harness, the leader showed a row as expired, and a follower that
was 200 ms slow then showed it as valid to the same session. The same held for a slower new leader, for a session's next partition, for a command
after a read, and for a clock that stepped back by less than the guard's 250 ms.

## Options

The rejected ones were judged by reasoning, and not built.

| Option | Verdict |
|---|---|
| Queries run at the log time | An idle partition's time stands still. Keeping it fresh makes reads write entries, with a sync and an archive write. |
| Log only the queries that read the clock | The host could not tell then: every module gets the time with its input. Running each query at two times doubles its cost. |
| Hold each answer until every clock has passed its time | It also orders partitions without a session, but adds 500 ms to every read and command. |
| Queries run at the clock less 500 ms | With perfect clocks, an idle partition would then be 500 ms behind a busy one. |
| A new leader waits 500 ms | Every planned handover would stall. It remains as the fallback. |
| Replicas adopt the token's time, as in a hybrid logical clock | A forged token would move the log time and fire others' timers early. |
| **The time travels with what orders the requests** | Chosen. |

## The rule

No handler runs at an earlier time than a run that its request follows. A time from a client is waited for. A time from a replica's trusted clock is adopted,
which is no different from that replica having stamped an entry.

- **Sessions.** The time is the position of partition 65534, which no group has. Released nodes and clients already keep the greatest index for each partition and
  epoch, so they carry it without a new token version, and neither client's merge changed. A token grows by about 13 bytes, plus the length of an epoch ID.
  Waiting requests may hold a quarter of a partition's admission limits: without that bound, 16,384 forged requests got the others refused.
- **Strong reads.** The read check already reaches a majority, so it carries the time, and reads send no more messages than before. A new leader asks a majority, which
  adds one round trip to a change of leader. Three cases needed more:
  - A replica that has reported refuses later checks of an older term, whose time the new leader would never learn.
  - The floor is in memory, so a replica does not report in its first 500 ms.
  - Two quick membership changes can leave majorities disjoint, so the leader also covers the voter sets of the last 500 ms.

Queries that arrived before one clock reading share it. Otherwise each response of a burst would have its own token, which the stream could not elide.

## Ordering all strong reads

Two strong reads of different partitions, without a token, share no replica and no message. The second can have the later time only if the first waits until every clock has passed its own, or the two meet at some node.

| Option | Result |
|---|---|
| Hold each strong answer for 500 ms | Built in the partition harness. With a skew of 200 ms the second read no longer ran 199.6 ms early, but a read took 500.4 ms of simulated time instead of 0.4 ms. |
| Ask one group for the time | Not built. That is a second strong read, before the first: 0.62 to 0.72 ms each on three loaded local nodes (3,000 in a row, three runs), and a round trip between regions elsewhere. Commands would have to ask too, and that group's outage would stop every partition. |
| Wait only for the measured skew | Not built. A clock may step by up to 250 ms between two measurements and stay trusted. |
| One floor for all replicas of a node | Not built alone. It orders only partitions whose leaders share a node. |
| Tell a majority of each partition, whose read checks return the floor | Not built. A dead node would cost nothing, but a read that meets a later floor must run again. |
| **Every node confirms the time and keeps a floor, or else the answer waits 500 ms; only for runs that have read the time** | Chosen. [The bug's page](bugs/strong_read_time_across_partitions.md) has its cost. |

Wrong guesses: that the host cannot tell which runs read the time, and that a common node must be one that all partitions depend on. The bounded wait is always a correct substitute for a node's reply.

| How the host learns of `ctx.Now` | Verdict |
|---|---|
| A host function | Earlier releases cannot load a module that imports it, so no module could be deployed before `finalize-upgrade`. |
| An analysis in the build | It must count every indirect call, and marks a handler whose rare path reads the time. |
| Run each query at two times | It doubles the cost, and equal results at two times say nothing about those between. |
| **The SDK clears the time in its input** | Chosen. An earlier host ignores that. A module of an earlier SDK counts as not reading the time, and keeps its earlier behavior. |

## Limits

- After a command or a session read, a request to another partition that shares no session can still be earlier by the skew.
- A query over three partitions is answered before the middle one has logged its outcome. Only its locks order later requests there, so one that reads none of its entities ran 198 ms
  earlier in the harness, with a skew of 200 ms. The guarantee first said "the same partition", and now names the home and the entities. Waiting for the middle partition would add a round trip to such queries.
- If an operator confirms clocks that were set back, a partition's log time can be hours ahead. Its tokens would make every other partition refuse the session, so a token gets the
  clock's time when the run is over 1 s ahead of it. The guarantee excludes that case.
- A session that moves from a fast clock to a slow one waits for their difference.

## Tests

`session_time_test.go` and `time_floor_test.go` in `internal/protocol/partition`. Eight mechanisms were disabled one at a time, and each made a test fail. The simulator's workload does not check `ctx.Now`.
