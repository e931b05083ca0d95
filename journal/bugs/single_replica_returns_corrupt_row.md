# storage/single_replica_returns_corrupt_row

**Found by** an independent model tester. With one replica, a command that read a row with a wrong checksum was acknowledged, and later queries returned corrupt rows.

**Cause.** A corrupt read inside an entry only changes the output digest, and a sole voter confirms its own digest.

**Fix.** A sole voter treats it as it treats a corrupt read outside an entry: it releases nothing, and since it cannot be rebuilt, its node stops with an error.

**Cost.** If the value is corrupt on disk, the node stops at each start, also when only the scrub has read it, and a backup must be restored. A sole replica that had read a corrupt value before the upgrade stops too.

**Test.** `TestSoleReplicaReleasesNothingThatItComputedFromACorruptRow` in `internal/protocol/partition` failed before the fix. The script passes: neither request is answered.
