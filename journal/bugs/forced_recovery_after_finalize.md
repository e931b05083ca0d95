# operations/forced_recovery_after_finalize

**Found by** an independent model tester. After a forced recovery from a disk without an entry since `finalize-upgrade`, no payment was held, and a transfer was paid twice.

**Cause.** An epoch that begins on a state of protocol 1 is stored and audited as not forced. That must stay so for replays and for replicas of earlier builds.

**Fix.** At first the partition noted such an epoch under a ledger key. Now [every cold start holds payments](old_disks_pay_twice.md), forced or not. The fix needs no protocol version. Logging the upgrade on idle
partitions (`finalize_idle_partition.md`) only narrows the window, since a replica can miss that entry.

**Cost.** A forced recovery under protocol 1 now holds payments once the upgrade is finalized, unless its reconciliation has been ended.

**Test.** `TestForcedRecoveryOfAFirstProtocolStateIsAKnownLoss` in `internal/core` failed before the first fix. `TestColdStartOfAFirstProtocolStateIsAPossibleLossAfterTheUpgrade` has replaced it. The script passes, but no longer shows this fix alone, because its idle partition now logs the upgrade in time.
