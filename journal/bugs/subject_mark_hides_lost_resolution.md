# Another gateway's lost payment hid a lost resolution

`backup/subject_mark_hides_lost_resolution`. **Found by** a model tester, on real processes.

**How it showed.** A transfer was paid by cheque and resolved as `applied` in lost history, whose effect then moved to another gateway and paid there.
The resubmitted intent was listed only as possibly replaced. The operator declined it, and the next run paid 10,000 cents again.

**Cause.** A key kept only the greatest kind of its marks. Conversely, the mark of a resolved key hid that of its subject, so `resend` was accepted.

**Fix.** A mark keeps a resolution or a statement's payment beside that kind, and the review gives both reasons. Only a paid key is exempt from the mark of its subject. It has no cost.

**Test.** `TestSameSubjectMarkHidesNoReasonOfTheKey` and `TestResolvedKeyDoesNotHideAPaymentOfItsSubject` in `internal/core` fail without the fix.
