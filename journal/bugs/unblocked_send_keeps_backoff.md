# modules/unblocked_send_keeps_backoff

**Found by** an independent model tester. After its receiver's deployment, a blocked send whose home is another partition waited 16 s more.

**Cause.** The deployment made it due in its queue, but it was forwarded with the due time of its backoff. So was a failed send whose home the new version changes.

**Fix.** From protocol 3, a forwarded send is due no later than the log time. It has no cost.

**Test.** `TestDeploymentEndsTheBackoffOfABlockedSendToAnotherHome` in `internal/core` fails without the fix. The script passes.
