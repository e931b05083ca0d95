# After a restore, a retry could return a different receipt

**Found by:** An independent model tester (`backup/retry_returns_second_receipt`).

**How it showed:** The retry of an acknowledged transaction got the same result with another epoch, position and root. It was applied once. `fc25118`
has this too. The report also listed its ID as discarded, which invited a resubmission.

**Cause:** The cut kept the decider's commit, but not the home's entry with the outcome, which holds the receipt. The restored home applies that
outcome in its new epoch.

**Fixed: the report.** It looks for each pending command's outcome in the deciders' channels, and does not list those that have one.
It had the same mistake for the retry of a kept command after the cut, and now omits IDs that have a receipt.

**No restore can fix the receipt.** Take two executions. In one, the home logs the outcome, answers, and is lost before it archives that entry. In the other, it is lost
just before that entry. Their archives are equal, so a restore must treat them alike:

| Answer | Why not |
|---|---|
| The first receipt | Its root covers an entry that no longer exists. Even if `--until` has only excluded that entry, the receipt would have no proof. |
| `too_old`, with the decision kept | It fits the promise's wording. But it is how a sender recognizes a lost command, and the released runbook says to resubmit those. A changed receipt would become a second payment. |
| `too_old`, with the decision cut off | The decider's entry and its successors also hold the receipts of transactions whose home it is. Their decisions must then go too, and so on, to a moment without any transaction in flight. Under load there is none after the backup, and each step discards acknowledged commands. |

**Attempt** (1aa0d79, reverted). The home applied the kept decision, and answered `too_old`. The expected failure then passed. But on real processes, a transfer of 100 that was
resubmitted after that answer, as the runbook says, left a balance of 200; without the change it is 100. A cold start that lost nothing also withheld the receipts of its transactions in flight
(`TestColdStartWithoutLossFinishesTransactions`).

**Fixed: the receipt.** From protocol 4 it [names the decider's entry](../decider-receipt.md). The report's `decided_command_ids`, which listed the receipts to replace, is gone.
A transaction that ran below protocol 4 keeps the home's receipt, and with it this fault.

**Tests:** `TestRetryAfterEveryCutReturnsTheFirstReceiptOrTooOld` (core) and `TestRestoreKeepsADecisionWithItsReceipt` (e2e). The simulator accepts a second receipt only below protocol 4, and `quorate check` never.
