# A decline after a hold ignored a reason that matching had added

`decline_from_stale_list`. **Found by** a model, from reading the code, and reproduced in a test of one partition.

**How it showed.** An intent was listed during a hold with its old detail, and declined after it. Lost history had resolved it as `applied`, so a reissue would pay twice.

**Cause.** A decline does not state which detail it rests on.

**First fix.** A leader refused the first decline with the new reason, and accepted the second. That depended on its memory, and a second operator or a script that retried got through.

**Fix.** A resolution names the [revision](../payment-policy.md#revisions) that its operator has read, and the state machine checks it.

**Test.** `TestResolutionIsRefusedUnlessItsOperatorHasReadEveryReason` in `internal/core`.
