# The status of a former leader released the hold for its partition's cold start

`former_leader_releases_peer_hold`. **Found by** a model developer, from reading the code. Shown in a test of two partitions, not on real processes.

**How it showed.** Four replicas of partition 1 had a cold start while its leader was cut off from them. A matching pass asked that leader, saw the old epoch and no hold twice, and
released partition 0, which paid before partition 1's lost payments were matched.

**Cause.** A leader answered a status request from its own state. The [second reading](pass_spans_peer_cold_start.md) could therefore be older than the first reading of a peer.

**Fix.** Matching's status requests make the leader confirm with a majority that it still leads, as a strong read does.

**Cost.** One round trip within each partition for each such request, and one field in the request.

**Test.** `TestStatusOfALeaderFromBeforeAColdStartReleasesNoHold` in `internal/protocol/partition` fails without the fix.
