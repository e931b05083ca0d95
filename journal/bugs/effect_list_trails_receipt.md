# The list of pending intents lacked one whose command had its receipt

**Found by** a model, from a caveat in the manual.

**How it showed.** Right after the receipt of a cross-partition command, `effects list --pending` did not have its intent.

**Cause.** The receipt is the decider's. Another partition adds the intent only when it logs the outcome.

**Fix.** A list of pending intents first waits for the outcomes of the attempts that its partition had when the request arrived, as the feed does. If one is missing after 1.2 s, or its attempt is over 5 s old, the page is answered with `awaits_outcome`, and the CLI prints every page before it exits with 1.

The first fix refused the request instead. On seven processes, with three killed under cross-partition load, a healthy partition then listed none of its 2,500 intents: the CLI retried for 31 s, and its last error was a timeout that did not name the cause.

**Cost.** A page can wait 1.2 s. The list of reviews and the counts of `status` do not wait, since an operator needs them most then.

**Test.** `TestListOfPendingIntentsHasThoseOfEveryEarlierReceipt` in `internal/protocol/partition` fails without the fix, and with the refusal. `TestPendingListHasEveryPageWhileAnOutcomeIsAwaited` in `cmd/quorate` covers the server, the client and the paging.
