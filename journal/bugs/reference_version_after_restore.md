# A restored partition read the reference version before a kept receipt

**How it showed:** A change of a reference table had its receipt 0.5 s before all nodes were killed. The restore kept that receipt. Seven commands in the restored cluster's first moments read the previous version.
An independent record of a restore in three regions found it.

**Cause:** From protocol 4 the receipt names the entry that ran the change, but is issued only once every partition has activated it. The cut can keep that entry and lose every later step, also the owner's own activation.
A partition served as soon as its channels were compared, and the publication resumed only then. A cold start on old disks has the same cut.

**Fix:** Each batch of the owner names the newest decided version. After a cold start, a partition records the one in the batches that compare their channel, and serves no request and no send until it has activated it.
The owner takes its own at the start of its epoch. A later epoch of the owner replaces the value, since the owner may have lost the decision.

| Option | Result |
|---|---|
| Wait for the decided version (`core/reference/awaited_version.go`) | Chosen. Without a publication in progress nothing waits. |
| Delay only the readers of reference tables | A run would have to be abandoned at its first read. The comparison already needs every partition, so little service would be gained. |
| Activate with the comparison | A partition may not even have staged the rows. |
| Name the committing entry in the receipt | A restore would keep the change and lose its receipt, which [decider receipts](retry_returns_second_receipt.md) removed. |

A transaction that the cut keeps needs no wait. If it was sent after the receipt, its home had activated the version in an earlier entry.

**Tests:** `TestRestoreServesNoReferenceVersionBeforeAKeptReceipt` in `internal/core` cuts a publication after each message. The simulator requires that nothing reads a version below that of a receipt that a rollback has kept.
Without the wait, one of 17 restore seeds failed that check. `TestColdStartOnOldDisksServesNoReferenceVersionBeforeAKeptReceipt` in `internal/protocol/partition` covers the leader and its queries.
