package auditlog

// The ledger holds the inputs of each entry, and only digests of its outputs. Recomputing the outputs needs
// the state of that time, so the change feed stores them: in blocks beside the ledger, archived with it.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// A block takes no further record once it has maxChangeBlockBytes.
	maxChangeBlockBytes = 64 << 10
	// A Segment takes no further entry once it has maxSegmentChangeBytes of blocks.
	maxSegmentChangeBytes = 4 << 20
)

// ChangeLog stores one record for each leaf while the feed is enabled.
//
// The feed is off by default, because recording adds bytes and CPU time to every command, which a cluster without
// a consumer would spend for nothing. Enable it before the first change that a consumer needs.
// journal/change-feed.md has the measurements.
type ChangeLog struct {
	state wire.FeedState
	// IsRecording is state.IsEnabled as it was before the current entry, so that an entry has all its records or none.
	IsRecording    bool
	isStateChanged bool

	metadata *corepb.Metadata
	buffers  *state.BufferSlot
	scratch  *Scratch
	store    *state.Store
	entry    *state.Entry
	lineage  *lineage.Lineage
}

func makeChangeKey(endLeafIndex uint64) []byte {
	return appendChangeKey(make([]byte, 0, 10), endLeafIndex)
}

func appendChangeKey(buffer []byte, endLeafIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, kv.LedgerPrefix, state.LedgerChangePrefix), endLeafIndex)
}

// LoadChangeLog reads the state of the feed.
func (l *Ledger) LoadChangeLog() {
	c := &l.changes
	c.metadata, c.buffers, c.store, c.entry, c.lineage = l.metadata, l.buffers, l.store, l.entry, l.lineage
	c.store.ReadRecord([]byte{state.FeedStateKey}, &c.state)
	c.IsRecording = c.state.IsEnabled
}

// GetState returns the state after the last entry. The caller must not modify it.
func (c *ChangeLog) GetState() *wire.FeedState { return &c.state }

// IsFeedAction reports whether action enables or disables the feed.
func IsFeedAction(action wire.EffectAction) bool {
	return action == wire.EffectAction_EFFECT_ACTION_ENABLE_FEED || action == wire.EffectAction_EFFECT_ACTION_DISABLE_FEED
}

// ApplyFeedAction takes effect after the current entry.
func (c *ChangeLog) ApplyFeedAction(action wire.EffectAction) {
	c.state.IsEnabled, c.isStateChanged = action == wire.EffectAction_EFFECT_ACTION_ENABLE_FEED, true
}

// RecordVersion precedes the change of Metadata.version to that of an entry.
func (c *ChangeLog) RecordVersion(entryVersion uint32) {
	if c.metadata.Version != 0 && version.RowChecksums.BeginsBetween(c.metadata.Version, entryVersion) {
		c.state.HasUncheckedRows, c.isStateChanged = true, true
	}
}

// recordLeaf begins the record of the leaf at leafIndex. It requires IsRecording.
func (c *ChangeLog) recordLeaf(leafIndex uint64, input *LeafInput) {
	encoder, outcome := &c.scratch.changeEncoder, input.Outcome
	if encoder.GetSize() >= maxChangeBlockBytes {
		c.storeBlock()
	}
	if encoder.GetSize() == 0 {
		encoder.BeginBlock(c.lineage.GetEpoch(), session.PackIndex(c.metadata.Term, c.entry.Index), leafIndex)
	}
	encoder.BeginRecord(input.Kind, input.UnixNanos, input.CommandID, input.Handler, input.Home)
	if len(input.CodeHash) > 0 && audit.Hash(input.CodeHash) != (audit.Hash{}) {
		encoder.AddCode(audit.Hash(input.CodeHash))
	}
	for codeHash := range slices.Chunk(outcome.GetCalleeCodeHashes(), len(audit.Hash{})) {
		encoder.AddCode(audit.Hash(codeHash))
	}
	if len(input.Caller) > 0 {
		encoder.AddCaller(input.Caller)
	}
	if referenceVersion := outcome.GetReferenceVersion(); referenceVersion != 0 {
		encoder.AddReferenceVersion(referenceVersion)
	}
	// Only the record that its receipt names has the answer of a cross-partition command.
	if rejection := outcome.GetRejection(); rejection != nil && input.Kind != audit.KindDecision && input.Kind != audit.KindParticipant {
		encoder.AddRejection(rejection)
	} else if input.Kind == audit.KindCommand {
		encoder.AddResult(outcome.GetResult())
	}
	if len(outcome.GetDeciderLeafHash()) > 0 {
		encoder.AddDecision(outcome.Decider, outcome.DeciderLeafIndex)
	}
	if input.Intent != nil {
		encoder.AddEffectResult(input.Intent)
	}
}

