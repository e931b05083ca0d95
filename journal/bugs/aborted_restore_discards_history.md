# A restore that never served made later ones drop archived commands

`backup/aborted_restore_discards_history`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** One node of a stale restore ran for 5 s. The next restore stopped at its cut, and lost 100 of 100 archived
deposits.

**Cause.** The marker, which one node writes first, bound the cut.

**Fix.** Each restored node writes a second record after its wait, before it starts replicas. The cut binds only if most
replicas of every partition have one, without which nothing can have served.

**Cost.** A restored node needs the archive at the end of its wait too. A stale restore that is started in full still
discards what followed its cut.

**Test.** `TestSecondRestoreKeepsTheCutOfAnUnarchivedFirst` asserted the wrong rule. It now covers both cases, and fails
without the fix. The script passes.
