# Counting tuning constants

> Not in the product. This entry describes commit 9f5161b, which was reverted. A bug fix that was ported from it has its own entry.

## Problem

The first release had 73 constants in admission, batching, replication order and leadership. The limit is 40.
The [restructuring](replica-structure.md) reached 40. Since then `leaseExpiryDelay` was removed, but five in other files
had not been counted: `maxDeferral`, `maxRequestGap`, `MinSharingReplicas`, `minSampleDistance` and `maxUncommittedEntries`. That made 44.

## Definition

A tuning constant is a named constant of `partition` or `replica`, or of their subpackages, that decides whether a
request is admitted, when requests become an entry, which follower gets an entry when, or who leads and when. It is *independent*
if it is written as a number, and *derived* if it is an expression of other constants. The limit applies to independent ones.

The 73 were all the names, of which 4 were derived. So the like comparison is 69 independent values then and 40 now, or 73 names then and 64 now.

| Area | Release, names | Independent | Derived |
|---|---|---|---|
| Admission and batching | 25 | **17:** `FullEntryBytes`, `MaxEntriesInFlight`, `MaxEntryItems`, `MaxPartialEntries`, `MaxUnansweredCount`, `maxUnansweredBytes`, `waitBudget`, `batchWaitBudget`, `flow.smoothingDivisor`, `requestTimeout`, `minPacedItemRate`, `minSlot`, `maxSlot`, `rateWindow`, `MinSharingReplicas`, `maxDeferral`, `maxRequestGap` | 0 |
| Replication order | 13 | **9:** `sampledEntryCount`, `minSampleDistance`, `deviationFactor`, `minLateMargin`, `partition.smoothingDivisor`, `maxDelayedBytes`, `minTimedEntries`, `maxInflightAppends`, `maxReadRounds` | 7: `maxDelayedEntries`, `maxAppendBytes`, `maxHeldResponses`, and the four below |
| Leadership | 35 | **14:** `TickPeriod`, `ResponsiveTicks`, `LeaseTicks`, `campaignStagger`, `drainTimeout`, `ProcessProbePeriod`, `DistrustPeriod`, `maxExcessStallTime`, `stallShareDivisor`, `slowWriteDelay`, `slowDiskScore`, `slowDiskTicks`, `preferredReadyTicks`, `maxBackoffShift` | 17: `FastTimeout`, `maxHarmlessDelay`, `maxPunctualDelay`, `MessageDelay`, `silenceCampaignDelay`, `suspicionTicks`, `candidateTicks`, `MaxDelayTicks`, `currentTicks`, `shutdownSearchTicks`, `shutdownTicks`, `backoffResetTicks`, `maxCountedStall`, `stallFreePeriod`, `applyProbeIntervalTicks`, `applyStallTicks`, `applyLateTicks` |
| Total | 73 | **40** | 24 |

`maxEntryBytes` and `tickPeriod` are local aliases of listed constants. The window's two values are declared in `group`,
and that of `ProcessProbePeriod` as `loop.WakePeriod`.

The release's count left out some neighbouring mechanisms, and so does this one: the lock queue (4 values), handler workers (3),
a partition's tick intervals, the router's bounds, the pacing of client streams (6) and the clients' retries. Two newer ones are also left out:
the [catch-up throttle](catch-up-throttle.md), which paces snapshots, and [placement by load](load-placement.md) (11).
The latter chooses preferred leaders, so a reader who counts it as leadership gets 51.

## Decision

| Constant | Now | Why |
|---|---|---|
| `maxInflightBytes` | `FullEntryBytes` | A follower that catches up delays new entries by its window, so that is one full entry. |
| `maxApplyingBytes` | `MaxEntriesInFlight * FullEntryBytes` | The apply queue holds a leader's window. |
| `maxUncommittedEntries` | `2 * MaxEntriesInFlight` | One window is in flight, and a follower may not know of the previous one's commit. |
| `maxAppendDelay` | `ProcessProbePeriod` | Both timers are aligned, and share a wake-up only while their periods are equal. |

No value changed and no rule was removed; deriving a value does not make its rule simpler. Two removals were considered and not built,
because they change behaviour and their cost was not measured: one `smoothingDivisor` for both averages, and `maxDeferral` in place of `maxRequestGap`.
