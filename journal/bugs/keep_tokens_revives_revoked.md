# `restore --keep-tokens` revived revoked tokens

**Found by:** A model that read the project's own pages.

**Symptom.** A token or an issuer that was withdrawn after the backup was valid again.

**Cause.** The control group's log is not archived.

**Fix.** The serving node records each revocation and expiry in the archive before it answers, and the control group's
leader adds any that are missing, and the issuer. A restore applies them. A revocation still succeeds while the archive
is unreachable, and is lost if the cluster is lost before it returns.

**Cost.** One empty object for each token that is revoked or expires. Such a request waits up to 2 s for the archive.

**Test.** `TestKeptTokensOmitThoseWithdrawnAfterTheBackup` (e2e) and `TestOnlyTheLastRecordedIssuerIsCurrent`.
