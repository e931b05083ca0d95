# Matching booked a payment that an operator had booked

**Found** by a model tester, by reading; reproduced in a test of a partition. An operator had declined a payment, an event stated `applied`, and the review asked for a correction of the books.
After a loss of history, matching listed the same payment as lost, for the module's handler.

**Cause.** The marker of a decline is permanent, and matching takes each listed key with one for a payment of lost history.

**Fix.** The scan of declined keys omits those whose settlement has had a review at that gateway. Deleting the marker at `resolve applied` would miss an open review, and any other resolution.
A review can still open after the scan, so the entry that would run the handler checks the same markers. It then leaves the record open, for the operator to book once and acknowledge.
An event after that entry reaches the module. A step that claims each key during the scan was rejected: if the listing were then replaced, the settlement's events would be dropped.

**Cost.** One read for each declined key in a scan, and two for each delivery.
**Tests.** `TestDeclinedPaymentThatAnOperatorBooksIsNotLost` and `TestLostPaymentHandlerDoesNotBookWhatAReviewHasGivenToAnOperator`.
