# A decline after a hold ignored a reason that matching had added

`decline_from_stale_list`. **Found by** a model, from reading the code, and reproduced in a test of one partition.

**How it showed.** An intent was listed during a hold with its old detail, and declined after it. Lost history had resolved it as `applied`, so a reissue would pay twice.

**Cause.** A decline does not state which detail it rests on.

**Fix.** If the intent went to review before it got its present reason, a leader refuses the first decline, and each retry of that operation, with the reason.
A field for the expected detail was rejected: the command line lists the intent itself right before it resolves it, and earlier clients would omit the field.

**Cost.** Such a decline must be repeated once for each leader, even after a current list.

**Test.** `TestFirstDeclineIsRefusedIfMatchingHasAddedAReason` in `internal/protocol/partition` fails without the fix.
