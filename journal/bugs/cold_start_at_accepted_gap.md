# Old disks and an accepted gap begin no manual hold

`cold_start_at_accepted_gap`. **Found by** a model, from reading the code, and reproduced on real processes.

**How it showed.** All nodes started from old disks after the archive was lost. `archive accept-gap` let the comparison pass, and the hold had no cause. An attestation, or a listing without a lost payment,
would have ended it, and sent intents that an operator had settled in the lost history.

**Cause.** Only archived segments counted as evidence of a loss.

**Fix.** An epoch that begins at an accepted gap has the cause `accepted_loss`, as a restore onto a new archive has `new_archive`.

**Test.** `TestColdStartAcrossAnAcceptedGapHasAManualHold` in `e2e` fails without the fix.
