# A witness answered a read check from the entry after its snapshot

`witness_reads_past_restored_entry`. **Found by** a model tester, from reading the code. It was shown in a unit test only, and was in no release.

**How it showed.** A check waited at a replica that then installed a snapshot. The reply had the digest of the rows after the next entry, but stood for the snapshot's.
That is one false vote: against a correct replica, or for a faulty one whose row happens to equal the later value.

**Cause.** Since [witnesses read executed entries](../spare-followers.md), `Execute` serves the waiting checks. Within `Apply`, the committed rows already have the entry's writes at that point, while the committed position
does not. That matters only for a check of an earlier entry, and only `Restore` advanced the position without serving those.

**Fix.** `Restore` serves the waiting checks. There is no cost.

**Test.** `TestWaitingCheckIsAnsweredFromARestoredStateBeforeTheNextEntry` fails without the fix.
