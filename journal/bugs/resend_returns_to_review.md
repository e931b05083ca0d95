# A resent intent returned to review without a call

`effects/resend_returns_to_review`. **Found by** a model tester, on real processes.

**How it showed.** A gateway had no `lookup_url`, and a reconciliation had been open for three quarters of `key_retention`. Each `resend` succeeded, and its intent needed review again at once.

**Cause.** The executor dated a key's first possible send back to the start of the outbox's reconciliation, also for an intent that an operator had checked and resent since. It compared key scopes from that time too.

**Fix.** From protocol 3, the reconciliation of a resent intent begins no earlier than its resend. That is safe because [a resend is refused during a hold](replaced_intent_is_paid.md), and so follows every call of lost history.

**Cost.** None.

**Test.** `TestResendIsSentUnderAReconciliationThatIsOlderThanTheKeyRetention` in `internal/protocol/partition` fails without the fix.
