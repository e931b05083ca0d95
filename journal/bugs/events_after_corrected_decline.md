# Events of a declined payment ignored the operator's correction

**Found** by a model tester, as `return_after_corrected_decline_is_dropped` and `repeated_event_reopens_correction`. An operator had declined a tracked payment, an event stated `applied`,
and the review asked for a correction of the books. A repeat of that event asked for the correction again. A later return got 204 and reached nobody, also during the review.

**Cause.** Each event was compared with the module's status, which stays `declined`. Nothing recorded what the operator had been asked to book.

**Fix.** Such a payment uses the markers of unmatched events: one review for each key and status. With the marker of `applied`, a return needs review too, or changes the revision of the open one.
A payment that was resolved as applied has no marker. Its return reaches the module at most once anyway, and a marker would let a premature event hide the real one.

**Cost.** One small row for each such event, and one read for each repeated decline.

**Tests.** `TestEachEventOfADeclinedPaymentCorrectsTheBooksOnce`, `TestReturnDuringTheReviewOfADeclinedPaymentChangesItsRevision`.
