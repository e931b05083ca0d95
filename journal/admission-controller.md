# One admission controller for each node

A design. Its central rule ran as a prototype on real processes, and its classes in a model. Nothing of it is in the product yet.

## Problem

At twice the knee on 15 machines, the median partition's p99 was 15 s, 315,000 attempts ended as `outcome_unknown`, followers trailed by 9 s, and payouts by 73 s. The promise is a prompt refusal.

## Where it queues

Five nodes with 64 partitions shared two cores of a busy machine, and were offered 12,000 commands a second, about twice their capacity:

```sh
taskset -c 20-21 quorate bench --node-cpus 18-19 --partitions 64 --rate 12000 --payouts bulk --duration 18s --providers 10000 --members 30000
```

[A patch](admission-controller/prototype.diff) on `10e78b18` timed each stage. It also has the prototype: one limit on a node's unanswered commands, which follows their latency (`LAB_SIGNAL=answer_OK LAB_TARGET_MS=150`).
The two variants ran alternately, three times each. A stage's figure is the median over the nodes and three intervals of 5 s. Times are in ms.

| | Today | With one limit for each node |
|---|---|---|
| In the client's socket, p50 | 57; 71; 76 | 11; 10; 9 |
| From arrival to the apply loop, p50 | 51; 86; 86 | 7; 6; 8 |
| From arrival to the proposal, p50 | 256; 234; 238 | 20; 15; 15 |
| **From the proposal to the release, p50** | **600; 543; 568** | 101; 91; 111 |
| From arrival to the receipt, p50 | 905; 797; 823 | 138; 125; 142 |
| The same, p99 | 1,652; 1,520; 1,433 | 636; 697; 658 |
| Unanswered commands on a node | 1,288; 1,319; 1,315 | 131; 187; 128 |
| A ready loop's wait for its turn, p50 | 3; 3; 9 | 1; 1; 1 |
| The slowest follower's lag, p99 | 2,145; 1,521; 1,881 | 337; 577; 524 |
| Attempts that ended as `outcome_unknown` | 27,833; 19,694; 23,632 | **4; 12; 28** |
| Receipts a second | 4,682; 6,317; 5,421 | 4,409; 7,062; 4,397 |
| The client's p99, with its 1 s of retries | 11,502; 8,667; 9,789 | 1,574; 1,517; 1,518 |
| A payout's delay, p50 | 6,455; 11,428; 10,289 | 10,011; 10,158; 3,363 |

1. **Two thirds of the wait follow the proposal,** where nothing can be refused. Peers' sockets held 300 to 700 KB unread. Each partition keeps its own entries in flight and its own reserve, so the node's queue grows with the number of partitions. Admission sees only the wait before the proposal.
2. **The latency ends beside the timeout of 1.4 s.** A sixth of the admitted commands therefore end as unknown, and the client repeats those until its request timeout.
3. **No single local queue shows the overload.** A command crosses many short ones, on several nodes. Steering by the wait for the apply loop, with a target of 20 ms, left 2,512 unknown outcomes in one run. Refusing batches that had waited 100 ms in the socket left 13,218.
4. **One limit removes the collapse.** Goodput is within the spread, which is wide here, and lower in two pairs of three. Entries shrink from 28 commands to one or two, so the 90% target needs a quiet machine to judge. At 2,500/s the limit refused nothing.
5. **It does not help payouts,** which need a signal of their own, or the p99 of admitted attempts enough: the target is 500 ms. That tail was not traced; locks and the hottest partition are the candidates.

## What others do

| System, and the source read | Mechanism | Taken | Not taken |
|---|---|---|---|
| CockroachDB, `docs/tech-notes/admission_control.md` | One queue for each node, ordered by tenant, priority and age. Slots follow the runnable goroutines, sampled each millisecond. Internal work bypasses the queue, but takes slots. Lock holders go first. | Slots instead of a rate, one ordered queue, and the bypass | The signal: our loops share a few goroutines, and the wait is on other nodes too. It also refuses nothing early. |
| CockroachDB, `kvflowcontrol/doc.go` | Tokens for each stream to a follower's store, in a regular and an elastic class. Streams to followers that are down, paused or behind are ignored until those have caught up. | Two classes, and ignoring a follower that is catching up | Tokens that must be returned. Many of its cases concern leaks and double returns, and our leader already has each follower's executed index. |
| FoundationDB, `Ratekeeper.actor.cpp` | One rate for the cluster: the present rate times a server's drain rate over its input, scaled by its queue within a spring. It ignores the worst machines, except for free space. Batch work has its own targets. | A ratio of target to measurement, the worst follower ignored, lower targets for batches, and disk as an absolute limit | One rate: a hot partition would slow all, and the control group would be on the data path. |

## Design

### Classes

