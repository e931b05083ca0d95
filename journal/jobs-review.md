# An independent test of jobs

A model that wrote none of it read `core/jobs`, the visit's path through sends and transactions, and the index's hook. It then [recorded](promise-check.md#independent-check-of-indexes-jobs-and-later-payments) jobs on real processes.
It found no row that is visited twice or missed, and no second payment. It found three ways in which work silently did not happen. Each has a test that failed before its fix, and no release has them.

## A start with a used ID

A `Start` is a send, so its handler has committed before partition 0 finds that the ID is used. It was dropped whatever its request, so a second repricing under one ID did nothing.

| Option | Verdict |
|---|---|
| Keep the IDs in a hidden row, and reject the command at once | Two homes cannot see each other's rows, so it needs one more entity in each such transaction. A callback may touch only its own. |
| Run it as a second job | A resubmitted command with another `StartTime` would begin a second payment schedule. |
| Send the completion, with a flag | A handler that ignores the flag would close the first job's run. |
| **Send it to `OnIDConflict`, or keep it as a failed send** | The owner keeps a hash of the first start. The default alerts, and a module with tenants can answer them instead. |

An equal start is still ignored. The payer example's repricing does not have the fee in its request, so it now records its IDs and rejects a used one.

## A lost resumption

A restore to a cut between `jobs pause` and `jobs resume` left a payment run paused. `effects lost` listed only the lost pauses and cancellations, and a paused job has neither a backlog nor an alert.
A lost resumption now keeps the hold, like them. Test: `TestLostResumptionOfAJobKeepsTheHold`.

## A run that never got a slot

A run beyond the limit tries again after up to a minute. A recurring job whose runs outlast its interval takes its slot back in the next entry, so the waiting run never found one free. A tenant has one slot, so one such job sufficed.
The blocking jobs now yield until that try. A queue of the waiting runs would be fair among them too, but each pause and cancellation would have to edit it. Test: `TestRecurringJobsThatAreAlwaysDueStarveNoWaitingRun`.

## What held

| Suspicion | What reading showed |
|---|---|
| A key that was read ahead is stale | The visit reads the row again, and checks its tenant. A row that is selected throughout was in the batch. |
| A replica that restarts has other progress | Every change precedes `StoreRuns`, which ends the entry. |
| A row with several keys gains one behind the cursor, and later loses the one ahead | Each lost entry ahead is recorded, whatever the row's other keys. |
| A restarted attempt changes its decider, and so skips the check of a stale row | The decider is always the last declared entity's partition. |
| A visit is dropped without being counted | Each result of an attempt commits it, queues it or restarts it. |
| The starting version is gone when a cancelled run needs its completion | No version is ever removed. |
| One partition visits before another has booked its lost payments | A hold ends only once no lost payment is open. |

## What remains

- A `Start` after a `Cancel` that preceded every start is ignored, as documented. So is an equal `Start` of a cancelled job.
- A `Cancel` is lost with its command, and no hold waits for that.
- A visit on several partitions that is in flight at the cut finishes during the hold. Its intent is reviewed. The recorded payment run has one partition for each visit.
- Not run: tenants' jobs on real processes, a visit that calls another module, a clock jump, and more than four partitions.
