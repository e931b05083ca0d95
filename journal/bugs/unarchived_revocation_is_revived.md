# `--keep-tokens` revived a revocation that the archive lacked

**Found by:** The author of [the records of revocations](keep_tokens_revives_revoked.md).

**Symptom.** `token revoke` succeeded in an outage of the archive, the cluster was lost before that ended, and the token was valid after the restore. So was any revoked token after `--new-archive`.

**Cause.** The answer did not depend on the record, and a restore took missing records for none.

**Fix.** A revocation or rotation still takes effect at once, but succeeds only with its record. A revocation says so in a field instead of `outcome_unknown`, because the client must go on to tell each node and
to pause the token's jobs. `--keep-tokens` is refused if the archive is new or has a gap after the cut. The control group's leader compares the records every minute, so a replaced archive gets them again.
An issuer is withdrawn by an edit of the configs, which has no answer that could wait, so a restore keeps it only if the operator names it with `--keep-issuer`.

**Cost.** One listing a minute, and one more flag for a restore that keeps an issuer.

**Tests.** `TestWithdrawalOfATokenSucceedsOnlyOnceARestoreWouldKeepIt` and `TestRestoreKeepsOnlyAnIssuerThatItsOperatorNames` (e2e).
