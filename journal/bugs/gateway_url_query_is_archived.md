# A secret in a gateway URL's path or query was logged

`gateway_url_query_is_archived`. **Found by** a model reviewer, from reading the manual.

**How it showed.** The log, and so the archive, held it for good.

**Cause.** Only the [user information](url_credential_in_log.md) was omitted.

**Fix.** From protocol 5 the log has 32 bits of their hash. A restore takes them from any URL of the backup that matches.

**Cost.** If a path was introduced after the backup, the restored node does not start until an operator supplies it. Encrypting it instead would keep the secret in the archive for good.

**Test.** `TestLoggedURLsGetTheirPathAndQueryFromTheBackup` and `TestCredentialInAGatewayURLIsNotLogged`. `TestRestoreTakesTheCredentialOfAURLFromTheBackup` changes a path after its backup, and now expects the placeholder.
