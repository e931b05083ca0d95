# modules/discard_drops_later_send

**Found by** an independent model tester. `sends discard` dropped an overdue timer that had waited for a lock, and that was first blocked after the discard.

**Cause.** A blocked send was compared with the discard by its due time.

**Fix.** From protocol 3 only the time of the first failure counts, as it did for failed sends. It has no cost.

**Test.** `TestDiscardKeepsAnOverdueSendThatIsBlockedOnlyAfterwards` in `internal/core` failed before the fix. The script passes.
