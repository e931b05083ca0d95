# A loss of history undid `effects pause`

`lost_pause`. **Found by** a model developer, from reading the code, and then shown on real processes.

**How it showed.** An operator paused effects after a backup. The restored cluster ended its hold unaided, and paid. A pause can be what stops a faulty module's payouts, and a restore to before that module's deployment is the next step.

**Cause.** Only the log had the pause.

**Fix.** From protocol 3 an outbox has the time of its last pause or resume, and each leader writes that change to `ledger/pauses/`. Before a release, matching reads each partition's last record.
The release pauses the outbox if that is a pause later than the outbox's own last change, so no call comes between the two.

Recording before the commit, as for a [resolution](K2.md), was rejected: [a pause must work in an archive outage](pause_refused_in_archive_outage.md).
Searching the discarded entries was rejected too, since they are archived up to 2 s late.

**Cost.** One object for each partition and change, which each later leader writes again, and one listing for each hold. If the resume's record is lost and the pause's is not, the operator resumes again.
A pause whose record the archive has lost [is undone](unrecorded_pause.md).

**Test.** `TestLostPauseIsInForceAfterTheHold` and `TestPauseIsRecordedOnceTheArchiveReturns` in `internal/protocol/partition` and, on real processes, `TestRestoreKeepsAPauseOfTheLostHistory` fail without the fix.
`TestResumeEndsALostPause` covers the release without one.