// RecordChanges adds this partition's share of an outcome to the record of the last leaf. It requires IsRecording.
func (c *ChangeLog) RecordChanges(outcome *corepb.Outcome) {
	encoder := &c.scratch.changeEncoder
	for _, write := range outcome.GetWrites() {
		switch table, isDeleted := state.GetRowTable(write.Key), len(write.Value) == 0; {
		case string(table) == state.EffectKeyTable:
		case string(table) == runner.TimerTable && isDeleted:
			encoder.AddCancelledTimer(write.Key[1:])
		case string(table) == runner.TimerTable:
			send := &corepb.Send{}
			c.store.CheckDecoded(write.Key, send, send.UnmarshalVTUnsafe(write.Value[1:]))
			encoder.AddTimer(write.Key[1:], send.DueUnixNanos, send.Command)
		case isDeleted:
			encoder.AddDelete(write.Key[1:])
		default:
			encoder.AddPut(write.Key[1:], write.Value[1:])
		}
	}
	for _, intent := range outcome.GetIntents() {
		encoder.AddEffect(intent)
	}
	for _, send := range outcome.GetSends() {
		if len(send.TimerRowKey) == 0 {
			encoder.AddSend(send.SenderModule, send.Command)
		}
	}
}

// storeBlock adds the block to the output digest, so a released entry has the blocks of a majority.
func (c *ChangeLog) storeBlock() {
	block := c.scratch.changeEncoder.FinishBlock()
	c.buffers.KeyBuffer = appendChangeKey(c.buffers.KeyBuffer[:0], feed.GetHeader(block).EndLeafIndex)
	c.store.Set(c.buffers.KeyBuffer, block)
	c.metadata.Archive.BacklogBytes += uint64(len(block))
	c.metadata.OutputDigest ^= feed.GetChecksum(block)
}

// FinishEntry precedes advanceOutputDigest. treeSize includes the entry's leaves.
func (c *ChangeLog) FinishEntry(treeSize uint64) {
	if c.IsRecording && c.scratch.changeEncoder.GetSize() > 0 {
		c.storeBlock()
	}
	if !c.isStateChanged {
		return
	}
	if c.state.IsEnabled && !c.IsRecording {
		c.state.Start = &wire.FeedPosition{
			Epoch: c.lineage.GetEpoch(), Term: c.metadata.Term, LogIndex: c.entry.Index, LeafIndex: treeSize,
		}
	} else if !c.state.IsEnabled && c.IsRecording {
		c.state.EndTreeSize = treeSize
	}
	c.IsRecording, c.isStateChanged = c.state.IsEnabled, false
	c.store.WriteRecord([]byte{state.FeedStateKey}, &c.state)
}

// pruneBlocks precedes the change of Metadata.archive by a mark, and deletes the blocks that the previous mark covered.
// The newest segment thus stays local, and a consumer that keeps up never reads the archive.
func (c *ChangeLog) pruneBlocks() {
	prunedSize, archivedSize := c.state.PrunedTreeSize, c.metadata.Archive.ArchivedTreeSize
	if prunedSize < archivedSize && (c.IsRecording || prunedSize < c.state.EndTreeSize) {
		c.store.DeleteRange(makeChangeKey(prunedSize+1), makeChangeKey(archivedSize+1))
		c.state.PrunedTreeSize, c.isStateChanged = archivedSize, true
	}
}

// ScanBlocks visits the local blocks that end after leafIndex, until visit returns false.
// A block is valid only during the call. Check Err afterwards.
func (c *ChangeLog) ScanBlocks(leafIndex uint64, visit func(header feed.BlockHeader, block []byte) bool) {
	end := []byte{kv.LedgerPrefix, state.LedgerChangePrefix + 1}
	c.store.Scan(makeChangeKey(leafIndex+1), end, func(_, block []byte) bool {
		header, err := feed.VerifyBlock(block)
		if err != nil {
			c.store.Checksums.RecordCorruption()
		}
		return err == nil && visit(header, block)
	})
}

// readSegmentChanges drops the entries whose blocks do not fit.
func (c *ChangeLog) readSegmentChanges(segment *Segment) {
	if c.state.Start == nil {
		return
	}
	lastIndex, byteCount := segment.Entries[len(segment.Entries)-1].Index, 0
	c.ScanBlocks(segment.FirstLeafIndex, func(header feed.BlockHeader, block []byte) bool {
		if header.LogIndex > lastIndex {
			return false
		}
		segment.ChangeBlocks = append(segment.ChangeBlocks, bytes.Clone(block))
		if byteCount += len(block); byteCount >= maxSegmentChangeBytes {
			lastIndex = header.LogIndex
		}
		return true
	})
	segment.Entries = slices.DeleteFunc(segment.Entries, func(entry group.Entry) bool { return entry.Index > lastIndex })
}

// trimChangeBlocks drops the blocks after Mark.LastIndex, and adds the others to Mark.ByteCount.
func (s *Segment) trimChangeBlocks() {
	s.ChangeBlocks = slices.DeleteFunc(s.ChangeBlocks, func(block []byte) bool {
		return feed.GetHeader(block).LogIndex > s.Mark.LastIndex
	})
	for _, block := range s.ChangeBlocks {
		s.Mark.ByteCount += uint64(len(block))
	}
}
