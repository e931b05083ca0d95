# A change of leader ended a healthy export

**Found by:** An independent model tester (`feed/export_lost_with_healthy_holder`).

**How it showed:** Pages in flight got `cursor_lost` in 28 of 30 failovers, although the node with the snapshot never failed.

**Cause:** The router sent the outstanding request to the new leader too. That leader knows no current replicas before its first tick, and took the
snapshot's node for failed.

**Fix:** The router leaves such a request where it is, and a leader without that list answers `unavailable`. The script now has no refusal in 10
failovers.

**Test:** `TestPageOfAnExportStaysWithItsHolderAtAChangeOfLeader` in `internal/protocol/node`, and `TestNewLeaderTakesNoHolderForFailed` in
`internal/protocol/partition`.
