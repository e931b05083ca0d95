# The console confirmed and reported actions wrongly

**Found by:** An independent model tester (`K18`).

**How it showed:** In Chromium, a double click settled a payout; a failure after Close was never shown; a retried pause reported success while
partitions were active; an empty later page called the review queue empty; and a payout in review was shown as resolved.

**Cause:** Confirm could open under the pointer. The error went into a removed dialog. The retry kept its ID, so partitions that had since been
resumed ignored it. The two texts claimed more than the page knew.

**Fix:** Confirm is disabled for one second. A failure opens the dialog again. Pause and Resume take a new ID at each retry. The texts state what is
known. The missing intents of the first item are `effects/trace_omits_resent_intent`. Of K33, the console now also warns of a silent node after 3 s,
counts a note in bytes, keeps its token after a failed request, closes a dialog on navigation and reports an invalid address.

**Test:** Four tests in `internal/process/console/browsertest/console.test.js`, from "a double click confirms nothing" on. No test covers the state `unknown`
or the closing on navigation.
