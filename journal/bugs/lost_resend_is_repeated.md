# A resend that an old archive lacks is repeated

`lost_resend_is_repeated`. **Found by** a model, from reading the code, and reproduced in a test of one partition.

**How it showed.** An intent needed review, an operator resent it, and the gateway paid. With an old copy of the archive it needed review again, for its old reason alone,
although the hold had just found its key in the listing. The same decision would pay again once the key has expired.

**Cause.** A fetched listing marked no unfinished intent, because a look-up would settle it. An intent in review is not looked up.

**Fix.** Every listed intent that an operator will decide is marked as paid.

**Test.** `TestReviewShowsThePaymentOfAResendThatAnOldArchiveLacks` in `internal/protocol/partition` fails without the fix.
