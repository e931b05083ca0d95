package replica

// This file computes this replica's digest for a comparison.

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/storage"
)

// positionWatcher is the applier's Observer. It belongs to the apply loop.
type positionWatcher struct {
	replica *Replica
	next    Observer // May be nil.
	// waiting are the comparisons whose position the state has not reached.
	waiting []*comparison
	// restoreCount changes whenever the state is replaced.
	restoreCount int
}

// awaitPosition runs c.onPosition once the state is at position, or reports that it cannot be.
func (r *Replica) awaitPosition(c *comparison, position storage.Position) {
	c.position = position
	r.config.ApplyLoop.Post(func() {
		r.positionWatcher.waiting = append(r.positionWatcher.waiting, c)
		r.positionWatcher.checkPositions()
	})
}

// ObserveRestore implements Observer. A copy of another replica's state confirms nothing.
func (w *positionWatcher) ObserveRestore() {
	w.restoreCount++
	for _, c := range w.waiting {
		w.reportMiss(c)
	}
	w.waiting = nil
	if w.next != nil {
		w.next.ObserveRestore()
	}
}

// ObserveEntry implements Observer.
func (w *positionWatcher) ObserveEntry(entry group.Entry) {
	if w.next != nil {
		w.next.ObserveEntry(entry)
	}
	w.checkPositions()
}

func (w *positionWatcher) checkPositions() {
	r := w.replica
	w.waiting = slices.DeleteFunc(w.waiting, func(c *comparison) bool {
		switch applied := r.config.State.GetApplied(); {
		case c.isRemoved.Load():
		case r.applier.isUsable() && applied.Index < c.position.Index:
			return false
		case r.applier.isUsable() && applied == c.position:
			c.restoreCount = w.restoreCount
			c.onPosition()
		default:
			w.reportMiss(c)
		}
		return true
	})
}

func (w *positionWatcher) reportMiss(c *comparison) {
	w.replica.post(func() { w.replica.setOwnReport(c, statusMissed, 0) })
}

// handleDivergence rebuilds the replica, unless the state that c has compared is already gone.
func (w *positionWatcher) handleDivergence(c *comparison, agreeingNodes []group.NodeID) {
	r := w.replica
	if c.restoreCount != w.restoreCount || !r.applier.isUsable() {
		return
	}
	if handler, isHandler := r.applier.application.(group.DivergenceHandler); isHandler {
		handler.HandleDivergence(c.position.Index, agreeingNodes)
	} else {
		r.Rebuild(fmt.Sprintf("the state diverged from nodes %v at log index %d", agreeingNodes, c.position.Index))
	}
}

// openSnapshot returns nil after a fault.
func (a *applier) openSnapshot() *storage.Snapshot {
	snapshot, err := a.replica.config.State.NewSnapshot()
	if err != nil {
		a.fail(fmt.Errorf("open snapshot: %w", err))
	}
	return snapshot
}

// hashState runs on the apply loop. The digest loop hashes one chunk in each task, so its groups take turns.
func (r *Replica) hashState(c *comparison) {
	snapshot := r.applier.openSnapshot()
	if snapshot == nil {
		return
	}
	var hashChunk func()
	hashChunk = func() {
		isLast, err := snapshot.SkipChunk(r.config.SnapshotChunkBytes)
		switch {
		case err != nil:
			r.post(func() { r.fail(fmt.Errorf("hash state at index %d: %w", c.position.Index, err)) })
		case isLast:
			stepHashState.Record()
			r.post(func() { r.setOwnReport(c, statusHashed, snapshot.GetDigest()) })
		case !c.isRemoved.Load():
			r.config.RaftLoop.Post(func() {
				r.scheduleChunk(snapshot.Position.Index, false, func() { r.config.DigestLoop.Post(hashChunk) })
			})
			return
		}
		snapshot.Close()
	}
	r.config.DigestLoop.Post(hashChunk)
}
