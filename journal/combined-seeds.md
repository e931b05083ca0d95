# Combining features in the simulator and the checker

## Problem

Most bugs of this release came from two features together, or from one with a restore, a rollback or the upgrade. The simulator ran each feature in its own
range of seeds, never at protocol 4, and no fixed seed had to lose a job's payment. It had no append above 4 KiB and deferred no entry. `quorate check` had no job and no expiry.

## Choices

CPU times are of one seed's thread, on a machine that other programs shared. Each row has only a few seeds, and every change of code changes what a seed does.

| Step | Result |
|---|---|
| Run the existing workloads side by side | 7 to 130 s for a seed. None of 15 lost a job's payment, and 2 tracked a lost transfer: random faults keep payments held or blocked for most of the time before a loss. |
| Repair the faults, end the holds and pay for 5 s between the backup and the loss | Most seeds with jobs and a rollback lose payments of them. Two seeds with all five workloads took 134 and 137 s, and two others longer. |
| Profile | Flat: about a third is the invariants, and no other part has a fifth. Most of the load fell into operators' procedures and recoveries of several simulated minutes. |
| **A tenth of the load outside the periods of faults** | The same two seeds took 57 and 47 s. |
| Leave the resubmission of a lost transfer to chance | About a quarter of the seeds with all workloads reached it, so the fixed seeds would often have searched. |
| **Emit most lost keys again at the end, and let the bank change a payment for 40 s** | Nearly every seed with a tracked lost payment reaches it. |

CI runs the first four seeds with all five workloads, which took 240 s together, and searches on only while a counter is zero.

`storage.EntryMemory` blocks the apply loop, so a simulation cannot use it. A hook answers `Overlay.IsFull` at random instead. The permits for large entries are still not simulated.

## What failed

No seed showed a bug of the product. Three kinds of failure were the harness's; [changed-tests](changed-tests.md#combined-seeds) has the arguments.

## Planted bugs

| Bug | Result |
|---|---|
| A lost payment is not tracked | 2 of 3 seeds failed. The third lost no transfer. |
| An intent with the key of a tracked lost payment gets its own statuses | The same |
| A commit leaves its entry among the deferred ones | 3 of 3 seeds that defer entries failed, and seed 5 passed. |
| A rollback that has no executed entry keeps the deferred ones | **Not caught in 15 seeds,** of which 13 defer entries. Probably the next leader's first commits consume a tail that short; that was not traced. |
| The checker's job pays a paid charge, and its purchases ignore the floor | `jobs` and `expiry` both failed. |
