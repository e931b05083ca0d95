# A resolution ignored the events of its payment

**Found** by model testers, as `resend_ignores_accepted_event`, `resolution_discards_announced_return` and `second_review_keeps_revision`. With a revision from before an acknowledged
event, `resend` paid again, `declined` booked a paid transfer as owed, and `applied` dropped a return. A second review could have the revision of the first.

**Cause.** Neither the revision nor the list had the announced status, or the number of earlier resolutions.

**Fix.** The revision ends with the status that the gateway has stated, and the list shows it. A resolution must name that suffix or agree with the status. `resend` is refused after any event.
Protocol 5 also counts the resolutions in the revision. Below it, the leader makes the first check and removes the suffix, which a hash of the status would not have allowed.
Refusing every contradicting resolution was rejected, because an event can be about another body, or false, and that review could then never end.

**Cost.** A contradicting resolution, and any in a second review, needs `--revision`.

**Tests.** `TestResolutionThatContradictsAnUnseenEventIsRefused`, `TestEachReviewOfAPaymentHasItsOwnRevision`, `TestLeaderChecksEventsBelowProtocolFive`.
