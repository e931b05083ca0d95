# Components of a replica

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/replica-structure.md` shows describe commit 9f5161b, which was reverted.

## Problem

`Replica` had 179 methods in the first release and about 200 after resumption and execution on append. Every method could write
every field: snapshot uploads read the cold-start poll's deadline, and four places decided whether a timer was late.

## Decision

| Component | Owns | Reaches the replica through |
|---|---|---|
| `recovery.Recovery` | Raft ID, `Metadata`, target, poll, promise, proposal | `Host` |
| `recovery.Recorder`, `CatchUp` | A member's restart record and its wait for the commit index | Arguments |
| `snapshot.Comparer`, `Sender`, `Receiver` | Comparisons; one leadership's uploads; one member's download | `Host`, `Applier`, `Leader`, `Follower`; a deadlock returns a `Remedy` |
| `health.Monitor` | Tick count, stall detectors, disk score, apply probe, backoffs | Return values |
| `election.Timer` | A follower's lease and campaigns | `Host` |
| `membership.Planner` | Nothing: it returns the next configuration | Return values |
| `appendScheduler`, `appendQueue`, `readQueue`, `shutdown`, `guardedLoop` | What their names say; they stay in package `replica` | A function each, or the member |

`Replica` keeps 73 methods, which drive the RawNode and form the public API. `Recovery` has 70. The phase is now computed and no longer stored.

Returning lists of actions everywhere, as `RawNode` does, was not built. Recovery's steps depend on the effects of the
previous ones (a new member may wipe its data, which changes the inventory), so the order would have changed, and with
it the simulator's digests. Those were the check of each move: the digests of 12 seeds were equal before and after.

## One detector

`health.StallDetector` observes an event that is due once in a period. A node's 25 ms timer, a replica's tick and a
leader's heartbeat are three instances of it, with one period of distrust (5 s).

One threshold for all was rejected by reasoning, not by measurement. The node must notice the 80 ms pauses of a CPU quota.
A leader that skipped its tick after such a delay would be silent for 300 ms, longer than its followers' fast timeout.
So the tick's thresholds now derive from that timeout: 150 ms to skip a tick, and half of that to count as late.

## Tuning constants

Counted: the named constants of admission, batching, replication order and leadership. [Counting tuning constants](tuning-constants.md) has the later list.

| Area | First release | Now, independent | Now, derived |
|---|---|---|---|
| Admission and batching | 25: `concurrency.go` 12, `leader.go` 4, `pacer.go` 4, `request.go` 3, `admission.go` 2 | 14: `flow.go` 8, `pacer.go` 4, `maxEntryBytes`, `requestTimeout` | 0 |
| Replication order | 13: `selection.go` 4, `appends.go` 3, `member.go` 5, `reads.go` 1 | 11: `selection.go` 4, `maxAppendDelay`, `maxDelayedBytes`, `minTimedEntries`, `maxInflightAppends`, `maxInflightBytes`, `maxApplyingBytes`, `maxReadRounds` | 3: `maxDelayedEntries`, `maxAppendBytes`, `maxHeldResponses` |
| Leadership | 35: `election.go` 10, `handover.go` 9, `node/stalls.go` 6, `detector.go` 4, `stall.go` 3, `leader.go` 2, `tickPeriod` | 15: `TickPeriod`, `ResponsiveTicks`, `LeaseTicks`, `campaignStagger`, `leaseExpiryDelay`, `drainTimeout`, `ProcessProbePeriod`, `DistrustPeriod`, `maxExcessStallTime`, `stallShareDivisor`, `slowWriteDelay`, `slowDiskScore`, `slowDiskTicks`, `preferredReadyTicks`, `maxBackoffShift` | 16: `FastTimeout`, `maxHarmlessDelay`, `maxPunctualDelay`, `MessageDelay`, `suspicionTicks`, `candidateTicks`, `MaxDelayTicks`, `currentTicks`, `shutdownSearchTicks`, `shutdownTicks`, `backoffResetTicks`, `maxCountedStall`, `stallFreePeriod`, `applyProbeIntervalTicks`, `applyStallTicks`, `applyLateTicks` |
| Total | 73, of which at least 2 were derived | 40 | 19 |

So 59 names remain, and 40 values can be tuned. The [catch-up throttle](catch-up-throttle.md) is new and not in the table; it adds 6 values, for snapshots only.

No rule of leadership was removed, and deriving a value does not make its rule simpler. Constants with equal values and
meanings were merged. Only one value changed: the backoffs reset after 12,800 ticks instead of 9,000, which is twice the longest wait.

## Fault injectors

The three config fields for fault tests were honoured by every node, with a warning. A build tag would have made `quorate check` test another
binary than the one that is deployed. An environment variable is inherited unnoticed. So a node refuses these fields unless its
command line has `--allow-fault-injection`.
