# A missing segment hides the decisions of discarded history

**Found by** a model tester, by reading the listing on which [the command gate](../command-gate.md) rests.

**How it showed.** The segments of a deployment with `Module.Required` were deleted, and later ones kept. The restore refused that gap, and advised `--until` or `--no-roll-forward`.
After either, `effects lost` was empty, the gate opened, and the barred version gave receipts. With the same segments damaged instead, the gate stayed closed.
The fifth release had a second record of such a deployment, but none of a pause or a resolution, which a gap hid in the same way.

**Cause.** `ListLostDecisions` read the segments that it listed, and did not require that they continue each other.

**Fix.** An epoch's discarded segments must reach from the fork, or the epoch's beginning, to the index that its lineage records. Otherwise the epoch has an `unreadable` decision, as for damage.
That includes a gap that an operator has accepted, since it hides the same.

**Tests.** Six of the seven cases of `TestMissingDiscardedSegmentIsAnUnreadableDecision` fail without the fix. On real processes, the barred version was refused after both options, until the acknowledgement.

**Not changed.** A discarded segment in cold storage keeps the gate closed until it is readable. It is not lost, so an acknowledgement would give up decisions that can still be listed.
