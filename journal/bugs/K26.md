# K26: on starved cores, requests time out instead of being refused (open)

**Found in** the journal. It repeats on real processes: `quorate bench --nodes 3 --replicas 3 --rate 30000 --duration 8s`, with everything pinned to two cores of a
machine whose load average was about 70. No command failed finally.

| Build | `overloaded` | `outcome_unknown` |
|---|---|---|
| fc25118 | 469,223 | 11,751 |
| 321437b | 489,635 | 28,716 |
| With the attempt below, two runs | 473,465 and 443,383 | 37,263 and 7,480 |

The two runs of one build differ by more than the builds do.

**Cause,** by reading and by the model in `internal/protocol/partition/flow`. Each partition bounds the wait before its own proposals. The time after a proposal depends on
all partitions of the node and on other processes, and a logged request can no longer be refused.

**Attempt.** The leader refused commands that had used a third of their timeout before their proposal. The timeouts remained, so it was discarded.
Dedup collection and saturated key filters were not tried: they need tens of millions of claims.

**Second attempt.** A node refused every command beyond 512 unanswered ones over all its partitions. Three nodes with 8 partitions and the generator shared two cores,
at a load average of 60 to 100, for 5 s at 30,000 a second:

| Build | `outcome_unknown` in each run |
|---|---|
| Without the window | 18,621; 27,504; 19,530 |
| With it | 9,238; 5,341; 2,518 |

It helps, but thousands remain. Besides timeouts, they came from nodes that sent nothing for 800 ms, or lost their leadership, which no admission prevents.
It was discarded: a fixed window also refuses below capacity, since 512 requests are 20 ms at 25,000 a second, and the requests that wait for one dead partition would fill it for all others.

**Third attempt** (4ac1f9d, reverted). A node admitted as many unanswered requests as it had answered in the last 700 ms, at least 4,096, and always 16 of each partition.
In the model, the slowest request fell from 2.47 s to 0.87 s, so the expected failure passed. Real processes did not follow. These are the `outcome_unknown` of alternating runs of
`quorate bench --nodes 3 --replicas 3 --rate 30000 --duration 2s --warmup 1s --members 20000 --providers 4000` on two cores, at a load average of 54 to 144:

| Partitions | Without the window | With it |
|---|---|---|
| 8 | 4,592; 4,234; 2,861 | 4,752; 4,170; 4,000 |
| 64 | 75,110; 76,329; 73,514 | 60,965; 90,046; 25,883 |

With a minimum of 1,024, three later runs with 8 partitions had 2,877, 3,943 and 2,317. That window also refused 198 requests in `TestNothingIsRefusedBelowCapacity`.
It was reverted: it would have removed the test and left the bug, and it refuses a burst that an idle node could serve.

**Fourth attempt,** not committed. The requests that may always wait shrank with the square of the entries' latency, or the age of the oldest entry in flight counted as that latency.
`quorate bench --nodes 3 --replicas 3 --partitions 64 --rate 45000 --duration 3s --warmup 1s --members 20000 --providers 4000 --payouts bulk` ran on four cores of a busy machine, and served a third of that rate:

| Variant | `outcome_unknown` in alternating runs | The model |
|---|---|---|
| Neither | 1,065; 2,522; 2,167 | |
| The square | 1,268; 577; 807 | Still fails |
| The age | 785; 4,802; 3,448 | Refuses 102 requests below capacity |
| Both | 4,042; 1,048; 920 | Refuses 946 |

The ranges overlap, so none stayed. [One overloaded partition](../hot-partition.md#beyond-capacity) had no such outcome.

[Commands with large outputs](large_writes_time_out.md) now have a window for the node, since their cost is known in advance. Small commands on starved cores are unchanged.

**No rule removes them all.** A leader must propose some command. Its node may then get no CPU time until the answer is due, and the command may still commit, so a refusal would be false.

**Test.** `TestSuddenOverloadOfManyPartitionsIsRefusedBeforeTheTimeout` is the expected failure.
