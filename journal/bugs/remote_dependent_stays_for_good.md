# A dependent on another partition stayed for good

`remote_dependent_stays_for_good`. **Found by** a model tester's record of a cluster with expiry and jobs, on real processes and without a fault.

**How it showed.** A job's visits updated invoices and their dependents while passes ran. In each of six runs, up to 10 of about 1,000 dependents outlived their owners for good. None did without the job.

**Cause.** A round marked the dependent, the visit removed the mark, and the round returned and deleted the owner. Nothing named the dependent again. With both rows on one partition, both were deleted.

**Fix.** A round carries a checksum of each owner's row, and deletes no owner that has changed. The next pass begins another round. It costs 5 bytes in the round for each owner, and an owner that changes in every round trip does not expire meanwhile.

**Open under protocol 5.** A command that writes the dependent and leaves the owner's bytes unchanged still keeps it. So can one over three partitions whose outcome reaches the owner before the round begins, and the dependent after the mark; that was not seen.
The dependent's partition cannot tell such a write from one for a new owner, which follows the deletion by less than the skew of the clocks. Only a lock on the dependent from the mark to the verdict would order the two, and
[that was rejected](../checked-expiry.md#dependents) for hot payees. Keeping the row is the safe error.

**Closed** by [the transaction](../expiry-transactions.md) of protocol 6, which takes that lock. No leader proposes a step below it.

**Tests.** `TestWriteOfADependentIsOrderedAgainstItsOwnersDeletion` and `TestUpgradeFinishesOrCancelsARound` in `internal/core`.

The [last record](../final-check-5.md) met the open case once, when a visit wrote its owner's row unchanged.
