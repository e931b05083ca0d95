# operations/finalize_idle_partition

**Found by** an independent model tester. Payouts that waited for `finalize-upgrade` were still not sent 40 s after it, on a partition without further commands.

**Cause.** A partition's protocol version rises only with an entry, and an idle leader proposed none.

**Fix.** Housekeeping proposes an empty entry while the cluster's version is ahead of the partition's. It costs one entry for each partition and upgrade.

**Test.** `TestIdlePartitionLogsAFinalizedUpgradeOnce` in `internal/protocol/partition` failed before the fix. The script passes with 60 of 60 payments.
