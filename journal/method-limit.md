# Keeping types below 70 methods

> Not in the product. This entry describes commit 9f5161b, which was reverted. A bug fix that was ported from it has its own entry.

## Problem

The first restructuring brought the largest types to about 70 methods, and no test checked that limit. Each feature added a few methods
to the type that had the fields it needed, and four types passed the limit again.

## Decision

`structure_test.go` counts the methods that each type declares, outside tests and generated files, and fails above 70.
The largest types were cut to 65 or fewer, so that the next feature fits.

| Type | Before | After | New components, and what they own |
|---|---|---|---|
| `partition.Partition` | 79 | 63 | `proposalTable`: proposals and attempts' waiters; `lockWaiters`; `preloader`: compile replies; `archiveBacklog`: gauges; `feedReader` now has the exports and the page size |
| `client.Client` | 79 | 64 | `refresher`: the next reload; `launcher`: slots; `leaderTracker`: notices; `httpSender`: HTTP client and token |
| `replica.Replica` | 77 | 62 | `logWriter`: unfinished writes; `dataManager`: replacement of the state; `statusPublisher`: last status and details |
| `recovery.Recovery` | 72 | 61 | `proposer`: the attempt; `resumer`: the restart record |
| `server.Server` | 69 | 62 | `feedEndpoints`: request count and the turn to convert |

The digests of 12 simulator seeds were equal before and after each move. The client's one mutex became three, and its tests ran with the race detector.

## Limits

- Except for `httpSender`, each component points back to its owner, and the compiler does not keep it from the owner's other fields. An
  interface for each, as `recovery.Host` is, was not built: its adapters would be longer than most of these components.
- Promoted methods are not counted. `partition.leader` declares about 40, and embeds `Partition`.
- Most of what remains on `Client` is its public API. Sub-clients would break released callers.
