# A candidate replay reported every send and timer as changed

`backup/candidate_reports_unchanged_timers`. **Found by:** An independent model tester, on fc25118.

**Symptom.** 20 of 20 unchanged commands were reported, for any candidate.

**Cause.** Sends, rejection notices and the rows of timers carry the accepting version's code hash.

**Fix.** The comparison ignores the bytes at which the candidate's outcome has its own hash.

**Cost.** None.

**Test.** `TestCandidateHashInSendsAndTimersIsNoChange` fails without the fix. The script passes.
