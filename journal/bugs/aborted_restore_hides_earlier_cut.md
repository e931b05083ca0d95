# An abandoned restore hides the cut of an earlier one (open)

**Found by:** An independent model tester (`backup/aborted_restore_hides_earlier_cut`).

**How it showed:** A restore with `--until` served, and was lost before it archived. One node of a second restore ran briefly. A third restore revived
all 200 discarded commands.

**Cause:** `ReadLastRestore` reads only the newest marker.

**Fix:** None has been tried. The proposal is to return the newest marker whose cluster can have served, and to record a forced recovery as proof of
that.

**Test:** `e2e/knownbugs/backup/aborted_restore_hides_earlier_cut.py` is an expected failure.
