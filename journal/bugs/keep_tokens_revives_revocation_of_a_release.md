# `--keep-tokens` revived a token that an earlier release had revoked

**Found by:** A model tester.

**Symptom.** A cluster of the fourth release was backed up, revoked an admin token, and was lost. This build restored it with `--keep-tokens`, without a warning, and the token got 200.

**Cause.** Earlier releases write no access records, and the restore took their absence for proof that nothing was withdrawn.

**Fix.** The flag is refused if the restored history ends below protocol 5. A record that says "this build has run" would not do, since an upgrade can be rolled back until it is finalized.
Once it is, the control group's leader has recorded the earlier revocations too, so a backup from before the upgrade keeps its tokens if it is rolled forward past that.

**Cost.** After the restore of a cluster that has not finalized its upgrade, the operator must issue new tokens, and add any `oidc` section to the configs.

**Test.** `TestRestoreOfAReleaseKeepsNoTokens`.
