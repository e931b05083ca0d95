# storage/large_entry_crash_loop

**Found by** an independent model tester. One burst of small cross-partition commands, each writing 4 MB, committed an entry that no replica had the memory to apply. All
nodes crashed, and again at each start.

**Cause.** An entry was bounded by its input, and one item is a whole batch of prepares. Only a run shows its fuel and its output, so no leader can bound those in advance.

**Fix.** From protocol 3, apply has a deterministic budget of 250 million fuel and 16 MiB (`internal/core/entry_budget.go`), separately for requests, channel messages, callbacks and
sends. Once one is spent, its requests and attempts are refused as `overloaded`, and its sends and callbacks stay queued. The bytes are those of the outcome, which a speculated run has too.
Workers stop at a budget of their own.

Two simpler rules fail, by reasoning. A check before every run or fetch would always refuse the restart of a command that spends the budget alone, so a unit of work is checked once, at
its beginning. And in order of arrival, each new attempt would end an older one that needs several restarts, so that none finishes. The refused message with the most restarts is therefore
applied after the entry's items.

**Cost and limits.** A burst above the budget is now refused in part, and refused commands are still logged. The budget is for each partition, and a node hosts many. An entry below protocol 3
has no budget, and cannot be shortened once it is logged: a cluster that holds such an entry needs the memory for it once. Until `finalize-upgrade`, the leader only counts each message of a batch as an item.

**Tests.** `TestEntryRefusesRunsOnceItsBudgetIsSpent`, `TestFetchedRowsCountTowardTheBudget`, `TestSendsBeyondTheBudgetStayQueued`, `TestCallbacksBeyondTheBudgetRunInLaterEntries` and
`TestWorkersStopAtTheBudgetAndChangeNoResult` in `internal/core` failed before the fix. The script passes with no crash.
