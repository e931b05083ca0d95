package replica

import (
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/storage"
)

// genesisPosition is the position of a new group's empty state. No log holds
// that entry, so a replica without data always needs a snapshot.
var genesisPosition = storage.Position{Index: 1, Term: 1}

// dataManager opens, creates, verifies and replaces the replica's data on disk.
type dataManager struct {
	replica *Replica
	// isReplacingState is true while the apply loop creates, installs or wipes the state.
	isReplacingState bool
}

// openData begins recovery from a state that holds the entries up to position.
func (d *dataManager) openData(position storage.Position) {
	r := d.replica
	r.dispatched, r.applied = position, position
	r.health.Start(r.config.RaftLoop.GetElapsed())
	isBlank, err := r.recovery.Open()
	if err != nil {
		r.fail(err)
		return
	}
	loop.PostEvery(r.config.RaftLoop, tickPeriod, func() { r.tasks.runGuarded(r.handleTick) })
	if position.Index == 0 && r.config.Create && isBlank {
		d.createState()
		return
	}
	r.config.ApplyLoop.Post(func() { r.applier.restoreApplication(position.Index) })
	if r.config.Create && position == r.config.Log.GetLastPosition() && position == genesisPosition {
		r.recovery.MarkNew()
	}
	r.recovery.InspectData()
	d.finishOpen()
}

func (d *dataManager) createState() {
	r := d.replica
	state := r.config.State
	d.replaceState(genesisPosition, func(done func()) {
		state.FinishEntry(genesisPosition)
		state.Flush(done)
	}, func() {
		r.recovery.MarkNew()
		d.finishOpen()
	})
}

func (d *dataManager) finishOpen() {
	r := d.replica
	if r.config.Create && r.config.OnCreated != nil {
		r.config.OnCreated()
	}
	r.recovery.Tick()
}

// replaceState runs replace on the apply loop, where it must switch the state to
// position and call done when that is durable. The log is then reset to position.
// No RawNode may run until finish is called.
func (d *dataManager) replaceState(position storage.Position, replace func(done func()), finish func()) {
	r := d.replica
	d.isReplacingState = true
	resetLog := func() {
		r.collectApplied() // Every dispatched batch preceded replace.
		r.dispatched, r.applied = position, position
		r.writer.markCompleteAt(position.Index)
		r.writer.writeLog(storage.Update{Reset: &position, Metadata: r.recovery.EncodeMetadata()}, func() {
			d.isReplacingState = false
			finish()
		})
	}
	// The barrier makes Metadata.Incomplete durable before the state that it qualifies.
	r.writer.writeLog(storage.Update{}, func() {
		r.config.ApplyLoop.Post(func() {
			replace(func() { r.tasks.post(resetLog) })
			r.applier.restoreApplication(position.Index)
		})
	})
}

// wipeData deletes the state and log of a member that has acknowledged nothing
// under its current Raft ID, which it therefore keeps.
func (d *dataManager) wipeData() {
	r := d.replica
	m := r.member
	r.suspendNode()
	r.recovery.MarkWiped()
	d.replaceState(storage.Position{}, r.config.State.Wipe, func() {
		if r.member == m {
			m.isPrefixVerified = true
			r.startNode()
		}
	})
}

// verifyPrefix checks the applied entries against the position (index, term) of
// a leader's log. It returns false if they have diverged and are being discarded.
//
// Raft assumes that committed entries match. They may not if every disk was rolled
// back while this one was away. No (index, term) pair is ever used twice, so one
// match at or after the applied index proves the whole prefix. A leader whose log
// holds that prefix never probes below it.
func (d *dataManager) verifyPrefix(m *member, index, term uint64) bool {
	r := d.replica
	if m.isPrefixVerified {
		return true
	}
	m.isPrefixVerified = index >= r.dispatched.Index && hasEntry(r.config.Log, index, term)
	if !m.isPrefixVerified && index <= r.dispatched.Index {
		d.discardDivergedData()
		return false
	}
	return true
}

func (d *dataManager) discardDivergedData() {
	r := d.replica
	r.logger.Error("applied entries are not in the group's history; rebuilding",
		"applied_index", r.dispatched.Index, "applied_term", r.dispatched.Term, "epoch", r.member.epoch)
	d.wipeData()
}

func hasEntry(log *storage.Log, index, term uint64) bool {
	storedTerm, err := log.Term(index)
	return err == nil && storedTerm == term
}
