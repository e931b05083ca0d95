# Strong reads beside execution on append

> Not in the product. This entry describes commit 9f5161b, which was reverted. A bug fix that was ported from it has its own entry.

## Problem

[Execution on append](execute-on-append.md) attached a strong read's answer to the next entry. Beside 25,000 commands/s on one machine, its p50 rose
from 2.6 to 8 ms: it waited for that entry's slot, window, sync and execution.

## Options

A read needs a confirmation of the leader that begins after its arrival, and a released state with every entry that had committed by then.

| Option | Verdict |
|---|---|
| Read the executed state, with a ReadIndex round of its own | Under load an entry is nearly always in flight, and the answer waits for its release. |
| The same, but answer at once if no uncommitted entry wrote the rows | A read of a hot ledger still waits, and scans need a comparison of ranges. |
| Join an entry only if it leaves at that moment | Reads arrive in the same batches as commands, so well over 1% would join one, and p99 would stay a claim's. |
| **A ReadIndex round, and then a run on the rows below the overlay** | Chosen. The read barrier and the reads of a proposal are deleted. A session read takes the same path, and no longer asks the leader for a commit that its token does not name. |

Only the last was built. Its difficulty is that the machine's memory is at the executed entry. Each rule has a test in `query_test.go` that fails without it.

| Counter-example | Rule |
|---|---|
| The decider has shown a transaction. The home's outcome has released the lock in an uncommitted entry, so the committed rows lack their half. | An entity that an uncommitted entry unlocked counts as locked. The read then runs on that entry, and waits for it. |
| An uncommitted entry activates a module, changes the reference version or ends the comparison after a cold start. | The committed rows are used only while these inputs equal those of the committed entry. |
| A token names an entry that the follower has executed, but does not know to be committed. | The session is checked at the committed index. |
| An entry that is executed at its commit has no layer, and resumes a read before its commit is recorded. The token would name the entry before. | Such a read runs on the executed state. |

A read that has waited for a lock keeps its confirmation. With a new round after each unlock, it could meet the next lock each time.
Without the first rule, 4 of the simulator's first 20 seeds fail P5. With all of them, seeds 1500000 to 1500399 and 1510000 to 1510249 pass.

## Gain

An 8-core virtual machine with the nodes on six cores, whose speed varied by half between runs. Cells are p50/p99 in ms, of alternating runs of 15 to 20 s.
"Before" is `fc25118`. "After" is `51ab41c`, which also has other work on CPU time. The floor was not run.

| Load | Build | Strong reads | Single-partition claims |
|---|---|---|---|
| 3 nodes, 9,000/s, 5% reads | `10794c2` | 2.0/8.7; 5.9/22; 3.9/16 | 7.1/19; 19/44; 13/31 |
| | Before | 5.6/13; 13/33; 10/29 | 5.9/14; 13/33; 10/29 |
| | After | 2.5/11; 5.9/22; 4.3/18 | 6.1/18; 14/34; 10/27 |
| 5 nodes, 8,000/s, 80% reads | `10794c2` | 3.2/15; 3.1/15; 1.8/8.8 | 14/34; 13/33; 8.0/22 |
| | Before | 6.4/25; 4.6/20; 4.7/20 | 8.5/26; 6.5/21; 6.6/22 |
| | After | 4.3/18; 3.2/13; 2.6/12 | 10/29; 7.5/23; 5.8/19 |

This change alone took reads from 11/33 to 3.4/17, in one run each on five nodes at 10,000/s.

A read's p50 is still up to 1.1 ms above that of `10794c2`, which is about its wait in the [stream's batches](client-protocol.md#the-cost-of-a-batch).
A round takes eight messages. On a saturated machine with 10% reads, the rounds raised the p99 of claims by 8 ± 4%.

## What failed

Percentages are by [the paired method](claim-tail.md#method).

| Option | Result |
|---|---|
| A round asks only the two selected followers | Reads' p50 rose by 28 and 32%, for at most 1.5% less CPU time. |
| One round in flight instead of two | Reads' p50 rose by 4 and 9%, and CPU time did not fall. |
| A query ends the pauses of its batch (`230b704`, since removed) | With 5% reads they took 1.4/6.6, 1.6/6.6 and 1.5/6.5, against 2.0/7.5, 1.6/6.8 and 2.4/8.3; `10794c2` took 1.8/7.1, 1.6/7.0 and 1.5/7.0. With 80% their p99 rose in all three pairs, and that of claims by 28 to 34%. |
