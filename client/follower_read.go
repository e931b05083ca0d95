package client

import "time"

// followerLagBound is the time after which every follower has normally committed an entry: a heartbeat interval and
// a margin. A read that arrives sooner makes the follower ask its leader, which costs the leader more than the read.
const followerLagBound = 150 * time.Millisecond

// selectFollower returns the follower that should get the call's next attempt, or nil if the leader should.
func (c *call) selectFollower() *node {
	config := &c.client.config
	// Without retries, a failed follower would fail a read that the leader could serve.
	if !c.request.GetQuery().GetSessionConsistency() || c.history.attemptCount > 0 ||
		config.DisableRetries || config.DisableDirectRouting {
		return nil
	}
	c.client.probeZonesIfDue()
	return c.client.router.selectFollower(c.partition, c.session != nil && c.session.isAheadOfFollowers())
}

// selectFollower returns the same near follower while it is up, so that the token of one read is never ahead of the next.
// If isSessionAhead, a near leader is the better choice.
func (r *router) selectFollower(partition int, isSessionAhead bool) *node {
	current := r.topology.Load()
	replicas, leader := current.replicas[partition], current.nodesByID[current.leaders[partition].Load()]
	if isSessionAhead && r.zones.isNear(leader) {
		return nil
	}
	for index := range replicas {
		replica := replicas[(r.followerOffset+index)%len(replicas)]
		if replica != leader && !replica.isDown() && r.zones.isNear(replica) {
			return replica
		}
	}
	return nil
}

func (s *Session) isAheadOfFollowers() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.advanceTime) < followerLagBound
}
