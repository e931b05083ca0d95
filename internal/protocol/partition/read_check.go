package partition

// A query or a look-up runs on one replica, which may have lost or reverted a row. From protocol 3, its
// answer therefore leaves only once a majority has got the same values from the same reads. The check
// runs beside the wait for the commit and for the leader's confirmation. Logging each query instead
// would grow the ledger, and would need a leader with a trusted clock.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	readCheckResendInterval = 100 * time.Millisecond
	// followerReadCheckTimeout is how long a follower waits for a majority before the leader is asked.
	followerReadCheckTimeout = 3 * readCheckResendInterval
)

var stepReadOvertaken = probe.NewStep("partition.read_overtaken")

// readCheck belongs to the latest run of a request.
type readCheck struct {
	request  *request
	response *wire.Response
	message  *corepb.ReadCheckRequest
	// digests has the digest of each replica that has performed the reads, including this one.
	digests map[group.NodeID]uint64
	// isReleased is true once response waits only for this check. The entry that it has read is then committed.
	isReleased          bool
	startTime, sendTime time.Duration
}

func (c *readCheck) isPending() bool { return c.request.check == c && !c.request.IsAnswered() }

// readChecker runs the checks of this replica's answers.
type readChecker struct {
	partition *Partition
	byID      map[uint64]*readCheck
	// checks lists the values of byID in a deterministic order.
	checks []*readCheck
}

// holdCheckedAnswer is holdAnswer for a response that was computed from reads.
func (p *Partition) holdCheckedAnswer(r *request, response *wire.Response, reads *corepb.ReadSet) {
	p.readChecker.beginCheck(r, response, reads)
	p.holdAnswer(r, response)
}

// beginCheck takes a response that was computed from reads of the last executed entry, before it is held.
func (k *readChecker) beginCheck(r *request, response *wire.Response, reads *corepb.ReadSet) {
	p := k.partition
	// A build without protocol 3 would not reply.
	r.needsCheck = r.needsCheck || version.CheckedReads.AppliesAt(max(p.getProtocolVersion(), p.machine.GetProtocolVersion()))
	if !r.needsCheck {
		return
	}
	r.check = &readCheck{
		request: r, response: response, startTime: p.loop.GetElapsed(),
		digests: map[group.NodeID]uint64{p.config.NodeID: reads.Digest},
		message: &corepb.ReadCheckRequest{
			Id: p.loop.GetRandom().Uint64(), Epoch: p.machine.GetLineage().GetEpoch(), Index: p.outputs.getExecutedIndex(), ReadSet: reads,
		},
	}
	if query := r.GetQuery(); query != nil && !query.SessionConsistency {
		r.check.message.Term, r.check.message.UnixNanos = p.status.Term, p.timeFloor.unixNanos
	}
	k.byID[r.check.message.Id], k.checks = r.check, append(k.checks, r.check)
	k.sendRequests(r.check)
	p.announceCommit()
}

func (k *readChecker) sendRequests(c *readCheck) {
	p := k.partition
	c.sendTime = p.loop.GetElapsed()
	for _, node := range p.status.Voters {
		if _, hasReplied := c.digests[node]; !hasReplied {
			p.sendPeerMessage(node, p.config.ID, &corepb.PeerMessage{ReadCheckRequest: c.message})
		}
	}
}

// releaseAnswer answers a held request, now or at the end of its check. It drops the response of an earlier run.
func (k *readChecker) releaseAnswer(held heldAnswer) {
	if r := held.request; !r.needsCheck {
		k.partition.requests.answer(r, held.response)
	} else if r.check != nil && r.check.response == held.response {
		r.check.isReleased = true
		k.answerIfConfirmed(r.check)
	}
}

func (k *readChecker) receiveReply(from group.NodeID, reply *corepb.ReadCheckReply) {
	c := k.byID[reply.Id]
	laterPositions, err := session.Decode(reply.SessionToken)
	if c == nil || !c.isPending() || err != nil {
		return
	}
	if len(laterPositions) > 0 && reply.Digest != c.message.ReadSet.Digest {
		k.repeatRequest(c.request)
		return
	}
	if len(laterPositions) > 0 && len(c.response.SessionToken) > 0 {
		// The values are confirmed only for that later state, so the session must not read an earlier one.
		positions, _ := session.Decode(c.response.SessionToken) // Encode has written the token.
		c.response.SessionToken = positions.Merge(laterPositions).Encode()
	}
	c.digests[from] = reply.Digest
	k.answerIfConfirmed(c)
	k.rebuildIfOutvoted(c)
}

// repeatRequest follows a difference that a later write may explain. A query goes through the log, where no write overtakes it.
func (k *readChecker) repeatRequest(r *request) {
	stepReadOvertaken.Record()
	if r.check = nil; r.GetQuery() != nil {
		k.partition.enqueue(r)
	} else {
		k.partition.dispatchRequest(r)
	}
}

// findMajority returns the voters that have digest, or nil if they are no majority.
func (k *readChecker) findMajority(c *readCheck, digest uint64) (nodes []group.NodeID) {
	voters := k.partition.status.Voters
	for _, node := range voters {
		if reported, hasReplied := c.digests[node]; hasReplied && reported == digest {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) <= len(voters)/2 {
		return nil
	}
	return nodes
}

func (k *readChecker) answerIfConfirmed(c *readCheck) {
	if c.isReleased && k.findMajority(c, c.message.ReadSet.Digest) != nil {
		k.partition.requests.answer(c.request, c.response)
		c.response = nil // Both lists keep c until the next tick.
	}
}

func (k *readChecker) rebuildIfOutvoted(c *readCheck) {
	for _, digest := range c.digests {
		if c.isPending() && c.isReleased && digest != c.message.ReadSet.Digest {
			if nodes := k.findMajority(c, digest); nodes != nil {
				k.partition.HandleDivergence(c.message.Index, nodes)
			}
		}
	}
}

// tickChecks repeats the requests without a reply, and forgets the checks that have ended.
func (k *readChecker) tickChecks() {
	p, now := k.partition, k.partition.loop.GetElapsed()
	k.checks = slices.DeleteFunc(k.checks, func(c *readCheck) bool {
		switch k.rebuildIfOutvoted(c); {
		case !c.isPending():
			delete(k.byID, c.message.Id)
			return true
		case p.leader == nil && now-c.startTime >= followerReadCheckTimeout:
			p.requests.redirect(c.request)
		case now-c.sendTime >= max(readCheckResendInterval, c.sendTime-c.startTime):
			k.sendRequests(c)
		}
		return false
	})
}
