# After a restore, a retry can return a different receipt (open)

**Found by:** An independent model tester (`backup/retry_returns_second_receipt`).

**How it showed:** The retry of an acknowledged transaction got the same result with another epoch, position and root. It was applied once. `fc25118`
has this too. Since `report_omits_lost_transaction`, the report also lists its ID as discarded.

**Cause:** The cut kept the decider's commit, but not the home's entry with the outcome, which holds the receipt. The restored home applies that
outcome in its new epoch.

**Fix:** None has been tried. `too_old` would be worse, since it invites a resubmission. The cut could exclude a decision whose outcome its home has
lost, or the report could list decided commands separately.

**Test:** `e2e/knownbugs/backup/retry_returns_second_receipt.py` is an expected failure.
