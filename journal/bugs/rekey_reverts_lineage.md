# A rekey reverts a lineage, and readers select another history

**Found by** a model, from reading the code. It was confirmed in a unit test, not on running nodes.

**How it showed:** `archive rekey` read a lineage, the leader wrote a newer one, and `rekey` wrote the older content back. If the epoch archived nothing more, and
a cold start had lost archived entries, the current history was a truncated one that had served nothing, or omitted an epoch that had served.

**Cause:** The selection trusted the lineage's `last_index` and `first_unconfirmed_epoch`, which change within an epoch.

**Fix:** Where an unconfirmed epoch follows another, the selection takes both ends from the segments' names. If the later lineage is stale, its entries show whether it has served.
That also covers a late write, and a crash between a segment and its lineage. Conditional writes were rejected, because not every storage has them.

**Cost and limits:** Up to two more searches for a last segment for each unconfirmed epoch, and a read of its entries if its lineage is stale.

**The lowered `last_index`:** `rekey` now lists each epoch's segments after its writes, and advances the lineage until a listing shows nothing newer (`TestRekeyLeavesNoLineageBehindItsSegments`). An interrupted run must be repeated, as before.
Letting only the leader rewrite a current lineage was rejected, because an idle leader never does, and the old key could then not be retired.

**Test:** `TestLineageThatRekeyRevertsHidesNoTruncation` and `TestLineageThatRekeyRevertsHidesNoConfirmation` in `internal/process/ledger` fail without the fix.
