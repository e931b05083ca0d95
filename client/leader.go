package client

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// deposedAttemptTimeout is how long a former leader may take to forward an attempt and answer it.
const deposedAttemptTimeout = 100 * time.Millisecond

// handleLeaderNotices routes to newly elected leaders. Any node sends the notices,
// so they arrive even if the former leader is paused or does not know its successor.
func (c *Client) handleLeaderNotices(notices []*wire.LeaderNotice) {
	if len(notices) == 0 {
		return
	}
	current := c.router.topology.Load()
	deposedPartitions := map[*node]map[int]bool{}
	var elected []*wire.LeaderNotice
	c.mutex.Lock()
	for _, notice := range notices {
		partition := int(notice.Partition)
		if partition >= len(current.leaders) || notice.Term <= c.notices[partition].GetTerm() {
			continue
		}
		// A response may have changed the route already, so the last notice also names a former leader.
		for _, formerID := range []uint32{current.leaders[partition].Load(), c.notices[partition].GetLeaderNode()} {
			if former := current.nodesByID[formerID]; former != nil && formerID != notice.LeaderNode {
				if deposedPartitions[former] == nil {
					deposedPartitions[former] = map[int]bool{}
				}
				deposedPartitions[former][partition] = true
			}
		}
		c.notices[partition], elected = notice, append(elected, notice)
		current.setLeader(partition, notice.LeaderNode)
	}
	c.mutex.Unlock()
	// Without retries, a late answer is better than an unknown outcome. Without direct routing, the node forwards.
	if c.config.DisableRetries || c.config.DisableDirectRouting {
		return
	}
	for _, notice := range elected {
		current.rerouteUnsentAttempts(notice)
	}
	noticeTime := time.Now()
	for former, partitions := range deposedPartitions {
		abandonAttempts := func(cutoff time.Time) {
			former.abandonAttempts("no longer leads the partition", func(pending *call) bool {
				return partitions[pending.partition] && pending.attemptStart.Before(cutoff)
			})
		}
		abandonAttempts(noticeTime.Add(-deposedAttemptTimeout))
		time.AfterFunc(deposedAttemptTimeout, func() { abandonAttempts(noticeTime) })
	}
}

// rerouteUnsentAttempts frees the attempts that wait for a connection to another replica, which may be cut off too.
func (t *topology) rerouteUnsentAttempts(notice *wire.LeaderNotice) {
	for _, replica := range t.replicas[int(notice.Partition)] {
		if replica == t.nodesByID[notice.LeaderNode] {
			continue
		}
		for _, pending := range replica.takeUnsentCalls(int(notice.Partition)) {
			pending.avoided = replica
			pending.startAttempt()
		}
	}
}

// learnLeader follows the leader that responder names. It ignores a failure
// from a node other than the known leader, since a deposed one still names itself.
func (t *topology) learnLeader(partition int, responder *node, response *wire.Response) {
	if partition >= len(t.leaders) {
		return
	}
	if response.Code != wire.Code_CODE_OK {
		if known := t.nodesByID[t.leaders[partition].Load()]; known != nil && known != responder && !known.isDown() {
			return
		}
	}
	if response.LeaderNode != 0 || response.Code == wire.Code_CODE_UNAVAILABLE || response.Code == wire.Code_CODE_OUTCOME_UNKNOWN {
		t.setLeader(partition, response.LeaderNode)
	}
}
