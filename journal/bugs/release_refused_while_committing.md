# `effects release` failed although it had ended the hold

**Found by** a model developer, when `TestLostPaymentWaitsForTheRepeatOfALostDeployment` failed once on a busy machine.

**How it showed.** The command repeats its request while it waits. One repeat was refused with "the hold is not manual", 2 ms before the hold ended.

**Cause.** A status took the hold from the last released entry, and its causes from the machine, which had already executed the release.

**Fix.** The hold keeps its logged causes until that entry is released.

**Test.** `TestHoldStaysManualUntilItsReleaseHasCommitted` in `internal/protocol/partition`.
