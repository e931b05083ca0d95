# `--keep-tokens` revives a revocation that the archive lacks (open)

**Found by:** The author of [the records of revocations](keep_tokens_revives_revoked.md).

**Symptom.** A token is revoked in an outage of the archive, the cluster is lost before that ends, and the token is valid after the restore.

**Cause.** A revocation must take effect without the archive. A fix could let `token revoke` fail until the record is stored.

**Test.** `TestKeptTokensOmitOneRevokedInAnArchiveOutage` (e2e) is an expected failure.
