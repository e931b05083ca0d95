# A stale key file wrote complete backups under a retired key

**Found by:** A model tester, from reading the code.

**Symptom.** After a rekey, a node with the old key file completed a backup that the current file cannot read. Beside an archive with another key file, the old key was not even stored for `--use-retired-keys`.

**Cause.** No writer of backups looked at the retired keys, and that rekey returned before it stored them.

**Fix.** Each write first lists the retired keys. A rekey beside an archive stores them under `backups/retired-keys/`: in the archive's own directory, they would make its other locations look rolled back.

**Cost.** Two listings for each part. They share a timeout of 2.5 s: without it, a slow listing outlasted the 10 s of the step that writes the manifest (`TestSlowListingDoesNotTimeOutTheWriteOfABackup`). A node that [may not list](unlisted_writer_uses_retired_key.md) needs another check.

**Test.** `TestNoBackupIsWrittenUnderARetiredKey` (e2e).
