# Sixteen paused jobs stopped all others of their module

`paused_jobs_hold_all_slots`. **Found by** a model tester, by reading.

**How it showed.** With 16 paused runs of tenants, as after the revocation of their tokens, no other tenant's job began. A tenant cannot pause a job itself, and has one slot.

**Cause.** A paused run counted toward the module's limit.

**Fix.** From protocol 5 it counts only for its own tenant, and a pause begins the next waiting run. A resumed run continues at once, so the limit can be exceeded by what an operator has paused.

**Cost.** While the limit is reached, an admission reads the record of each unfinished run of the module. A run with a retrying row, or one that waits for a deployment, still has its slot; each has an alert.

**Test.** `TestPausedRunHoldsNoSlotOfItsModule` in `internal/core`.
