package replica

// A replica that finds its record in the restart marker continues as the same member. To its peers,
// that equals a pause. Until a trusted clock shows that the record is recent, it answers nothing.

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
)

const (
	// recordLifetime bounds the time from a record's last update to the start of the next process, and that
	// process's wait for a trusted clock. A machine whose memory is reverted has an old marker that fits its disk.
	recordLifetime = 2 * time.Minute
	// readIndexRetryTicks separates a resumed member's requests for the commit index.
	readIndexRetryTicks = 2
)

var stepResume = probe.NewStep("replica.resume")

// beginResumption erases the previous process's record unless the replica may use it.
func (r *Replica) beginResumption() {
	record := &replicapb.RestartRecord{}
	isUsable := r.config.MayResume && record.UnmarshalVT(r.config.Log.LoadRestartRecord()) == nil &&
		record.Configuration != nil && r.dispatched.Index > 0 && !r.metadata.DiscardPending
	// A state that has passed the pending entry is ahead of the recorded configuration.
	pendingIndex := record.PendingConfigurationIndex
	if isUsable && (pendingIndex == 0 || pendingIndex > r.dispatched.Index) {
		r.resumable = record
		return
	}
	r.config.Log.StoreRestartRecord(nil)
}

func (r *Replica) cancelResumption() {
	if r.resumable != nil {
		r.resumable = nil
		r.config.Log.StoreRestartRecord(nil)
	}
}

// tickResumption polls only for the peers' clocks. A cold start needs a trusted clock too, so the wait delays none.
func (r *Replica) tickResumption() {
	switch unixNanos, isTrusted := r.config.ReadTrustedClock(); {
	case isTrusted:
		r.finishResumption(unixNanos)
	case r.tickCount > int(recordLifetime/tickPeriod):
		r.logger.Warn("no trusted clock shows that the restart marker is recent; the replica will rejoin")
		r.restartRecovery()
	default:
		r.sendPolls()
	}
}

func (r *Replica) handleMessageBeforeResumption(envelope *replicapb.Envelope) {
	if reply := envelope.PollReply; reply.GetNonce() == r.poll.nonce && reply.GetInventory().GetUnixNanos() != 0 {
		r.finishResumption(reply.Inventory.UnixNanos)
	}
}

// finishResumption resumes the member if its record was recent at the start of this process.
func (r *Replica) finishResumption(trustedUnixNanos int64) {
	record := r.resumable
	if age := time.Duration(trustedUnixNanos-record.UnixNanos) - r.config.RaftLoop.GetElapsed(); age > recordLifetime ||
		record.UnixNanos-trustedUnixNanos > int64(recordLifetime) {
		r.logger.Debug("the restart marker has expired", "age", age, "limit", recordLifetime)
		r.restartRecovery()
		return
	}
	stepResume.Record()
	r.logger.Debug("resuming", "epoch", record.Epoch, "term", record.Term)
	m := &member{
		epoch: record.Epoch, term: record.Term, vote: record.Vote, admissionIndex: record.AdmissionIndex,
		isPrefixVerified: true,
		recorder:         restartRecorder{stored: record, configurationIndexes: [2]uint64{record.PendingConfigurationIndex}},
		catchUp:          &catchUp{nonce: binary.LittleEndian.AppendUint64([]byte("restart:"), r.poll.nonce)},
	}
	m.setConfiguration(record.Configuration)
	r.phase, r.member, r.raftID, r.resumable, r.isNew, r.leaderlessTicks = PhaseMember, m, record.RaftId, nil, false, 0
	r.learnConfiguration(record.Configuration)
	r.resetPoll()
	r.startNode()
	// If every member has restarted, none needs to wait for a leader's silence. Otherwise the pre-vote fails.
	m.election.silentTicks = leaderLeaseTicks - 1
}

// catchUp keeps a resumed member from answering until it has all that was committed before its start.
// It votes meanwhile. A nil catchUp is always reached.
type catchUp struct {
	// nonce tells this process's ReadIndex requests from those of an earlier one, and from a leader's own.
	nonce []byte
	// index is the commit index that a quorum has confirmed, or 0.
	index           uint64
	nextRequestTick int
}

func (c *catchUp) isReachedAt(index uint64) bool { return c == nil || c.index != 0 && index >= c.index }

// requestReadIndex reports whether it has queued a request to the leader.
func (c *catchUp) requestReadIndex(m *member, tick int) bool {
	if c == nil || c.index != 0 || m.leaderID == 0 || m.leadership != nil || tick < c.nextRequestTick {
		return false
	}
	c.nextRequestTick = tick + readIndexRetryTicks
	m.node.ReadIndex(c.nonce)
	return true
}

func (c *catchUp) observeReadStates(states []raft.ReadState) {
	for _, state := range states {
		if c != nil && c.index == 0 && bytes.Equal(state.RequestCtx, c.nonce) {
			c.index = state.Index
		}
	}
}