| Class | Work | Rule |
|---|---|---|
| Accepted | Replication, channel messages, effect results, retries inside a partition, operators' requests | Never queued or refused. It shows in the others' delay. |
| Real-time | Commands and queries of normal priority | Its limit follows a target delay of 100 ms. |
| Batch | Batch priority, job visits, expiry, index builds, scrubs, snapshots, a backlog of payouts | Its limit follows a target of 25 ms for the same delay, so it takes what is left. It keeps a floor, so passes finish. |

A request takes **slots** from its admission to its answer: one, or its handler's recent cost over a claim's, by execution time and output. A handler without a history counts as an eighth of the limit until its first run.

### Signals

| Resource | Signal | Scope | Real-time target | Batch target |
|---|---|---|---|---|
| Processors, disk and links of the leader and its quorum | The median of the entries' **queueing delay**, weighted by their requests: from admission to release, less the quorum's round trip, the tick and the least recent sync time | Node | 100 ms | 25 ms |
| One apply loop, or one slow quorum | The same delay, of that partition | Partition | 200 ms | 50 ms |
| Followers | How long ago the oldest entry was released that one has not executed | Partition | 1 s, for the second slowest voter | 250 ms, for the slowest that makes progress |
| Payouts | The age of the oldest intent that is stable and unsent while the gateway's budget has room, or of the oldest uncommitted result | Node | 5 s | 2 s |
| Disk | Free space of the node, and of the quorum, from `LoadReport` | Partition | Refuse below the reserve of `topology/capacity.go` | Below twice that |
| Memory for entries | The wait for a permit of `EntryMemory`, which is part of the delay | Node | | |

A gateway that is down, paused or at its rate has no room, so its outage refuses no claim. The waits for locks and for other partitions are left out of the delay, but hold their slots.

With replicas in 2, 2 and 1, every distant follower is needed once the leaders' region is lost, and none is needed now. So one slow follower slows only batch work, and to no less than half of its rate without that signal.
Two slow ones slow everything. This is why the [earlier attempt](bugs/slow_follower_never_catches_up.md) failed: it paused real-time entries for one follower.

### Control law

Every 100 ms, for each class, the node and each partition that has been near a target compute:

```
ratio = clamp(min over its signals of target / measured, 0.5, 2)
limit = clamp(limit × (1 + (ratio − 1) / 4), floor, 16,384)
```

A limit that is less than half used does not grow. A period without a release changes nothing, so a stall or an election does not shrink it. The floors are 128 and 8 for a node, and 16 and 1 for a partition.
A partition may hold at most half of its node's limit while another waits, so one without a quorum cannot take all slots.

A request that finds no slot waits in its node's queue, for up to 400 ms, or 50 ms once that queue has not been empty for 1 s. So a stall is absorbed, and a lasting overload is refused promptly.
Callers take turns by slots, with or without a tenant. A request whose expected wait exceeds that bound is refused on arrival, before it is decoded or routed, with that wait as its retry delay.
A caller's commands and queries have separate turns, so its own polls do not delay its claims.

The [first concurrency limit](admission.md) steered by the whole latency toward 30 ms, and refused at half load between machines. This one subtracts what fewer requests cannot shorten, and has a target above the noise of a healthy cluster.

### In the model

[`model.py`](admission-controller/model.py) has the node's two limits and its queue, before one processor of 10,000 commands a second. It has no followers, payouts, partitions, callers or batching.

| Real-time load | Capacity used | Real-time refused | Its p99, ms |
|---|---|---|---|
| 80% of the capacity | 80% | 0.0% | 2 |
| 80%, with a stall of 300 ms every 5 s | 85% | 0.0% | 290 |
| 80%, with a round trip of 130 ms | 80% | 0.0% | 131 |
| 200% | 100% | 50.0% | 151 |
| 200%, with a round trip of 130 ms | 100% | 50.1% | 396 |
| 80%, and then half of the capacity is lost | 92% | 27.8% | 521 |
| 20% beside a batch backlog | 100% | 0.0% | 51 |
| 20% beside a batch backlog, with a round trip of 130 ms | 98% | 0.0% | 207 |
| 90% beside a batch backlog | 100% | 0.0% | 61 |

### Clients

Every response batch carries the caller's share of the slots, for each class. A client keeps at most that many attempts in flight on that node, and the rest wait in it, oldest first.
A batch call waits there without a timeout, and `SubmitAsync` blocks at `MaxInFlight`. That is the back-pressure whose absence made a deep backlog fall from 17,500 receipts a second to 5,100.
Today's client raises its attempts until some are refused: the nodes refused 1.5 to 2 attempts for each that they answered with a receipt. HTTP callers get `Retry-After`. A stream that ignores its share is read more slowly, as a tenant's is today.

## Interfaces

A new package, `internal/protocol/admission`, has no goroutine and no clock. The node owns one `Controller`.

