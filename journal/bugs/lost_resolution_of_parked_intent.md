# An intent that needed review at the cut was resent despite its lost resolution

`backup/lost_resolution_of_parked_intent`. **Found by** a model tester, on real processes.

**How it showed.** A payout needed review in the backup, and was then paid by other means and resolved as `applied`. After the restore it was listed with its old detail only.
The bank lacked its key, so the operator resent it: 10,000 cents were paid again.

**Cause.** The marks of [K2](K2.md) were read only for pending intents, and any `resend` overrode them.

**Fix.** A list of intents puts the mark's reason before the detail. A `resend` overrides a mark only if the intent went to review for that mark, since the operator's list may be older.
Otherwise the intent keeps the reason, is looked up, and returns to review. A later `resend` must stay possible, because a record may stand for a resolution that never committed.

**Cost.** Such an intent needs two `resend`s to be sent.

**Test.** `TestIntentThatAlreadyNeededReviewIsReviewedForItsLostResolution` in `internal/protocol/partition` fails without either part of the fix.
