# A node that may not list wrote backups under a retired key

**Found by:** The model that fixed [the other writers](backup_under_retired_key.md); a model tester repeated it on real processes.

**Symptom.** After a rekey, a node with the old key file and only `s3:PutObject` completed a backup that the current file cannot read. `backup verify` names the remedy, and `archive rekey --use-retired-keys` recovers the backup.

**Cause.** Only the location records that a key is retired, and such a node can read nothing from it.

**Fix.** The evidence flows the other way. Each node reports its key IDs, a backup without a listing records those that encrypt, and a rekey retires no key while the nodes' last backup names an older one.
Once all answering nodes agree, their chain keeps the replaced keys, and a node that encrypts with one of those and lacks the current key stores nothing. That covers a node that was down, and an old file that is put back.

**Rejected.** Refusing to write without a listing would end all backups of write-only nodes. Asking each node from the rekey needs a running cluster and a token. Barring every file that lacks the chain's key would stop all backups of old disks.

**Cost.** One more backup in each rotation, and the flag `--cluster-is-gone`. After a rotation, a node that misses a backup's first step takes no part in that backup.
There is no evidence before this release's first backup, if only some nodes may not list, or if all disks and key files return to an earlier time together.

**Tests.** `TestNodeThatMayNotListWritesNoBackupUnderARetiredKey` (e2e), and `TestWriteOnlyNodeThatMissedARotationStoresNothing` in `internal/protocol/node`.
