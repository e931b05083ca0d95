# The entry that unlocked an entity took all its waiting callbacks

**Found by** a model tester, on real processes: a transaction was stranded while 2 million payouts drained. Every replica ran out of memory, again at each start.

**Cause.** `runPendingCallbacks` read all waiting intents in one entry. Beyond the budget it still rewrote each, with a send and a leaf, and charged none of that.

**Fix.** From protocol 5, each costs its size and 4 KiB. Once the budget is spent, the rest stay where they are, and one reference in the send queue continues them.
A reference that meets a lock is dropped, since the next unlock continues too. Below protocol 5 the results are unchanged, but an intent that stays as it is
is not written again, and [the entry's rows can leave the heap](../oversized-entries.md).

**Test.** `TestUnlockLeavesCallbacksBeyondItsBudgetToLaterEntries` in `internal/core`. In `TestUnlockOfProtocol4StillTakesEveryCallback`, the output digest and
all stored pairs were compared once with those of `3cee434d`, and were equal.
