package backup

// This file applies entries in causal order. An entry with a channel batch waits
// until the sender's replay has sent the batch's messages and received those
// that it acknowledges. Progress on one partition never blocks another, so the
// result does not depend on scheduling: it is the latest consistent cut.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/replay"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

var (
	stepWaitForSender = probe.NewStep("backup.wait_for_sender")
	stepApplyArchived = probe.NewStep("backup.apply_archived_entry")
)

// pendingEntry is an entry of the backup or of the archive.
type pendingEntry struct {
	group.Entry
	// Exactly one of recorded and archived is set.
	recorded *backuppb.Position
	archived *ledger.Entry
	decoded  corepb.Entry
}

func (e *pendingEntry) getUnixNanos() int64 {
	if e.Epoch != nil {
		return e.Epoch.UnixNanos
	}
	return e.decoded.UnixNanos
}

func (e *pendingEntry) getTreeSize() uint64 {
	if e.archived != nil {
		return e.archived.TreeSize
	}
	return e.recorded.TreeSize
}

// channelProgress holds the sequences of one partition's end of a channel.
type channelProgress struct{ sent, received atomic.Uint64 }

// epochStart holds a partition's channels as they were when an epoch began. It is immutable.
type epochStart struct {
	epochID  uint64
	channels []channelProgress
	previous *epochStart
}

// partitionReplay is used by one goroutine at a time, except for epoch, lastEpochStart and channels.
type partitionReplay struct {
	*loadedGroup
	machine   *core.Machine
	modules   stagedModules
	readEntry func() (*pendingEntry, error, bool)
	// lineage is the archive's current history, or nil if it has none.
	lineage *ledger.Lineage
	// keptEpochs, if not nil, limit the history to the cut of an earlier restore.
	keptEpochs []ledger.KeptEpoch
	// archiveEpoch selects the lineage that continues the backup; 0 if none does.
	archiveEpoch uint64
	// isArchiveExcluded is true if the archived entries are only reported, so that it may be unreadable.
	isArchiveExcluded, isArchiveUnreadable bool
	// next has been read and not applied; nil if there is none.
	next *pendingEntry

	epoch          atomic.Uint64
	lastEpochStart atomic.Pointer[epochStart]
	// channels is indexed by peer.
	channels []channelProgress
}

// listEntries yields the backup's entries, and then those of the selected lineage.
func (p *partitionReplay) listEntries(ctx context.Context, archive Archive) iter.Seq2[*pendingEntry, error] {
	return func(yield func(*pendingEntry, error) bool) {
		yieldDecoded := func(entry *pendingEntry) bool {
			err := entry.decoded.UnmarshalVTUnsafe(entry.Data)
			if err != nil {
				err = fmt.Errorf("decode entry %d: %w", entry.Index, err)
			}
			return yield(entry, err) && err == nil
		}
		end := p.manifest.Snapshot
		for _, entry := range p.entries {
			if end = entry.Position; !yieldDecoded(&pendingEntry{Entry: convertEntry(entry), recorded: entry.Position}) {
				return
			}
		}
		if p.archiveEpoch == 0 {
			return
		}
		for entry, err := range archive.ReadEntries(ctx, p.id, p.archiveEpoch, ledger.Position{Index: end.Index, TreeSize: end.TreeSize}) {
			if err != nil {
				yield(nil, fmt.Errorf("%w: %w", ErrArchive, err))
				return
			}
			if !yieldDecoded(&pendingEntry{Entry: entry.Entry, archived: entry}) {
				return
			}
		}
	}
}

func (p *partitionReplay) checkRoot(expected *backuppb.Position) error {
	if tree := p.machine.GetTree(); tree.GetSize() != expected.TreeSize || !bytes.Equal(tree.GetRoot(), expected.AuditRoot) {
		return fmt.Errorf("the audit root at index %d is %x with %d leaves, expected %x with %d",
			expected.Index, tree.GetRoot(), tree.GetSize(), expected.AuditRoot, expected.TreeSize)
	}
	return nil
}

func (p *partitionReplay) publishChannel(peer group.ID) {
	if channel := p.machine.GetChannels().GetChannel(peer); int(peer) < len(p.channels) {
		p.channels[peer].sent.Store(channel.GetSent().GetSequence())
		p.channels[peer].received.Store(channel.GetReceived().GetSequence())
	}
}

// hasCauses reports whether every batch of the next entry could have been sent by the replayed partitions.
func (p *partitionReplay) hasCauses(partitions []*partitionReplay) bool {
	for _, item := range p.next.decoded.Items {
		batch := item.GetChannelBatch()
		if batch == nil {
			continue
		}
		if batch.Mismatch || int(batch.Sender) >= len(partitions) {
			return false
		}
		if sender := partitions[batch.Sender]; !p.acceptsEpoch(sender, batch) || !sender.hasReached(p.id, batch) {
			stepWaitForSender.Record()
			return false
		}
	}
	return true
}

// acceptsEpoch requires that sender has begun the epoch of batch, unless the restore skips that epoch.
// A batch that only compared the channel and agreed must not hold back what p did afterwards.
func (p *partitionReplay) acceptsEpoch(sender *partitionReplay, batch *corepb.ChannelBatch) bool {
	if sender.lineage != nil && slices.Contains(sender.lineage.SkippedEpochIDs, batch.SenderEpoch) {
		return len(batch.Messages) == 0 && !p.machine.GetChannels().IsMismatch(batch)
	}
	return sender.epoch.Load() >= batch.SenderEpoch
}

