// Package causality finds the latest consistent cut of the partitions' histories.
//
// An entry with a channel batch is in the cut once its sender's part of the cut has sent the batch's messages,
// and has received those that it acknowledges. Progress of one partition never excludes an entry of another,
// so the result depends neither on the order of the calls nor on the point inside the cut from which they begin.
//
// Only execution shows what an entry sends. Partitions therefore execute ahead of the cut, without committing,
// and report a Trace. Waiting for the sender before each entry would cost a round trip between two machines
// for every message of the history.
package causality

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
)

var stepWaitForSender = probe.NewStep("backup.wait_for_sender")

// Frontier is the part of the cut that the traces so far prove. It is not safe for concurrent use.
type Frontier struct{ partitions []partition }

// channelEnd holds the sequences of one partition's end of a channel.
type channelEnd struct{ sent, received uint64 }

// epochStart holds a partition's channels as they were when an epoch began.
type epochStart struct {
	epochID  uint64
	channels []channelEnd
}

type partition struct {
	skippedEpochIDs []uint64
	// epochID, channels and epochStarts describe the partition at commitIndex. channels is indexed by peer.
	epochID     uint64
	channels    []channelEnd
	epochStarts []epochStart
	commitIndex uint64
	// pending are the traced entries after commitIndex, up to lastIndex.
	pending   []*backuppb.TracedEntry
	lastIndex uint64
	// waiters are the partitions whose first pending entry needs this one. isWaiting is set on each of them.
	waiters   []group.ID
	isWaiting bool
}

// NewFrontier takes, for each partition, the epochs that the restore skips.
func NewFrontier(skippedEpochIDs [][]uint64) *Frontier {
	f := &Frontier{partitions: make([]partition, len(skippedEpochIDs))}
	for id := range f.partitions {
		f.partitions[id] = partition{skippedEpochIDs: skippedEpochIDs[id], channels: make([]channelEnd, len(f.partitions))}
	}
	return f
}

// GetCommitIndex returns the index of the last entry of a partition that is known to be in the cut.
func (f *Frontier) GetCommitIndex(id group.ID) uint64 { return f.partitions[id].commitIndex }

// AddTrace continues the trace of a partition. It calls onAdvance for each partition whose commit index may have risen.
func (f *Frontier) AddTrace(id group.ID, trace *backuppb.Trace, onAdvance func(group.ID)) {
	traced := &f.partitions[id]
	traced.pending, traced.lastIndex = append(traced.pending, trace.GetEntries()...), trace.GetLastIndex()
	if traced.isWaiting {
		return
	}
	for queue := []group.ID{id}; len(queue) > 0; queue = queue[1:] {
		p := &f.partitions[queue[0]]
		p.isWaiting = false
		if f.acceptEntries(queue[0]) {
			queue, p.waiters = append(queue, p.waiters...), nil
		}
		onAdvance(queue[0])
	}
}

// acceptEntries moves the commit index up to the first entry that lacks a cause.
func (f *Frontier) acceptEntries(id group.ID) (hasAccepted bool) {
	p := &f.partitions[id]
	for ; len(p.pending) > 0; p.pending, hasAccepted = p.pending[1:], true {
		entry := p.pending[0]
		if missing := f.findMissingCause(id, entry.Dependencies); missing != nil {
			stepWaitForSender.Record()
			p.commitIndex, p.isWaiting = entry.PreviousIndex, true
			if int(missing.Sender) < len(f.partitions) {
				sender := &f.partitions[missing.Sender]
				sender.waiters = append(sender.waiters, id)
			}
			return hasAccepted
		}
		if entry.Epoch != 0 {
			p.epochID, p.epochStarts = entry.Epoch, append(p.epochStarts, epochStart{entry.Epoch, slices.Clone(p.channels)})
		}
		for _, channel := range entry.Channels {
			if int(channel.Peer) < len(p.channels) {
				p.channels[channel.Peer] = channelEnd{channel.Sent, channel.Received}
			}
		}
	}
	p.commitIndex = p.lastIndex
	return hasAccepted
}

// HasCauses reports whether the cut has what an entry of receiver depends on.
func (f *Frontier) HasCauses(receiver group.ID, dependencies []*backuppb.Dependency) bool {
	return f.findMissingCause(receiver, dependencies) == nil
}

func (f *Frontier) findMissingCause(receiver group.ID, dependencies []*backuppb.Dependency) *backuppb.Dependency {
	for _, dependency := range dependencies {
		if dependency.IsMismatch || int(dependency.Sender) >= len(f.partitions) {
			return dependency
		}
		if sender := &f.partitions[dependency.Sender]; !sender.hasEpoch(dependency) || !sender.hasReached(receiver, dependency) {
			return dependency
		}
	}
	return nil
}

// hasEpoch requires that p has begun the epoch of the batch, unless the restore skips that epoch.
// A batch that only compared the channel and agreed must not hold back what its receiver did afterwards.
func (p *partition) hasEpoch(dependency *backuppb.Dependency) bool {
	if slices.Contains(p.skippedEpochIDs, dependency.SenderEpoch) {
		return dependency.IsAgreeingComparison
	}
	return p.epochID >= dependency.SenderEpoch
}

// hasReached reports whether p had the sequences of its batch to receiver within the batch's epoch.
// A later epoch gives the sequences that it has lost to other messages.
func (p *partition) hasReached(receiver group.ID, dependency *backuppb.Dependency) bool {
	end := p.channels[receiver]
	for _, start := range slices.Backward(p.epochStarts) {
		if start.epochID <= dependency.SenderEpoch {
			break
		}
		end = channelEnd{min(end.sent, start.channels[receiver].sent), min(end.received, start.channels[receiver].received)}
	}
	return end.received >= dependency.Received && end.sent >= dependency.Sent
}

// ListDependencies describes the channel batches of entry, which machine has not applied yet.
func ListDependencies(machine *core.Machine, partitionCount int, entry *corepb.Entry) (dependencies []*backuppb.Dependency) {
	for _, item := range entry.Items {
		if batch := item.GetChannelBatch(); batch != nil {
			dependencies = append(dependencies, &backuppb.Dependency{
				Sender: batch.Sender, SenderEpoch: batch.SenderEpoch, IsMismatch: batch.Mismatch,
				Sent: batch.Start.GetSequence() + uint64(len(batch.Messages)), Received: batch.Received.GetSequence(),
				IsAgreeingComparison: len(batch.Messages) == 0 && int(batch.Sender) < partitionCount && !machine.GetChannels().IsMismatch(batch),
			})
		}
	}
	return dependencies
}
