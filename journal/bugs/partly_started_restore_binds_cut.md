# A restore with too few nodes to serve still bound its cut

**Found by:** An independent model tester (`backup/partly_started_restore_binds_cut`).

**How it showed:** Three of five nodes of a stale restore ran, and never served. The next restore lost 100 of 100 archived deposits. It is the rest of
`aborted_restore_discards_history`, which no release had.

**Cause:** The cut was bound at a bare majority of started nodes, but a cold start needs one more, or all.

**Fix:** It is bound at the cold start's quorum. A restored cluster that serves only by a forced recovery, and is lost before it archives, therefore
binds no cut, as in `fc25118`.

**Test:** `TestRestoreBindsItsCutOnceAColdStartQuorumHasStarted` in `internal/ledger`.
