# A resumed peer made a moved node exit as a clone

`operations/paused_peer_stops_moved_node`, the rest of former_url_stops_registered_node.md. **Found by** an independent model tester.

**How it showed:** n4 and n5 were paused, and n5 was started at a new URL. When both resumed, the new process exited as a clone, in 3 of 10 rounds.

**Cause:** n4 took its token lease of 30 s for proof of current URLs, and found the replaced process at the former one.

**Fix:** A node tells a process to exit only after it has renewed its lease for 2 s without a gap. Until then it only refuses the connection.

**Test:** `TestPeersAreNotCurrentJustAfterAnInterruptionWithinTheTokenLease` in `internal/protocol/node`.
