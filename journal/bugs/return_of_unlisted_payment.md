# The return of a payment that is no longer followed reaches no module (open)

**Found** as what [the review](../later-payments-review.md) leaves of the returns that only got a warning.

**Cause.** A payment's row, with its entity and payload, is deleted 7 days after `final`, and a key names neither. An operator's `applied` ends the look-ups, because it
may mean a payment by other means. A lost payment that an operator has booked has no entity. The event gets 404 or 410, and the node logs a warning.

**Not tried.** Keeping every row for good would undo expiry. Storing the event on partition 0, looking up its body and finding its module as matching does needs a
handler that names the entity, which an effect may lack.

**Test.** `TestKnownBugReturnOfAPaymentThatIsNoLongerListed` in `internal/core` is the expected failure.
