# Beyond capacity, commands with large writes timed out instead of being refused

`large_writes_time_out`. **Found by** a model tester, from a lead of [the hot partition's](../hot-partition.md) author. `eea20bed` has it too.

**How it showed.** One node with 64 partitions got 250 commands a second that write 3.75 MB each, four times its capacity. From the third second on it issued no receipt, and most answers were `outcome_unknown`.

**Cause.** Each partition lets a few requests wait however slow its entries are, and admission cannot know what they will write. Those of 64 partitions waited for the node's four permits, for longer than the timeout.

**Fix.** While eight entries wait for a permit, a partition refuses commands if one of its runs has written over 256 KiB in the last 5 s. No entry or result changes.
Deployments and entries of many small commands can wait for a permit too, but mark no partition.

| 3,500 commands in 14 s, on four cores of a busy machine; two alternating runs | Receipts | `overloaded` | `outcome_unknown` |
|---|---|---|---|
| Without the fix | 105; 127 | 1,039; 1,019 | 2,355; 2,347 |
| **8 waiters** | 812; 784 | 2,688; 2,716 | 0; 0 |
| 16 waiters | 834; 732 | 2,666; 2,734 | 0; 34 |

A prototype with 8 waiters had 204 unknown outcomes in one more run. At 20 commands a second, nothing was refused.

**Cost.** Small commands of a marked partition are refused too, and so is a part of a short burst that the node could have finished in time.

**Second fix.** That rule missed two cases: a simultaneous burst is logged before eight entries wait, and a node with fewer than twelve replicas rarely has eight waiters.
So a node now keeps an estimate of the output of each handler with large runs, and a window for the expected output of its unanswered commands, which follows their latency.
A command is checked on arrival, and again before its proposal if its handler had no estimate. The first rule stays for small commands behind large entries; its own gain beside the window was not measured.

On four shared cores, with the first load in three alternating pairs:

| Load | Build | Receipts | `overloaded` | `outcome_unknown` |
|---|---|---|---|---|
| 3,000 commands in 12 s, one node with 8 partitions | `81e2eb93` | 1,336; 1,796; 2,216 | 1,594; 1,200; 784 | 64; 4; 0 |
| | With the window | 1,084; 1,578; 2,116 | 1,916; 1,422; 884 | 0; 0; 0 |
| A burst of 3,360 writes, results, intents and deletions, two of three nodes, 64 partitions | `81e2eb93` | 15 | 2,095 | 1,194 |
| | With the window | 86 | 3,274 | 0 |

At 20 commands a second, nothing was refused.

**Its cost.** Those pairs had 19, 12 and 5% fewer receipts under lasting overload. An idle node admits only about five simultaneous commands of 3.75 MB at first. The commands for a partition that has just failed can fill the window until their timeout.

**What remains** is [the burst before a handler's first large run](first_large_burst_times_out.md).

**Test.** `TestCommandsAreRefusedWhileMemoryIsOverloaded` fails without the refusal. `TestOnlyLargeRunsAreRecorded` and `TestOnlyGroupsWithLargeRunsAreOverloadedByWaitersForPermits` cover its condition.
`TestBurstOfLargeWritesIsRefusedBeforeItIsLogged` fails without the window.
No test repeats the load on real processes.
