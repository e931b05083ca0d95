# A response that was no listing authorized deletions

`outside/prune_deletes_listed_backups`, `losses/delete_trusts_empty_listing`. **Found by:** A model tester.

**Symptom.** After one response with status 200 and an empty or HTML body, `prune` deleted every day-old backup, and
`delete` a parent.

**Cause.** The AWS SDK returns an empty page for it, and both commands acted on the absence of a name. One corrupt read
of a child had the same effect on `delete`.

**Fix.** A page must be a whole `ListBucketResult`. Both commands also read the manifest that a listing lacks, and read
a damaged one again. `prune` reads the parts of the backup that replaces others.

**Cost.** Each page is parsed twice, and one full backup is read for each chain that expires.

**Test.** `TestResponseThatIsNoWholeListingIsAnError`, `TestOneWrongResponseDeletesNoBackup` and
`TestPruneReadsTheBackupThatReplacesOthers`.
