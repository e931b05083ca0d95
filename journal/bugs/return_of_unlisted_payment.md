# The return of a payment that was no longer followed reached nobody

**Found** as what [the review](../later-payments-review.md) left of the returns that only got a warning. A model tester added `reordered_event_reports_contradiction`: a repeated `applied` after a resolved return got 410.

**Cause.** A payment's row is deleted 7 days after `final`, and an operator's resolution ends its look-ups. The event got 404 or 410. The test for a contradiction took a return for a decline.

**Fix.** From protocol 5, the node escalates such an event, and acknowledges it once that is stable. With a row, the payment needs review again, and the resolution gives its module the return.
Without one, partition 0 gets a review that has only the key, once for each key and status. Below protocol 5 the answer is 503, so the gateway repeats the event.

| Where to keep an event without a payment | Verdict |
|---|---|
| Every row, for good | Rejected. It would undo expiry. |
| A record of `effects lost` | Rejected. An open one keeps a payment hold, and matching owns its states. |
| An intent that needs review | Chosen. The list, the console, the alert and the commands exist. Matching and the audit trace skip it. |

**Cost.** One small permanent row for each such event. Without a row, the operator still books the return, since a key names no entity.

**Tests.** `TestReturnOfAPaymentThatIsNoLongerListedNeedsReviewOnce`, `TestReturnAfterAResolutionReachesTheModuleThroughAReview`, `TestSettlementOfADeclinedPaymentNeedsReview`,
`TestEventThatNoModuleCanTakeIsEscalated`, `TestEscalatedEventIsAcknowledgedOnceArchivedAndReportedIfLost`.
