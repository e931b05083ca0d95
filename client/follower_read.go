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
		config.DisableRetries || config.DisableDirectRouting || c.session != nil && c.session.isAheadOfFollowers() {
		return nil
	}
	return c.client.router.selectFollower(c.partition)
}

// selectFollower returns the same follower while it is up, so that the token of one read is never ahead of the next.
func (r *router) selectFollower(partition int) *node {
	current := r.topology.Load()
	replicas := current.replicas[partition]
	for index := range replicas {
		replica := replicas[(r.followerOffset+index)%len(replicas)]
		if replica != current.nodesByID[current.leaders[partition].Load()] && !replica.isDown() {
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
