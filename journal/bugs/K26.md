# K26: on starved cores, requests time out instead of being refused (open)

**Found in** the journal. It repeats on real processes: `quorate bench --nodes 3 --replicas 3 --rate 30000 --duration 8s`, with everything pinned to two cores of a
machine whose load average was about 70. No command failed finally.

| Build | `overloaded` | `outcome_unknown` |
|---|---|---|
| fc25118 | 469,223 | 11,751 |
| 321437b | 489,635 | 28,716 |
| With the attempt below, two runs | 473,465 and 443,383 | 37,263 and 7,480 |

The two runs of one build differ by more than the builds do.

**Cause,** by reading and by the model in `internal/partition/flow`. Each partition bounds the wait before its own proposals. The time after a proposal depends on
all partitions of the node and on other processes, and a logged request can no longer be refused.

**Attempt.** The leader refused commands that had used a third of their timeout before their proposal. The timeouts remained, so it was discarded.
A window for the whole node was not tried. Dedup collection and saturated key filters were not tried either: they need tens of millions of claims.

**Test.** `TestSuddenOverloadOfManyPartitionsIsRefusedBeforeTheTimeout` is the expected failure.
