# A send that got 429 was repeated under a new credential

`effects/rate_limit_after_payment_pays_twice`. Found by: an independent model tester.

**How it showed.** An adapter repeated an applied request after a lost reply, and passed on the 429 of the repeat. The token was replaced during the backoff, and the key was paid again.

**Cause.** Statuses 429 and 401 to 421 counted as proof that nothing was applied.

**Fix.** Every transmitted send binds its intent to its key scope. The flag is separate from `mayBeApplied`, which would add a look-up to each 429. Status 401 is exempt by contract, so that an expired credential stays replaceable.

**Cost.** Replacing a credential that the gateway refused with 403 moves the intents that were sent with it to review.

**Test.** `TestRefusedSendIsRepeatedUnderANewCredentialOnlyAfterStatus401` fails without the fix. The script now has 1 payment and 1 review.
