package recovery

// A replica that finds its record in the restart marker continues as the same member. To its peers,
// that equals a pause. Until a trusted clock shows that the record is recent, it answers nothing.

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

const (
	// RecordLifetime bounds the time from a record's last update to the start of the next process.
	// A machine whose memory is reverted has an old marker that fits its disk.
	RecordLifetime = 2 * time.Minute
	// readIndexRetryTicks separates a resumed member's requests for the commit index.
	readIndexRetryTicks = 2
)

var stepResume = probe.NewStep("replica.resume")

// beginResumption erases the previous process's record unless the replica may use it.
func (r *Recovery) beginResumption() {
	record := &replicapb.RestartRecord{}
	isDecoded := record.UnmarshalVT(r.config.Log.LoadRestartRecord()) == nil
	if isDecoded && record.IsNew && r.host.GetStatus().DispatchedIndex == GenesisIndex &&
		r.config.Log.GetLastPosition().Index == GenesisIndex {
		r.isNew = true
		return
	}
	isUsable := isDecoded &&
		record.Configuration != nil && r.host.GetStatus().DispatchedIndex > 0 && !r.metadata.DiscardPending
	// A state that has passed the pending entry is ahead of the recorded configuration.
	pendingIndex := record.PendingConfigurationIndex
	if isUsable && (pendingIndex == 0 || pendingIndex > r.host.GetStatus().DispatchedIndex) {
		r.resumable = record
		return
	}
	r.config.Log.StoreRestartRecord(nil)
}

func (r *Recovery) cancelResumption() {
	if r.resumable != nil {
		r.resumable = nil
		r.config.Log.StoreRestartRecord(nil)
	}
}

// tickResumption polls only for the peers' clocks. A cold start needs a trusted clock too, so the wait delays none,
// and has no timeout. It does not count toward the record's age, also if this process ends first.
func (r *Recovery) tickResumption() {
	if unixNanos, isTrusted := r.config.ReadTrustedClock(); isTrusted {
		r.finishResumption(unixNanos)
		return
	}
	advanced := proto.CloneOf(r.resumable)
	advanced.UnixNanos += int64(r.config.Loop.GetElapsed())
	r.config.Log.StoreRestartRecord(replicapb.Encode(advanced))
	r.sendPolls()
}

func (r *Recovery) handleMessageBeforeResumption(envelope *replicapb.Envelope) {
	reply := envelope.PollReply
	if reply.GetNonce() == r.poll.nonce && reply.GetInventory().GetUnixNanos() != 0 {
		r.finishResumption(reply.Inventory.UnixNanos)
	}
}

// finishResumption resumes the member if its record was recent at the start of this process.
func (r *Recovery) finishResumption(trustedUnixNanos int64) {
	record := r.resumable
	age := time.Duration(trustedUnixNanos-record.UnixNanos) - r.config.Loop.GetElapsed()
	if age.Abs() > RecordLifetime {
		r.config.Logger.Debug("the restart marker has expired", "age", age, "limit", RecordLifetime)
		r.Restart()
		return
	}
	stepResume.Record()
	r.clock.observeTrustedTime(trustedUnixNanos)
	r.config.Logger.Debug("resuming", "epoch", record.Epoch, "term", record.Term)
	catchUp := &CatchUp{nonce: binary.LittleEndian.AppendUint64([]byte("restart:"), r.poll.nonce)}
	r.raftID, r.resumable, r.leaderlessTicks = record.RaftId, nil, 0
	r.LearnConfiguration(record.Configuration)
	r.resetPoll()
	r.host.ResumeMembership(record, catchUp)
}

// CatchUp keeps a resumed member from answering until it has all that was committed before its start.
// It votes meanwhile. A nil CatchUp is always reached.
type CatchUp struct {
	// nonce tells this process's ReadIndex requests from those of an earlier one, and from a leader's own.
	nonce []byte
	// index is the commit index that a quorum has confirmed, or 0.
	index           uint64
	nextRequestTick int
}

// IsReachedAt reports whether a state at index may answer.
func (c *CatchUp) IsReachedAt(index uint64) bool { return c == nil || c.index != 0 && index >= c.index }

// RequestReadIndex reports whether it has queued a request on node, a follower that has a leader.
func (c *CatchUp) RequestReadIndex(node *raft.RawNode, tick int) bool {
	if c == nil || c.index != 0 || tick < c.nextRequestTick {
		return false
	}
	c.nextRequestTick = tick + readIndexRetryTicks
	node.ReadIndex(c.nonce)
	return true
}

// ObserveReadStates takes the answer to RequestReadIndex from states.
func (c *CatchUp) ObserveReadStates(states []raft.ReadState) {
	for _, state := range states {
		if c != nil && c.index == 0 && bytes.Equal(state.RequestCtx, c.nonce) {
			c.index = state.Index
		}
	}
}