// hasReached reports whether p had the sequences of its batch to receiver within the batch's epoch.
// A later epoch gives the sequences that it has lost to other messages.
func (p *partitionReplay) hasReached(receiver group.ID, batch *corepb.ChannelBatch) bool {
	coversBatch := func(channels []channelProgress) bool {
		return channels[receiver].received.Load() >= batch.Received.GetSequence() &&
			channels[receiver].sent.Load() >= batch.Start.GetSequence()+uint64(len(batch.Messages))
	}
	// The sequences are read first, so the starts include the epoch that has written them.
	isReached := coversBatch(p.channels)
	for start := p.lastEpochStart.Load(); start != nil && start.epochID > batch.SenderEpoch; start = start.previous {
		isReached = isReached && coversBatch(start.channels)
	}
	return isReached
}

func (p *partitionReplay) recordEpochStart(epochID uint64) {
	start := &epochStart{epochID, make([]channelProgress, len(p.channels)), p.lastEpochStart.Load()}
	for peer := range p.channels {
		start.channels[peer].sent.Store(p.channels[peer].sent.Load())
		start.channels[peer].received.Store(p.channels[peer].received.Load())
	}
	p.lastEpochStart.Store(start)
}

func (p *partitionReplay) isNextExcluded(untilUnixNanos int64) bool {
	return p.next.archived != nil && p.isArchiveExcluded || p.next.getUnixNanos() > untilUnixNanos || !p.wasNextKept()
}

// wasNextKept is false if an earlier restore has discarded the next entry.
func (p *partitionReplay) wasNextKept() bool {
	epochID := p.epoch.Load()
	if p.next.Epoch != nil {
		epochID = p.next.Epoch.ID
	}
	return p.wasKept(epochID, p.next.Index)
}

// advance applies entries until one lacks its causes, is excluded, or none is left.
func (p *partitionReplay) advance(ctx context.Context, partitions []*partitionReplay, untilUnixNanos int64) (hasAdvanced bool, err error) {
	for ctx.Err() == nil {
		if p.next == nil {
			if p.next, err, _ = p.readEntry(); p.isArchiveExcluded && errors.Is(err, ErrArchive) {
				p.isArchiveUnreadable, err = true, nil
			}
			if p.next == nil || err != nil {
				return hasAdvanced, err
			}
		}
		if p.isNextExcluded(untilUnixNanos) || !p.hasCauses(partitions) {
			return hasAdvanced, nil
		}
		if err := p.applyEntry(p.next); err != nil {
			return hasAdvanced, err
		}
		p.next, hasAdvanced = nil, true
	}
	return hasAdvanced, ctx.Err()
}

func (p *partitionReplay) applyEntry(entry *pendingEntry) (err error) {
	if entry.Epoch != nil {
		p.recordEpochStart(entry.Epoch.ID)
	}
	var applied *state.Applied
	if entry.archived != nil {
		stepApplyArchived.Record()
		if applied, err = replay.Apply(p.machine, entry.archived); err != nil {
			err = fmt.Errorf("%w: %w", ErrArchive, err)
		}
	} else if applied, err = p.machine.Apply(entry.Entry); err == nil {
		err = p.checkRoot(entry.recorded)
	}
	if err != nil {
		return err
	}
	p.state.FinishEntry(storage.Position{Index: entry.Index, Term: entry.Term})
	p.modules.recordStagings(&entry.decoded)
	for _, peer := range applied.ChangedChannels {
		p.publishChannel(peer)
	}
	p.epoch.Store(p.machine.GetLineage().GetEpoch())
	return nil
}

// rollForward advances all partitions until none can, and then compares both ends of every channel.
func rollForward(ctx context.Context, partitions []*partitionReplay, untilUnixNanos int64, concurrency int) error {
	var hasAdvanced atomic.Bool
	for hasAdvanced.Store(true); hasAdvanced.Swap(false); {
		err := runForEach(ctx, concurrency, partitions, func(ctx context.Context, p *partitionReplay) error {
			hasPartitionAdvanced, err := p.advance(ctx, partitions, untilUnixNanos)
			if hasPartitionAdvanced {
				hasAdvanced.Store(true)
			}
			return describeGroupError(p.id, err)
		})
		if err != nil {
			return err
		}
	}
	for _, p := range partitions {
		for _, peer := range partitions {
			if peer != p && peer.machine.GetChannels().IsMismatch(p.machine.BuildChannelBatch(peer.id, 0, 0, 0)) {
				return fmt.Errorf("%w: partitions %d and %d disagree about their channel", ErrNoConsistentCut, p.id, peer.id)
			}
		}
		if err := p.machine.Err(); err != nil {
			return describeGroupError(p.id, err)
		}
	}
	return nil
}

// checkArchiveEnds returns how far the restored partitions count as archived. An
// archive that is not nil must reach as far, or it is truncated or an old copy.
func checkArchiveEnds(ctx context.Context, partitions []*partitionReplay, archive Archive) ([]ledger.End, error) {
	ends := make([]ledger.End, len(partitions))
	for index, p := range partitions {
		var err error
		if ends[index], err = ledger.ReadEnd(p.id, p.machine); err != nil {
			return nil, describeGroupError(p.id, err)
		}
		if archive != nil && ends[index].Index > 0 {
			if err := archive.CheckEnd(ctx, ends[index]); err != nil {
				return nil, fmt.Errorf("%w: %w", ErrArchive, err)
			}
		}
	}
	return ends, nil
}

func describeGroupError(id group.ID, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", formatGroup(id), err)
}
