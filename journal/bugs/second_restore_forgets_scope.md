# A second restore forgot the key scope that the first had lost

`backup/second_restore_forgets_scope`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** The hold of the second restored cluster ended unaided, and 10 claims were paid again.

**Cause.** Scopes were listed only from the newest cut on, although the hold covered the first loss too.

**Fix.** They are listed from the earliest loss that is still under reconciliation.

**Cost.** A scope that only the first restore's discarded entries showed, as in an older release's archive, is still
forgotten.

**Test.** The second round of `TestRestoreNoticesALostChangeOfTheGatewayURL` fails without the fix. The script passes.
