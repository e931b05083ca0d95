# A write after the upgrade did not protect a checked dependent of the fourth release

`upgrade_deletes_written_dependent`. **Found by** a model tester, on real processes, in the fix of [`other_owner_inherits_dependent_mark`](other_owner_inherits_dependent_mark.md).

**How it showed.** The fourth release had expired 64 claims, and kept their open appeals. Just after `finalize-upgrade`, eight new claims overwrote appeals under reused IDs. The next pass deleted six of those, whose claims were an hour above the floor.
Eight that were written after that pass stayed.

**Cause.** A write removed only a mark. A record of protocol 4 becomes a mark when a pass reaches it, which can take an eighth of the retention, and then stood for the new row.

**Fix.** Under protocol 5, a write removes that record too, until a pass has ended and left none.

**Cost.** One more look-up for each written row, from a module's first floor under protocol 5 to the end of a pass.

**It stayed open** for a write under protocol 4. Its entries must replay as they ran, and they leave the same record whether or not the row was written. Dropping every record would keep each undated claim of the first release for good.
The fourth release forbids that write, and deletes the row too.

**Closed** in protocol 6, under which such a record [deletes nothing](../expiry-transactions.md#what-earlier-releases-have-left). No leader proposes a step below it.

**Tests.** `TestWriteAfterTheUpgradeKeepsACheckedDependentOfProtocol4` and `TestRecordOfProtocol4DeletesNoRow` in `internal/core`.
