// Package readcheck lets a majority of replicas confirm the rows from which one replica has computed an answer.
package readcheck

// A query or a look-up runs on one replica, which may have lost or reverted a row. Its
// answer therefore leaves only once a majority has got the same values from the same reads. The check
// runs beside the wait for the commit and for the leader's confirmation. Logging each query instead
// would grow the ledger, and would need a leader with a trusted clock.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/timefloor"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// After lateCheckDelay and the quorum's round trip without a majority's replies, the followers that trail are needed.
	lateCheckDelay          = 10 * time.Millisecond
	readCheckResendInterval = 100 * time.Millisecond
	// followerReadCheckTimeout is how long a follower waits for a majority before the leader is asked.
	followerReadCheckTimeout = 3 * readCheckResendInterval
)

var stepReadOvertaken = probe.NewStep("partition.read_overtaken")

// readCheck belongs to the latest run of a request.
type readCheck struct {
	request  *request.Request
	response *wire.Response
	message  *corepb.ReadCheckRequest
	// digests has the digest of each replica that has performed the reads, including this one.
	digests map[group.NodeID]uint64
	// isReleased is true once response waits only for this check. The entry that it has read is then committed.
	isReleased          bool
	startTime, sendTime time.Duration
}

func (c *readCheck) isPending() bool {
	return c.request.CheckID == c.message.Id && !c.request.IsAnswered()
}

// Config holds the dependencies of a Checker and a Witness.
type Config struct {
	*view.Replica
	Floor *timefloor.Floor
	// HoldAnswer answers a request once the last executed entry may leave.
	HoldAnswer func(*request.Request, *wire.Response)
	// DispatchRequest serves a request from its beginning.
	DispatchRequest func(*request.Request)
	// Enqueue queues a request for the log.
	Enqueue func(*request.Request)
	// GetCommittedStore returns the rows after the last committed entry.
	GetCommittedStore func() kv.Store
	// FindExecutedStore returns the rows after the last executed entry if that is uncommitted and has index and term, or else nil.
	FindExecutedStore func(index, term uint64) kv.Store
	// UpdateFollowers makes the leader send every follower the entries and the commit index that it lacks.
	UpdateFollowers func()
	// HandleDivergence rebuilds this replica, which agreeingNodes have outvoted.
	HandleDivergence func(index uint64, agreeingNodes []group.NodeID)
}

// Checker runs the checks of this replica's answers.
type Checker struct {
	Config
	byID map[uint64]*readCheck
	// checks lists the values of byID in a deterministic order.
	checks []*readCheck
	// untimedChecks are those that detectLateCheck has not judged, oldest first. Its timer is armed while there are any.
	untimedChecks []*readCheck
}

// NewChecker returns a Checker without checks.
func NewChecker(config Config) *Checker {
	return &Checker{Config: config, byID: map[uint64]*readCheck{}}
}

// HoldCheckedAnswer is holdAnswer for a response that was computed from reads.
func (k *Checker) HoldCheckedAnswer(r *request.Request, response *wire.Response, reads *corepb.ReadSet) {
	k.BeginCheck(r, response, reads)
	k.HoldAnswer(r, response)
}

// BeginCheck takes a response that was computed from reads of the last executed entry, before it is held.
func (k *Checker) BeginCheck(r *request.Request, response *wire.Response, reads *corepb.ReadSet) {
	r.NeedsCheck = true
	c := &readCheck{
		request: r, response: response, startTime: k.Loop.GetElapsed(),
		digests: map[group.NodeID]uint64{k.NodeID: reads.Digest},
		message: &corepb.ReadCheckRequest{
			Id: k.Loop.GetRandom().Uint64(), Epoch: k.GetMachine().GetLineage().GetEpoch(), Index: k.GetExecutedIndex(), ReadSet: reads,
		},
	}
	if query := r.GetQuery(); query != nil && !query.SessionConsistency {
		c.message.Term, c.message.UnixNanos = k.Status.Term, k.Floor.GetUnixNanos()
	}
	r.CheckID = c.message.Id
	k.byID[c.message.Id], k.checks = c, append(k.checks, c)
	k.sendRequests(c)
	k.AnnounceCommit()
	if k.untimedChecks = append(k.untimedChecks, c); len(k.untimedChecks) == 1 {
		k.Loop.PostAfter(lateCheckDelay+k.GetQuorumRoundTrip(), k.detectLateCheck)
	}
}

