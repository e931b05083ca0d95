# A restore that never served made later ones drop archived commands

`backup/aborted_restore_discards_history`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** One node of a stale restore ran for 5 s. The next restore stopped at its cut, and lost 100 of 100 archived
deposits.

**Cause.** The marker, which one node writes first, bound the cut.

**Fix.** A second record, which precedes the cluster's first answer, binds the cut (aborted_restore_hides_earlier_cut.md).

**Cost.** A restored node needs the archive at the end of its wait too. A stale restore that is started in full still
discards what followed its cut.

**Test.** `TestSecondRestoreKeepsTheCutOfAnUnarchivedFirst` asserted the wrong rule. It now covers both cases, and fails
without the fix. The script passes.
