# The review of a resolved key ignored that its body had changed

`backup/resolved_key_with_other_body`. **Found by** a model tester, on real processes.

**How it showed.** A transfer was paid by cheque and resolved as `applied` in lost history. Its key was emitted again for other claims, and listed with "repeat that decision".
`applied` then booked a claim that nobody had paid, and `resend` paid another twice, even after `acknowledge --held decline`.

**Cause.** A mark had no trace of the paid body. Matching also skipped each resolved key among the held intents, instead of leaving it to a review without `resend`.

**Fix.** The mark of an `applied` resolution, or of a statement's payment, has a digest of its body. An intent with another body gets its own review reason, and its `resend` is refused.
So is that of a resolved intent that would otherwise have been declined with the held ones.

**Cost.** 34 bytes in each such mark.

**Test.** `TestReviewShowsThatTheKeyWasPaidWithAnotherBody` and `TestDeclineOfHeldIntentsKeepsTheReasonOfAKey` in `internal/protocol/partition` fail without the fix.
