# A deposed leader answered an event with 404

**Found** by a model tester. A leader resumed after SIGSTOP, and denied payments that its successor had made. The bank did not repeat their returns.

**Cause.** The denial came from the replica's own state.

**Fix.** A leader denies a key only once a majority has confirmed it, and otherwise redirects the event. During a payment hold it answers `unavailable`, because matching may still find a lost payment with that key.

**Cost.** Each partition without the payment makes a ReadIndex round, which concurrent events share. The acknowledgement does not wait for those.

**Tests.** `TestDeposedLeaderDoesNotDenyAPayment`, `TestNoPaymentIsDeniedDuringAHold`.
