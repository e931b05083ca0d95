# No backup succeeded while a zone was unreachable

`backup/backup_during_zone_outage`. **Found by:** An independent model tester, on fc25118.

**Symptom.** With 12 of 36 nodes silent, 3 of 3 attempts failed with `has no lease`.

**Cause.** Each silent node cost 10 s, and leases were renewed only after all snapshots were open.

**Fix.** The command probes all nodes at once, and tries the silent ones last. Leases are renewed in every phase.

**Cost.** A backup begins up to 2 s later while a node is silent.

**Test.** `TestBackupSendsNoStepToASilentNode` and `TestBackupRenewsItsLeasesWhileItOpensSnapshots` fail without the
fix. The script passes.
