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

**What remains.**

- A simultaneous burst is logged before its first run shows its size, as in [K26](K26.md). Of 4,096 such commands, 2,548 still timed out, and 4,039 without the fix.
- A node with fewer than twelve replicas rarely has eight waiters. With 8 partitions, 479 of the 3,500 commands timed out, and 558 had a receipt.

**Test.** `TestCommandsAreRefusedWhileMemoryIsOverloaded` fails without the refusal. `TestOnlyLargeRunsAreRecorded` and `TestOnlyGroupsWithLargeRunsAreOverloadedByWaitersForPermits` cover its condition.
No test repeats the load on real processes.
