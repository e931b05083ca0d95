# A restored partition can read the reference version before a kept receipt (open)

**How it shows:** A change of a reference table had its receipt 0.5 s before all nodes were killed. The restore kept that receipt. Seven commands in the restored cluster's first moments read the previous version.
An independent record of a restore in three regions found it.

**Cause:** The receipt names the entry that ran the change, but is issued only once every partition has activated it. The cut can keep that entry and lose the activations. A partition serves as soon as
its channels are compared, and the owner's messages arrive only then.

**A possible fix, not built:** The owner's comparison batch says that a publication is unfinished, and a partition serves no reader of those tables until it has activated it.

**Test:** `TestKnownBugRestoreServesTheReferenceVersionBeforeAKeptReceipt` in `internal/core` is the expected failure.
