# Without lookup_url, a long outage moved the whole backlog to review

`long_outage_reviews_backlog`. Found by: a model tester, by reading.

**Symptom.** After an outage of over three quarters of `key_retention`, every older intent needed review, although most had never been sent.

**Cause.** The age of a key counted from its intent's creation.

**Fix.** It counts from the first send that may have reached the gateway. Until then the key was certainly unused at the start of the leader's send lease,
unless an earlier leader had reserved the intent, or it is under reconciliation. While the gateway is unreachable, trials repeat intents instead of reserving further ones.

**Cost.** None. An intent that got a 5xx or no answer, or that an earlier leader had reserved, still needs review at that age, because it may have been applied.

**Test.** `TestLongOutageWithoutLookupSendsWhatNeverReachedTheGateway` fails without the fix.
