# A damaged lineage keeps the command gate closed

**Open.** Suspected by the author of [the gate](../command-gate.md), and shown by a model tester.

**How it showed.** One node had two cold starts, and the first epoch's lineage was then damaged in the only location. The disk returned to an old copy, and the operator accepted the loss.
Commands stayed `unavailable`, and `effects acknowledge --decisions` found nothing to close. Without the damage they resumed.

**Cause.** `FindDiscardingEpoch` and `ListLostDecisions` fail if any lineage of the partition does. Before the gate, that stopped only payments. A restore refuses such an archive too, and names `--new-archive`.

**A likely fix.** Both take a damaged lineage of an earlier epoch for discarded history, and the listing gives it an `unreadable` decision. The kept lineage has that epoch's bounds if it is an ancestor, so
an ordinary cold start need not become a manual hold.
