# A write that outlasts a key rotation replaces an object

`backup/delayed_write_after_rekey`. **Found by:** An independent model tester, on 14e2085.

**Symptom.** A timed-out S3 write completed after the old key's deletion, and its segment became unreadable.

**Cause.** A timed-out write is abandoned, not fenced, and the last write wins.

**Fix.** A successful `rekey` stores each older key under the newest, so deleting a key loses no object. Readers still refuse an object
under such a key, because it may have leaked, and their error names `rekey --use-retired-keys`, which rewrites it.

Conditional writes were rejected: they would not stop a late segment with another range, and not every S3 server has them.
Reading with retired keys by default was rejected, since no key could then be revoked.

**Cost.** The object is unreadable until an operator runs that command. Whoever has the newest key and the archive also has the retired keys.

**Test.** `TestRekeyRecoversASegmentThatArrivesAfterItsKeyIsDeleted` (e2e/archive_faults_test.go) fails without the fix.
`TestWriteThatOutlastsAKeyRotationLosesNothing` delays a write across two rotations.
