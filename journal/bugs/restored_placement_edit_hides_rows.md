# A placement that was edited before a restored cluster's first start hid rows

`backup/restored_placement_edit_hides_rows`. **Found by** a model tester of the fix in edited_placement_runs_retry_twice.md.

**How it showed:** A group was moved in every restored config. All nodes became ready, and a strong read missed an acknowledged deposit.

**Cause:** A restore wrote stores with rows, but without the placement's digest.

**Fix:** It writes the digest too.

**Test:** `TestRestoredNodeRefusesAPlacementThatWasEditedBeforeItsFirstStart` in `e2e`.
