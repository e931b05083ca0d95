package replica

// This file manages the replica's data on disk: creation, log writes, and
// replacement of the state.

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// genesisPosition is the position of a new group's empty state. No log holds
// that entry, so a replica without data always needs a snapshot.
var genesisPosition = storage.Position{Index: recovery.GenesisIndex, Term: 1}

// open begins recovery from a state that holds the entries up to position.
func (r *Replica) open(position storage.Position) {
	r.dispatched, r.applied = position, position
	r.health.Start(r.config.RaftLoop.GetElapsed())
	isBlank, err := r.recovery.Open()
	if err != nil {
		r.fail(err)
		return
	}
	loop.PostEvery(r.config.RaftLoop, tickPeriod, func() { r.tasks.runGuarded(r.handleTick) })
	if position.Index == 0 && r.config.Create && isBlank {
		r.createState()
		return
	}
	r.config.ApplyLoop.Post(func() { r.applier.restore(position.Index) })
	if r.config.Create && position == r.config.Log.GetLastPosition() && position == genesisPosition {
		r.recovery.MarkNew()
	}
	r.recovery.InspectData()
	r.finishOpen()
}

func (r *Replica) createState() {
	state := r.config.State
	r.replaceState(genesisPosition, func(done func()) {
		state.FinishEntry(genesisPosition)
		state.Flush(done)
	}, func() {
		r.recovery.MarkNew()
		r.finishOpen()
	})
}

func (r *Replica) finishOpen() {
	if r.config.Create && r.config.OnCreated != nil {
		r.config.OnCreated()
	}
	r.recovery.Tick()
}

// markCompleteAt clears Metadata.Incomplete if a log that matches the leader's
// up to index reaches the replica's admission. It reports whether it did.
func (r *Replica) markCompleteAt(index uint64) bool {
	return r.member != nil && index >= r.member.admissionIndex && r.recovery.MarkComplete()
}

// replaceState runs replace on the apply loop, where it must switch the state to
// position and call done when that is durable. The log is then reset to position.
// No RawNode may run until finish is called.
func (r *Replica) replaceState(position storage.Position, replace func(done func()), finish func()) {
	r.isReplacingState = true
	resetLog := func() {
		r.collectApplied() // Every dispatched batch preceded replace.
		r.dispatched, r.applied = position, position
		r.markCompleteAt(position.Index)
		r.writeLog(storage.Update{Reset: &position, Metadata: r.recovery.EncodeMetadata()}, func() {
			r.isReplacingState = false
			finish()
		})
	}
	// The barrier makes Metadata.Incomplete durable before the state that it qualifies.
	r.writeLog(storage.Update{}, func() {
		r.config.ApplyLoop.Post(func() {
			replace(func() { r.tasks.post(resetLog) })
			r.applier.restore(position.Index)
		})
	})
}

// wipeData deletes the state and log of a member that has acknowledged nothing
// under its current Raft ID, which it therefore keeps.
func (r *Replica) wipeData() {
	m := r.member
	r.suspendNode()
	r.recovery.MarkWiped()
	r.replaceState(storage.Position{}, r.config.State.Wipe, func() {
		if r.member == m {
			m.isPrefixVerified = true
			r.startNode()
		}
	})
}

// pendingWrite is a log write that is not yet durable.
type pendingWrite struct {
	health.Write
	// lastIndex is the index of the write's last entry, or 0.
	lastIndex uint64
	// responses are released to node when the write is durable.
	node      *raft.RawNode
	responses []*raftpb.Message
	done      func()
}

// pendingWrites are in the order of the log.
type pendingWrites []pendingWrite

// writeLog appends update. When it and every earlier write are durable, it calls done, which may be nil.
// The result is valid until the next write or completion.
func (r *Replica) writeLog(update storage.Update, done func()) *pendingWrite {
	write := pendingWrite{Write: health.Write{StartTime: r.config.RaftLoop.GetElapsed()}, done: done}
	if count := len(update.Entries); count > 0 {
		write.lastIndex = update.Entries[count-1].GetIndex()
		update.SyncDelay = r.config.Ticker.GetSyncDelay(write.StartTime, r.member == nil || !r.member.isTrailing)
	}
	r.writes = append(r.writes, write)
	r.config.Log.Append(update, r.finishWriteTask)
	return &r.writes[len(r.writes)-1]
}

// finishWrite follows the sync of the oldest pending write.
func (r *Replica) finishWrite() {
	write := r.writes[0]
	r.writes = slices.Delete(r.writes, 0, 1)
	r.tasks.runGuarded(func() {
		r.deliverResponses(write.node, write.responses)
		if write.done != nil {
			write.done()
		}
	})
}

// markCommitted records the time at which unfinished writes were overtaken by commitIndex.
func (writes pendingWrites) markCommitted(commitIndex uint64, clock loop.Loop) {
	for index := range slices.Backward(writes) {
		write := &writes[index]
		if write.CommitTime != 0 {
			return
		}
		if write.lastIndex != 0 && write.lastIndex <= commitIndex {
			write.CommitTime = clock.GetElapsed()
		}
	}
}
