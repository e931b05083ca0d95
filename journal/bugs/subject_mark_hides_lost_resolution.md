# Another gateway's lost payment hid a lost resolution

`backup/subject_mark_hides_lost_resolution`. **Found by** a model tester, on real processes.

**How it showed.** A transfer was paid by cheque and resolved as `applied` in lost history, whose effect then moved to another gateway and paid there.
The resubmitted intent was listed only as possibly replaced. The operator declined it, and the next run paid 10,000 cents again.

**Cause.** A key kept only the greatest kind of its marks.

**Fix.** A mark keeps a resolution or a statement's payment beside that kind, and the review gives both reasons. It has no cost.

**Test.** `TestSameSubjectMarkHidesNoReasonOfTheKey` in `internal/core` fails without the fix.
