# Matching declined an intent that repeated a lost payment's subject

`decline_of_same_subject`. **Found by** a model developer, from reading the code. It has not been tried on real processes.

**How it showed.** In a test of the state machine, a held intent had the `SubjectFields` of a lost payment under another key. The step that `--held decline` causes declined it without a review.
Its entity need not be the one that has booked the lost payment, so its reissue would pay for the same thing again.

**Cause.** Matching selected the held intents by key and time alone. Only the executor read the marks of subjects.

**Fix.** The step skips an intent with such a mark, and one that lost history may have resolved without a record. The executor then looks it up, and it needs review.

**Cost.** An operator resolves those intents.

**Test.** `TestHeldIntentWithTheSubjectOfALostPaymentIsNotDeclined` in `internal/core` fails without the fix.