// detectLateCheck keeps a check from waiting for a stalled follower. While no entry is in flight, the leader has no other sign of the stall.
func (k *Checker) detectLateCheck() {
	lateStartTime, isLate := k.Loop.GetElapsed()-lateCheckDelay-k.GetQuorumRoundTrip(), false
	k.untimedChecks = slices.DeleteFunc(k.untimedChecks, func(c *readCheck) bool {
		isWaiting := c.isPending() && k.findMajority(c, c.message.ReadSet.Digest) == nil
		isLate = isLate || isWaiting && c.startTime <= lateStartTime
		return !isWaiting || c.startTime <= lateStartTime
	})
	if len(k.untimedChecks) > 0 {
		k.Loop.PostAfter(lateCheckDelay, k.detectLateCheck)
	}
	if isLate {
		k.UpdateFollowers()
	}
}

func (k *Checker) sendRequests(c *readCheck) {
	c.sendTime = k.Loop.GetElapsed()
	for _, node := range k.Status.Voters {
		if _, hasReplied := c.digests[node]; !hasReplied {
			k.SendPeerMessage(node, k.ID, &corepb.PeerMessage{ReadCheckRequest: c.message})
		}
	}
}

// ReleaseAnswer answers a held request, now or at the end of its check. It drops the response of an earlier run.
func (k *Checker) ReleaseAnswer(held request.HeldAnswer) {
	if r := held.Request; !r.NeedsCheck {
		k.Requests.Answer(r, held.Response)
	} else if c := k.byID[r.CheckID]; c != nil && c.response == held.Response {
		c.isReleased = true
		k.answerIfConfirmed(c)
	}
}

// ReceiveReply takes another replica's digest.
func (k *Checker) ReceiveReply(from group.NodeID, reply *corepb.ReadCheckReply) {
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
// One at a cut runs again, and then takes the rows that have changed from its history.
func (k *Checker) repeatRequest(r *request.Request) {
	stepReadOvertaken.Record()
	if r.CheckID = 0; r.GetQuery() != nil && r.GetQuery().GetCutRead() == nil {
		k.Enqueue(r)
	} else {
		k.DispatchRequest(r)
	}
}

// findMajority returns the voters that have digest, or nil if they are no majority.
func (k *Checker) findMajority(c *readCheck, digest uint64) (nodes []group.NodeID) {
	voters := k.Status.Voters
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

func (k *Checker) answerIfConfirmed(c *readCheck) {
	if c.isReleased && k.findMajority(c, c.message.ReadSet.Digest) != nil {
		k.Requests.Answer(c.request, c.response)
		c.response = nil // Both lists keep c until the next tick.
	}
}

func (k *Checker) rebuildIfOutvoted(c *readCheck) {
	for _, digest := range c.digests {
		if c.isPending() && c.isReleased && digest != c.message.ReadSet.Digest {
			if nodes := k.findMajority(c, digest); nodes != nil {
				k.HandleDivergence(c.message.Index, nodes)
			}
		}
	}
}

// TickChecks repeats the requests without a reply, and forgets the checks that have ended.
func (k *Checker) TickChecks() {
	now := k.Loop.GetElapsed()
	k.checks = slices.DeleteFunc(k.checks, func(c *readCheck) bool {
		switch k.rebuildIfOutvoted(c); {
		case !c.isPending():
			delete(k.byID, c.message.Id)
			return true
		case !k.IsLeading() && now-c.startTime >= followerReadCheckTimeout+k.GetFarthestRoundTrip():
			k.Requests.Redirect(c.request)
		case now-c.sendTime >= max(readCheckResendInterval+k.GetFarthestRoundTrip(), c.sendTime-c.startTime):
			k.sendRequests(c)
		}
		return false
	})
}
