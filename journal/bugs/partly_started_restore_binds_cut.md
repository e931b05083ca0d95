# A restore with too few nodes to serve still bound its cut

**Found by:** An independent model tester (`backup/partly_started_restore_binds_cut`).

**How it showed:** Three of five nodes of a stale restore ran, and never served. The next restore lost 100 of 100 archived deposits. It is the rest of
`aborted_restore_discards_history`, which no release had.

**Cause:** The cut was bound at a bare majority of started nodes, but a cold start needs one more, or all.

**Fix:** It was first bound at the cold start's quorum, which missed forced recoveries. A record of serving has replaced the count; see
aborted_restore_hides_earlier_cut.md.

**Test:** `TestRestoreCountsExactlyIfItHasServed` (e2e/restore_serving_test.go).
