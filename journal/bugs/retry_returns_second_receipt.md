# After a restore, a retry can return a different receipt (open)

**Found by:** An independent model tester (`backup/retry_returns_second_receipt`).

**How it showed:** The retry of an acknowledged transaction got the same result with another epoch, position and root. It was applied once. `fc25118`
has this too. The report also listed its ID as discarded, which invited a resubmission.

**Cause:** The cut kept the decider's commit, but not the home's entry with the outcome, which holds the receipt. The restored home applies that
outcome in its new epoch.

**Fixed: the report.** It looks for each pending command's outcome in the deciders' channels, and lists those that have one under `decided_command_ids`.
It had the same mistake for the retry of a kept command after the cut, and now omits IDs that have a receipt.

**Open: the receipt.** Take two executions. In one, the home logs the outcome, answers, and is lost before it archives that entry. In the other, it is lost
just before that entry. Their archives are equal, so a restore must treat them alike:

| Answer | Why not |
|---|---|
| The first receipt | Its root covers an entry that no longer exists. Even if `--until` has only excluded that entry, the receipt would have no proof. |
| `too_old`, with the decision kept | It fits the promise's wording. But it is how a sender recognizes a lost command, and the released runbook says to resubmit those. A changed receipt would become a second payment. |
| `too_old`, with the decision cut off | The decider's entry and its successors also hold the receipts of transactions whose home it is. Their decisions must then go too, and so on, to a moment without any transaction in flight. Under load there is none after the backup, and each step discards acknowledged commands. |

**Attempt** (1aa0d79, reverted). The home applied the kept decision, and answered `too_old`. The expected failure then passed. But on real processes, a transfer of 100 that was
resubmitted after that answer, as the runbook says, left a balance of 200; without the change it is 100. A cold start that lost nothing also withheld the receipts of its transactions in flight
(`TestColdStartWithoutLossFinishesTransactions`).

So no restore can fix it. Two changes before the loss could, and neither was built. The home could answer only once its entry is archived, which makes every transaction wait for the archive,
and does not help with `--until`. Or the receipt could name the decider's entry, which changes what every client and proof verifier takes a receipt to be.

**Tests:** `TestReportListsNoKeptCommandAsDiscarded` (e2e) fails without the fix. `e2e/knownbugs/backup/retry_returns_second_receipt.py` is the expected failure.
