# A backup of old disks restores without archived, paid commands

`backup_of_old_disks`. **Found by** a model, from reading the code, and reproduced on real processes.

**How it showed.** All nodes started from old disks while the archive was unreadable, and a scheduled backup ran. The partitions halted once the archive was back, and the operator restored, as the halt advised.
The restore took the newest backup, dropped a paid transfer and reported no cause for a hold. After a truthful `effects release --original-archive`, the bank had paid 16,000 cents for claims of 8,000.

**Cause.** A backup with a later epoch than the archive's counted as ahead of it. The restored cluster's own comparison ignores its predecessor's epochs.

**Fix.** The restore runs the cold start's comparison for such a backup. It refuses the backup or, with `--no-roll-forward`, begins a manual hold.

**Test.** `TestRestoreRefusesABackupOfDisksOlderThanTheArchive` in `e2e` fails without the fix.