```go
// Admit is safe for concurrent use. It calls start at once or later, or else refuse. It replaces flow.Controller.Admit.
func (c *Controller) Admit(request Request, now time.Duration, start func(Permit), refuse func(retryDelay time.Duration))
type Request struct { Class Class; Partition group.ID; CallerHash uint64; IsQuery bool; SlotCount int }
func (p Permit) Release(now time.Duration)

// A leader calls these on its apply loop. A sample is valid for one period.
func (c *Controller) RecordRelease(partition group.ID, requestCount int, queueingDelay time.Duration)
func (c *Controller) RecordSignal(partition group.ID, signal Signal, value time.Duration)

// UpdateLimits runs every 100 ms. It also refuses the requests that have waited too long.
func (c *Controller) UpdateLimits(now time.Duration)
// GetShare returns the value for a response batch, and Describe the limits, the queues and the signal that binds each.
func (c *Controller) GetShare(class Class, callerHash uint64) int
func (c *Controller) Describe() Status
```

A background step asks `Admit` like a request, as its pass's caller. The only new message fields are the shares in `ResponseBatch`. Job visits begin inside the state machine, at a replicated rate:
the leader already marks the entries that may begin one, and would set that mark only with a permit. Running a job without any rate needs a rule of the protocol.

## What it deletes

| Heuristic | File under `internal/`, or in `client/` | Lines | Constants |
|---|---|---|---|
| The expected wait, its two budgets, the reserve of one entry, and the exception for small callers | `protocol/partition/flow/flow.go` | About 110 of 258 | 4 |
| Turns in each partition, which move to the node | `protocol/partition/flow/caller_queues.go` | 123 | |
| The window for large outputs; its estimates stay, as slot counts | `protocol/partition/flow/output_window.go` | About 80 of 145 | 3 |
| Refusals while entries wait for memory | `IsOverloaded` in `protocol/storage/entry_memory.go`, `protocol/partition/request.go` | About 25 | 2 |
| Congestion by waiting requests and by the surviving majority; the history of releases stays | `protocol/partition/congestion.go`, `flow/congestion.go` | About 45 of 83 | 2 |
| The drain at 1.25 times the new intents | `protocol/executor/backlog_pacer.go` | 25 | 1 |
| One entry in flight while budgets are spent | `hasWindow` in `protocol/partition/overload.go` | 8 | |
| Fixed intervals of expiry and index steps, and scrub credits | `protocol/partition/backgroundstep/activity.go`, `proposer.go`, `pacing.go` | About 65 | 3 |
| Snapshot speed by idle share; its floor stays | `protocol/replica/throttle.go` | About 45 of 107 | 4 |
| Releases for each answer, by age, and the probe | `client/backlog.go` | About 120 of 174 | 3 |

That is ten heuristics, about 650 lines and 22 constants, by reading. The design has about 20 constants, half of them the targets above. Bounds on memory, the entry's budget, a module's throttle, the queues for locks and routes,
a gateway's own limits and a configured `tenant_requests_per_second` stay: they bound correctness or a contract, not load.

## Build order

Steps 2 to 5 need only step 1's interface, and can be built at the same time. Each deletes its rows of the table above.

| Step | Content | Done when |
|---|---|---|
| 0 | Metrics for the stages above. `quorate bench` scenarios for the backlog and the flood. | They show today's failures. |
| 1 | The package, with the node's real-time limit, its queue and turns, called from `Partition.Handle` | The model's rows pass in simulated time. At twice the knee, under 0.01% are unknown, with 90% of the best goodput on a quiet machine. `flood_delays_other_callers` ends. |
| 2 | Partition limits, and slot counts by handler | A hot partition, or one without a quorum, refuses nothing elsewhere. `first_large_burst_times_out` and `large_run_refuses_small_commands` end. |
| 3 | The batch class, for requests, passes, jobs and snapshots | The real-time p99 is within 250 ms beside an unlimited backlog. |
| 4 | The signals of followers, payouts and disk | `slower_follower_stays_behind` ends for batch load and for two followers, and `TestFollowerThatTheQuorumDoesNotNeedCostsNoThroughput` still passes. A gateway's outage refuses nothing. A full disk refuses commands before a node stops. |
| 5 | Shares in responses, and all clients | Under a tenth of the attempts are refused at twice the knee. The deep backlog keeps its goodput. |
| 6 | The simulator and `quorate check`, with overload during a region's loss, a cold start and a rolling upgrade | Their checks pass. |

## Risks

- **Smaller entries cost throughput.** The first limit lost 37% that way, at a target of 30 ms. If goodput misses 90%, raise the target toward 200 ms, or lengthen the tick while the limit binds, before adding a rule.
- **A decider admits nothing.** A hot provider's partition is overloaded by other homes. Their commands hold slots while they wait, which bounds them, but the route's limit of attempts must stay until stripes exist.
- **A node that leads nothing** has no limit to lower. It is protected only by the followers' signal on other nodes.
- **One slow follower still falls behind** under real-time load alone. That is deliberate. Placement [moves replicas off a saturated node](leader-placement.md).
- **The payout signal can starve claims** if a slow archive or executor causes it. It needs a floor of half the limit, and a test with each.
- **Leaders move during an overload,** by placement and because of stalls. Measure whether that helps before forbidding it.
