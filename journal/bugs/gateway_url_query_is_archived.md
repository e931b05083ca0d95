# A secret in a gateway URL's path or query was logged

`gateway_url_query_is_archived`. **Found by** a model reviewer, from reading the manual.

**How it showed.** The log, and so the archive, held it for good.

**Cause.** Only the [user information](url_credential_in_log.md) was omitted.

**Fix.** From protocol 5 the log has 32 bits of their hash, and a copy under the archive key, which a rotation makes unreadable. A restore takes that copy, or any URL of the backup with the same hash.

The hash alone was built first. A restore then lost every query that was changed after its backup, which `TestAcknowledgedDecisionsAndGatewayChangesSurviveARestore` forbids.

**Cost.** If the key has been retired and the backup lacks the path, the restored node does not start until an operator supplies it.

**Test.** `TestCredentialInAGatewayURLIsNotLogged` in `e2e`, and `TestSealedPathAndQueryNeedTheArchiveKey` and `TestLoggedURLsGetTheirPathAndQueryFromTheBackup` in `internal/library/config`.
