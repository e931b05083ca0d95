# A restore with --new-archive took over an older release's archive

`backup/restore_onto_foreign_released_archive`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** The owner's replay and restore failed afterwards.

**Cause.** That archive's identity names no cluster, and a backup of a restored cluster has founders that its lineages
need not name.

**Fix.** Every restore requires that the location's history begins with the backup's first epoch.

**Cost.** None.

**Test.** `TestNewArchiveRefusesAnotherClustersWithoutAnIdentity` fails without the fix. The script passes.
