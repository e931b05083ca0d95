# A rekey refused an accepted gap that spans epochs

`rekey_refuses_accepted_gap`. **Found by** an independent model tester, with `backup/rekey_refuses_accepted_gap`.

**How it showed:** A cluster had a cold start, and later lost its archive. After `archive accept-gap` or `--new-archive`, every rekey exited with 1, so no key could be retired.

**Cause:** The check required each earlier epoch to reach its end, or a gap that ends exactly there. The accepted gap ended in the last epoch.

**Fix:** The missing end of an earlier epoch is judged at the next segment that exists. A replay and a restore still cross no gap.

**Test:** `TestAcceptedGapMaySpanEpochs` in `internal/process/ledger` fails without the fix.
