# storage/decider_backlog_is_not_refused

**Found by** an independent model tester. 1,400 cross-partition commands of 40 ms were all admitted, all ended as `outcome_unknown`, and their decider served nothing for a minute. A burst of slow
queries stopped commands for 15 s.

**Cause.** Homes admit attempts by count, and a decider ran every prepare. A query ran even after its timeout.

**Fix.** The entry budget of `large_entry_crash_loop.md`, with its cost and tests. A query that has waited beyond its timeout is refused without a run.

**Test.** `TestQueryThatHasWaitedBeyondItsTimeoutDoesNotRun` in `internal/protocol/partition` failed before the fix. The script passes: 3 receipts, 1,397 refusals, and no outage.
