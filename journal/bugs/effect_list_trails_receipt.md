# The list of pending intents lacked one whose command had its receipt

**Found by** a model, from a caveat in the manual.

**How it showed.** Right after the receipt of a cross-partition command, `effects list --pending` did not have its intent.

**Cause.** The receipt is the decider's. Another partition adds the intent only when it logs the outcome.

**Fix.** A list of pending intents first waits for the outcomes of the attempts that its partition had when the request arrived, as the feed does. If one is missing after 1.2 s, the request is refused with that reason.

**Cost.** Such a list fails while a lock is stranded. The list of reviews and the counts of `status` do not wait, since an operator needs them most then.

**Test.** `TestListOfPendingIntentsHasThoseOfEveryEarlierReceipt` in `internal/protocol/partition` fails without the fix.
