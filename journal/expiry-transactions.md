# Expiry as a transaction

## Problem

Nine of twelve expiry bugs concerned dependents, and three stayed open. [Marks and rounds](checked-expiry.md) were a second commit protocol, in which an owner went first and its dependents later.
Every state in between needed a rule for a write, and a write for the old owner looks like one for a new owner. A split would have had to carry those states too.

## The rule

From protocol 6, one attempt of the ordinary commit protocol deletes an owner with all its dependents, or nothing. No state lies between the two deletions except a lock.

| Option | Why not |
|---|---|
| A sent command for each owner, as in a job | A leaf, a queue entry and a transaction for each claim, also for the 92% on one partition. Seventeen entities exceed a command's limit. |
| The owner's partition locks, and a dependent's decides | It saves one message, but locks the provider, which every claim needs. |
| **The dependents' partitions lock, and the owner's decides** | Chosen. A batch is not a handler's run, so the limit of entities does not apply. |

The owners of a step that need the same partitions share an attempt, and each has its own veto. An attempt has an ordinary route and hold, and ends by itself. Nothing else is stored, and the decider
counts the prepared dependents instead of trusting the route.

## Locks on hot payees

The earlier entry rejected a transaction for these, without a count. `TestStepTakesOneAttemptForEachRouteAndLocksNoOwner` counts a step of 64 owners of one payee, with dependents on two other partitions:

| | Rounds | Transactions |
|---|---|---|
| Locks on the payee | 0 | 0 |
| Locks on the dependents' entities | 0 | 64, each for one round trip between the leaders |
| Messages | 6 | 6 |
| Runs of the owner's handler | 128 | 128 |
| Stored marks, each written and deleted | 64 | 0; four holds instead |

The row for rounds is from their code. In `claims` the dependent is the member's row, so 8% of the expired claims lock one member once, as their submission did.

A module can still put its dependents on a hot entity. That costs it one lock for each step and route. Consecutive steps then conflict, so an attempt waits once on each partition for a younger lock, and restarts
for the owners that were busy. The leader proposes no step while one restarts. Without the restarts, three of the four steps in `TestOwnersThatShareADependentEntityExpireInOnePass` wait for the next pass, 50 days later at a retention of 400.

## A kept dependent

It now keeps its owner. In `claims`, the provider's row of a claim of the first release thus stays as long as the member's, up to the end of its year.

## Payments: the risk that the plan had missed

A dependent stayed for every intent of its entity from before its owner's deletion. That had an end, because the owner went first. If both go together, the same rule waits for a moment without any
unfinished payment, which a busy payee never has.

| Option | Why not |
|---|---|
| Only the owner's time | That was [a bug](bugs/dependent_deleted_under_payment.md): a run can pay for a dependent without reading its owner. |
| A run that accesses a dependent awaits all rows | Each claim's run does, if the payee has the dependent. Nothing would expire there. |
| The same, unless it also accesses a dated row | That row may belong to another claim. |
| A filter of key hashes in the entity's record | A thousand unfinished payments fill it. |
| **The intent lists the dependents that its run has accessed** | Chosen. It costs a record for each such row while the payment is unfinished, and nothing in `claims`, whose payee has no dependent. |

Dated rows and dependents now have one rule: an intent keeps what was above the floor, and what its run has accessed. An intent no longer keeps an old dependent that its run has not touched.
Intents that list nothing, from before the upgrade or a deployment, keep all dependents until they finish.

## What earlier releases have left

| State | Under protocol 6 |
|---|---|
| A round in flight | Cancelled, and its marks are released. The next pass takes its owners. |
| A verdict in flight; a due mark | Finished as before. A mark is exact, since a write removes it. |
| A record of protocol 4 | It deletes nothing. Its row counts as kept until it is written or deleted. |
| A dependent without owner or record | Only a job of the module finds it. |

The plan expected the transaction to end all three known issues. It ends `remote_dependent_stays_for_good`, and the rule for records ends `upgrade_deletes_written_dependent`.
It cannot repair what the fourth release has stored: [two histories leave the same bytes](bugs/upgrade_keeps_deferred_dependent.md), and the fifth release drops the record during a rolling upgrade.
Only the module can get from a dependent to its owner.

| Option | Why not |
|---|---|
| Delete the row one retention after the upgrade | It loses the dependent of a new owner that is kept or dated ahead. |
| Let the member's row expire by its own date, and name the provider's as a checked dependent | Each pass would read half as many rows again for good, and members sort first, so it would lock providers. |
| A new declaration that names a dependent's owner, for one search | It needs a new version of the module too, and stays in the SDK for good. |
| **A job in the module** | Chosen. `claims` has `delete_orphaned_claims`, and the changelog has the step. |

A checked record that the fifth release has already turned into a mark looks like any other mark, and is finished. Dropping all checked marks would keep rows for good in modules that follow the manual,
to protect a write that the fourth release's manual forbade.

## Undated effect keys

They still never expire. A deleted key is safe only if the runtime refuses a whole class that includes it, and a key without a date is in no such class.

## Rate

One partition expired 192 claims a second, because each of a node's 64 replicas had an equal share of its 200 steps a second, whether or not it had a pass. Now only the replicas that have
applied a step in the last 4 s, and have not ended their pass, divide them. `TestOnlyThePartitionsThatExpireRowsDivideTheSteps` counts, in simulated time and with every row due:

| Replicas with a pass, of 64 | Before | Now |
|---|---|---|
| 1 | 200 rows/s | 12,800 |
| 8 | 200 | 1,600 |

Three real nodes with 64 partitions then expired 30,000 claims of one provider, 8% of them with a member on another partition. They shared three cores of a busy machine, and had no other load.

| Build | Claims a second, between samples a second apart | All 30,000, from `expiry set` |
|---|---|---|
| The fifth release, two runs | 193 on average | 4,032 after 21 s |
| Counting every replica with a recent step; a contended pass resumed at the next idle tick. Two runs. | 190 for 4 s, then up to 12,000, and 600 among the remote members | 11.5 s; 10.4 s |
| Without the replicas whose pass has ended; a contended pass polls. Three runs. | Up to 11,000 or 12,000 | 5.3 s; 5.4 s; 5.3 s |

The first of those two changes removed the slow start, and the second the slow end. The state fitted in memory, and every row was due.

A partition has one step in flight, so a commit of over 5 ms lowers the rate: 64 rows for each commit are about 1,000 a second across regions.
Steps carry no cursor, so several could be in flight, if one that follows the end of a pass did not begin the next. Larger steps would hold the apply loop for longer than the 1.7 ms that 64 claims take at [27 µs each](row-expiry.md#measurements).
