# A recovery action's record was lost with its node

**Found by:** A model that read the project's own pages.

**Symptom.** The audit trail lacked an action that had succeeded while no group could commit.

**Cause.** The record waited only on that node's disk.

**Fix.** The node copies it to up to four peers before it answers, and each replicates it under the same ID. A node that
reaches no peer still keeps the only copy.

**Cost.** Up to 1 s more for such an answer, and a leaf for each copy.

**Test.** `TestRecoveryActionWithoutAMajorityOutlivesItsNode`.
