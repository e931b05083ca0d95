# A resume sent the backlog under the old credential

`effects/resume_precedes_credential_reload`. Found by: an independent model tester.

**How it showed.** After pause, change and resume in quick succession, 300 of 300 paid payouts needed review.

**Cause.** Credential files were read once a second, and a resume takes effect at once.

**Fix.** The first call after a pause, and the first of a term, waits for a reading of the files that began after it.

**Cost.** One reading of the files for each.

**Test.** `TestResumeWaitsForTheCredentialThatWasReplacedDuringThePause` fails without the fix. The script now has 0 reviews.
