# A declared update differed from its callback unnoticed

`declared_update_differs_from_callback`. **Found by** a model tester, on real processes.

**How it showed.** A callback booked 900 cents and its `UpdateWhenApplied` 875. The module deployed, and the cluster stored 875.

**Cause.** Only a test of the author's compared them.

**Fix.** The build runs the callback in the sandbox on 8,192 generated payloads and rows that meet the update's conditions, and fails with the first difference. The values include the literals of the module's source, so
a branch on one amount or status is reached.

A second model tester then found that it generated no row for a `Scan` or of a reference table: a callback that deducted such a fee passed, and the cluster booked 900 for 875. It now generates both.

**Cost.** A callback that agrees only on the rows that its module really stores is refused too. The check is no proof: it can miss a branch that needs a computed value or several exact ones, and does not reach a version that is already deployed.

**Fix of the kind.** That check missed a branch on a computed value, and no check before a run can close that for arbitrary code. From protocol 5 (`CallbacksAlwaysRun`), the callback runs for every result, and the update only
names the rows that a batch prefetches. Since protocol 6, [the SDK compiles the update into the callback](../declared-updates.md), and the checks below are gone.

| Check at run time | Why not |
|---|---|
| Compare on a sample, or on the first results of a version | The others are booked unchecked. |
| Only the leader runs the callback | The followers have committed the update's rows by then, and outvote it. |
| Run both, and fail the result if they differ | It costs more than the callback alone, whose rows are right by definition. |

**Its cost.** One Wasm run for each result on each replica; batches, shared leaves and the prefetch remain. `BenchmarkApply/partitions=8` took 19.1, 23.1, 26.8 µs a claim before, and 29.7, 28.8, 32.4 after, alternating on a busy machine.
On an idle 32-core EPYC, five nodes on 10 cores took 25,000 claims a second for 10 s with bulk payouts, alternating. A claim cost 307, 262 and 275 µs of CPU at `81e2eb93`, and 329, 290 and 307 at `e1c819b7`,
which also has other fixes. The p99 was 42, 27 and 27 ms, and then 38, 29 and 33.
In the benchmark, reads, writes and allocations are equal. The runs also use the module's share of 32 million fuel in an entry, as they did below protocol 4; a drain at full size was not repeated. The simulator runs no entry of protocol 4, so only the tests in `internal/core` and `TestMixedBuildsApplyEntriesOfProtocol4Alike` still reach the update.

On real processes, a callback that deducts 25 cents from one computed amount booked 1,022,117 before the fix, and its own 1,022,092 after it.

**Tests.** Case `protocol 5` of `TestDeclaredUpdateReplacesTheCallbackOnlyWhereItApplies` in `internal/core` fails without the rule. `TestBuildComparesACallbackWithItsDeclaredUpdate` in `internal/command/modulebuild` has the build's check.
