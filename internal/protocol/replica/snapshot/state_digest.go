package snapshot

// This file computes this replica's digest for a comparison.

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// Watcher follows the position of the state. It belongs to the apply loop.
type Watcher struct {
	config *Config
	// comparer may be used only in tasks of the raft loop.
	comparer *Comparer
	// waiting are the comparisons whose position the state has not reached.
	waiting []*comparison
	// restoreCount changes whenever the state is replaced.
	restoreCount int
}

// awaitPosition runs c.onPosition once the state is at position, or reports that it cannot be.
func (r *Comparer) awaitPosition(c *comparison, position storage.Position) {
	c.position = position
	r.config.ApplyLoop.Post(func() {
		r.watcher.waiting = append(r.watcher.waiting, c)
		r.watcher.CheckPositions()
	})
}

// ObserveRestore precedes each replacement of the state. A copy of another replica's state confirms nothing.
func (w *Watcher) ObserveRestore() {
	w.restoreCount++
	for _, c := range w.waiting {
		w.reportMiss(c)
	}
	w.waiting = nil
}

// CheckPositions follows each applied entry.
func (w *Watcher) CheckPositions() {
	w.waiting = slices.DeleteFunc(w.waiting, func(c *comparison) bool {
		switch applied := w.config.State.GetApplied(); {
		case c.isRemoved.Load():
		case w.config.Applier.IsStateUsable() && applied.Index < c.position.Index:
			return false
		case w.config.Applier.IsStateUsable() && applied == c.position:
			c.restoreCount = w.restoreCount
			c.onPosition()
		default:
			w.reportPassedPosition(c)
		}
		return true
	})
}

func (w *Watcher) reportPassedPosition(c *comparison) {
	hash, found := w.config.State.FindTransferHash(c.position)
	if found && c.hashComparison.GetResumesTransfer() && w.config.Applier.IsStateUsable() {
		w.config.Host.Post(func() { w.comparer.setOwnReport(c, statusHashed, hash) })
	} else {
		w.reportMiss(c)
	}
}

func (w *Watcher) reportMiss(c *comparison) {
	w.config.Host.Post(func() { w.comparer.setOwnReport(c, statusMissed, 0) })
}

// handleDivergence rebuilds the replica, unless the state that c has compared is already gone.
func (w *Watcher) handleDivergence(c *comparison, agreeingNodes []group.NodeID) {
	if c.restoreCount == w.restoreCount && w.config.Applier.IsStateUsable() {
		w.config.Applier.HandleDivergence(c.position.Index, agreeingNodes)
	}
}

// advanceDigest reads a chunk of snapshot, unless its state hash is known and suffices.
func (c *comparison) advanceDigest(snapshot *storage.Snapshot, chunkBytes int) (digest uint64, isFinal bool, err error) {
	if c.hashComparison != nil {
		if digest, isFinal, err = snapshot.GetHash(); isFinal || err != nil {
			return digest, isFinal, err
		}
	}
	isFinal, err = snapshot.SkipChunk(chunkBytes)
	return c.getDigestOfRows(snapshot), isFinal, err
}

// getDigestOfRows covers the chunks that have been read.
func (c *comparison) getDigestOfRows(snapshot *storage.Snapshot) uint64 {
	if c.hashComparison != nil {
		return snapshot.GetRowHash()
	}
	return snapshot.GetDigest()
}

// hashState runs on the apply loop. The digest loop hashes one chunk in each task, so its groups take turns.
func (r *Comparer) hashState(c *comparison) {
	options := c.hashComparison
	if options.GetReleasesStates() {
		r.config.State.ReleaseCheckpoints(c.position.Index)
	}
	snapshot := r.config.Applier.OpenSnapshot(storage.Marks{
		IsBackup: options.GetIsBackup(), BaseIndex: options.GetBackupBaseIndex(), IsCandidate: options.GetKeepsState(),
		IsTransfer: options.GetBeginsTransfer(),
	})
	if snapshot == nil {
		return
	}
	var hashChunk func()
	hashChunk = func() {
		digest, isLast, err := c.advanceDigest(snapshot, r.config.ChunkBytes)
		switch {
		case err != nil:
			err = fmt.Errorf("hash state at index %d: %w", c.position.Index, err)
			r.config.Host.Post(func() { r.config.Host.Fail(err) })
		case isLast:
			stepHashState.Record()
			r.config.Host.Post(func() { r.setOwnReport(c, statusHashed, digest) })
		case !c.isRemoved.Load():
			r.config.Host.ScheduleChunk(r.config.DigestLoop, snapshot.Position.Index, hashChunk)
			return
		}
		snapshot.Close()
	}
	r.config.DigestLoop.Post(hashChunk)
}
