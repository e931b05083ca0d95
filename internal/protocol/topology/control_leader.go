package topology

// The control group's requests need no low latency, and a new leader of it counts every outage from zero.
// Its leader therefore stays where it is, even outside the leaders' zone, while it can answer in time.

import (
	"slices"
	"time"
)

// maxControlCommitTime is the longest round trip that the timeouts allow for.
const maxControlCommitTime = 300 * time.Millisecond

// orderControlVoters moves the voters that could not commit within maxControlCommitTime behind the others.
func (p *planner) orderControlVoters() {
	voters := ListTargetVoters(p.topology.Groups[len(p.topology.Groups)-1])
	timely := slices.DeleteFunc(slices.Clone(voters), func(id uint32) bool {
		delay, _, _ := p.Delays.getDelayRange(id)
		return delay+p.Distances.getLatest().getQuorumRoundTrip(p.topology, p.getZone(id), voters) > maxControlCommitTime
	})
	copy(voters, slices.Concat(timely, subtractIDs(voters, timely)))
}
