package directory

import "time"

// startPeriod is how long a new process also waits for the groups in which it has no vote, so that a cluster that starts
// turns ready only once its fences have passed. Waiting for good would let one lost group take every node from a load balancer.
const startPeriod = 15 * time.Second

// IsReady judges each hosted voter by its own state. A node that knows no leader at all is cut off, even if it has no vote.
func (d *Directory) IsReady(processAge time.Duration) bool {
	knowsLeader := false
	for _, entry := range d.GetGroups() {
		if entry.IsSpare() { // No request needs it.
			continue
		}
		if entry.GetFailureReason() != "" { // The same entry halts all its replicas, whose nodes must still serve the other groups.
			continue
		}
		hasLeader := entry.GetLeader() != 0
		if hosted := entry.Hosted.Load(); hosted != nil && (hosted.Replica.GetDetails().Required || entry.Status.Load().Leading) {
			if !hasLeader || !hosted.isReady() {
				return false
			}
		} else if processAge < startPeriod && !entry.hasUnfencedClaim.Load() {
			return false
		}
		knowsLeader = knowsLeader || hasLeader
	}
	return knowsLeader
}
