# operations/forced_recovery_after_finalize

**Found by** an independent model tester. After a forced recovery from a disk without an entry since `finalize-upgrade`, no payment was held, and a transfer was paid twice.

**Cause.** An epoch that begins on a state of protocol 1 is stored and audited as not forced. That must stay so for replays and for replicas of earlier builds.

**Fix.** The partition notes such an epoch under a ledger key, which no digest covers and no entry reads, and the leader derives its hold from that too. The fix needs no protocol version. Logging the upgrade on idle
partitions (`finalize_idle_partition.md`) only narrows the window, since a replica can miss that entry.

**Cost.** A forced recovery under protocol 1 now holds payments once the upgrade is finalized, unless its reconciliation has been ended.

**Test.** `TestForcedRecoveryOfAFirstProtocolStateIsAKnownLoss` in `internal/core` failed before the fix. The script passes, but no longer shows this fix alone, because its idle partition now logs the upgrade in time.
