# A node that may not list writes backups under a retired key

**Found by:** The model that fixed [the other writers](backup_under_retired_key.md); a model tester repeated it on real processes.

**Symptom.** After a rekey, a node with the old key file and only `s3:PutObject` completed a backup that the current file cannot read. `backup verify` names the remedy, and `archive rekey --use-retired-keys` recovers the backup.

**Cause.** Only the location records that a key is retired, and such a node can read nothing from it.

**Open.** Refusing to write without a listing would end all backups of write-only nodes. A rekey could ask each node for its first key instead, but it needs no running cluster and no token today.

**Test.** `TestNodeThatMayNotListWritesNoBackupUnderARetiredKey` (e2e), an expected failure.
