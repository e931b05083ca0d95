// Package reference publishes each change of the reference tables to every partition.
package reference

// Reference tables. One partition, the owner, has the master rows of all of them, as ordinary entities.
// Every partition has a copy, which handlers read without a lock. One version number covers all tables.
//
// A command that changes master rows is decided at once, and stays an undecided attempt while it is published:
//
//  1. The owner sends the changed rows to each partition, which stages them. No handler sees them.
//  2. Once all have staged them, the owner activates the version, and tells the others.
//  3. Once all have activated it, the command commits, and its receipt is returned.
//
// Every channel message names its sender's version, and the receiver activates that version before it applies
// the message. It can always do so, because of step 1. No handler therefore combines an old version with a row that was
// computed from a new one, and no command waits for a publication. Sending the rows in one step would need such a wait;
// locking the table on every partition would stop all readers when the owner fails.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/sdk/limits"
)

const (
	// masterKeyInfix lies between the table's name and the row key, in the key of a master row.
	masterKeyInfix = ":" + schema.ReferenceEntityID + "\x00" + schema.ReferenceTableName + "\x00"
	// maxStagingBytes bounds the copies of an update that are unacknowledged, and so the work of one entry.
	// One copy is always allowed.
	maxStagingBytes = 4 << 20
)

// The second byte of keys under PublicationPrefix.
const (
	stagedUpdateSuffix   = 's' // -> ReferenceUpdate
	decidedOutcomeSuffix = 'o' // -> Outcome of the command that is being published, on the owner
	// table -> its counted bytes, as a varint after RowFormat, on the owner
	tableSizeSuffix = state.ReferenceSizeSuffix
)

var (
	stepStageReference         = probe.NewStep("core.stage_reference_version")
	stepActivateReference      = probe.NewStep("core.activate_reference_version")
	stepActivateReferenceEarly = probe.NewStep("core.activate_reference_version_from_peer")
)

// Publisher stages and activates versions of the reference tables. It writes Metadata.references.
type Publisher struct {
	// NeedsDecidingEntry is true from a decision whose leaf is the receipt until the end of its entry.
	NeedsDecidingEntry bool

	partition group.ID
	metadata  *corepb.Metadata
	store     *state.Store
	locator   *state.Locator
	entry     *state.Entry
	ledger    *auditlog.Ledger
	channels  *channels.Table
	runner    *runner.Runner
}

// NewPublisher returns a Publisher that has not read the store.
func NewPublisher(base state.Base, ledger *auditlog.Ledger, peers *channels.Table, handlers *runner.Runner) Publisher {
	return Publisher{
		partition: base.Partition, metadata: base.Metadata, store: base.Store, locator: base.Locator, entry: base.Entry,
		ledger: ledger, channels: peers, runner: handlers,
	}
}

func makeTableSizeKey(table string) []byte {
	return append([]byte{state.PublicationPrefix, tableSizeSuffix}, table...)
}

// countReferenceBytes returns what a row with the stored value, which is empty if it is absent, adds to its table.
func countReferenceBytes(key, stored []byte) int64 {
	if len(stored) == 0 {
		return 0
	}
	return int64(len(key) + len(stored) - 1 + limits.ReferenceRowOverheadBytes)
}

// Changes are the differences between a run's writes and the master rows.
type Changes struct {
	// Rows have the keys of the copies.
	Rows []*corepb.Row
	// bytesByTable holds the new sizes of the changed tables.
	bytesByTable map[string]int64
}

// FindChanges returns a ruleError if writes take a table above its limit.
func (p *Publisher) FindChanges(writes []*corepb.Row) (Changes, error) {
	changes := Changes{bytesByTable: map[string]int64{}}
	for _, write := range writes {
		table, key, isMasterRow := bytes.Cut(write.Key[1:], []byte(masterKeyInfix))
		stored := p.store.Get(write.Key)
		if isMasterRow && bytes.IndexByte(table, 0) < 0 && !bytes.Equal(stored, write.Value) {
			changes.Rows = append(changes.Rows, &corepb.Row{Key: state.AppendReferenceKey(nil, table, key), Value: write.Value})
			changes.bytesByTable[string(table)] += countReferenceBytes(key, write.Value) - countReferenceBytes(key, stored)
		}
	}
	for _, table := range slices.Sorted(maps.Keys(changes.bytesByTable)) {
		if stored := p.store.Get(makeTableSizeKey(table)); stored != nil {
			byteCount, _ := binary.Varint(stored[1:])
			changes.bytesByTable[table] += byteCount
		}
		if byteCount := changes.bytesByTable[table]; byteCount > limits.MaxReferenceTableBytes {
			return Changes{}, runner.NewRuleError(
				"reference table %s would have %d bytes, limit is %d", table, byteCount, limits.MaxReferenceTableBytes)
		}
	}
	return changes, nil
}

// BeginPublication runs on the owner, with a decided outcome that names its attempt and the next version.
func (p *Publisher) BeginPublication(decision *auditlog.LeafInput, changes Changes) {
	outcome := decision.Outcome
	p.NeedsDecidingEntry = decision.Kind == audit.KindCommand
	p.store.WriteRecord([]byte{state.PublicationPrefix, decidedOutcomeSuffix}, outcome)
	for _, table := range slices.Sorted(maps.Keys(changes.bytesByTable)) {
		p.store.Set(makeTableSizeKey(table), binary.AppendVarint([]byte{state.RowFormat}, changes.bytesByTable[table]))
	}
	update := &corepb.ReferenceUpdate{
		Version: outcome.ReferenceVersion, Rows: changes.Rows,
		CommandId: decision.CommandID, CodeHash: decision.CodeHash, RequestHash: decision.RequestHash[:],
		UnixNanos: outcome.UnixNanos, DeciderLeafIndex: outcome.DeciderLeafIndex, DeciderLeafHash: outcome.DeciderLeafHash,
	}
	p.stageUpdate(update)
	p.sendUpdate(update, max(1, maxStagingBytes/update.SizeVT()))
}

// StoreDecidingEntry completes the outcome of a publication that the current entry has begun.
func (p *Publisher) StoreDecidingEntry(entry *corepb.DecidingEntry) {
	if p.NeedsDecidingEntry {
		outcome := &corepb.Outcome{DecidingEntry: entry}
		p.readPublicationRecord(decidedOutcomeSuffix, outcome)
		p.store.WriteRecord([]byte{state.PublicationPrefix, decidedOutcomeSuffix}, outcome)
	}
	p.NeedsDecidingEntry = false
}

func (p *Publisher) getOwner() group.ID {
	return p.locator.GetPartition(state.ReferenceOwnerEntity)
}

// GetPeerCount counts the other partitions.
func (p *Publisher) GetPeerCount() uint32 {
	return uint32(p.locator.Placement.GetPartitionCount() - 1)
}

// getPeer numbers the other partitions from 0.
func (p *Publisher) getPeer(peerIndex uint32) group.ID {
	return group.ID((uint32(p.partition) + 1 + peerIndex) % (p.GetPeerCount() + 1))
}

// sendUpdate sends update to the next maxPeerCount peers that have not been sent it.
func (p *Publisher) sendUpdate(update *corepb.ReferenceUpdate, maxPeerCount int) {
	message := &corepb.ChannelMessage{Body: &corepb.ChannelMessage_ReferenceUpdate{ReferenceUpdate: update}}
	for references := p.metadata.References; maxPeerCount > 0 && references.SentCount < p.GetPeerCount(); maxPeerCount-- {
		p.channels.SendMessage(p.getPeer(references.SentCount), message)
		references.SentCount++
	}
}

func (p *Publisher) sendNotice(peer group.ID, notice corepb.ReferenceNotice) {
	p.channels.SendMessage(peer,
		&corepb.ChannelMessage{Body: &corepb.ChannelMessage_ReferenceNotice{ReferenceNotice: notice}})
}

func (p *Publisher) stageUpdate(update *corepb.ReferenceUpdate) {
	stepStageReference.Record()
	p.store.WriteRecord([]byte{state.PublicationPrefix, stagedUpdateSuffix}, update)
	p.metadata.References = &corepb.ReferenceState{Version: update.Version - 1, IsStaged: true}
}

// readPublicationRecord reads a record that must exist. Its fields alias the stored value.
func (p *Publisher) readPublicationRecord(suffix byte, record interface{ UnmarshalVTUnsafe([]byte) error }) {
	if !p.store.ReadAliasedRecord([]byte{state.PublicationPrefix, suffix}, record) {
		p.store.RecordFault(
			fmt.Errorf("%T after reference version %d is missing", record, p.metadata.References.GetVersion()))
	}
}

// activateStagedUpdate makes the staged version the one that handlers read.
func (p *Publisher) activateStagedUpdate() {
	stepActivateReference.Record()
	update := &corepb.ReferenceUpdate{}
	p.readPublicationRecord(stagedUpdateSuffix, update)
	for _, row := range update.Rows {
		p.store.ApplyWrite(row)
		p.runner.DiscardReferenceIndex(row.Key)
	}
	p.store.Delete([]byte{state.PublicationPrefix, stagedUpdateSuffix})
	p.metadata.References = &corepb.ReferenceState{Version: update.Version}
	owner := p.getOwner()
	if p.partition == owner {
		for peerIndex := range p.GetPeerCount() {
			p.sendNotice(p.getPeer(peerIndex), corepb.ReferenceNotice_REFERENCE_NOTICE_ACTIVATE)
		}
		return
	}
	p.ledger.AppendLeaf(&auditlog.LeafInput{
		Kind: audit.KindParticipant, CommandID: update.CommandId, CodeHash: update.CodeHash,
		RequestHash: auditlog.ConvertToHash(update.RequestHash), Seed: p.entry.DeriveSeed(), UnixNanos: update.UnixNanos,
		Outcome: &corepb.Outcome{
			Decider: uint32(owner), DeciderLeafIndex: update.DeciderLeafIndex, DeciderLeafHash: update.DeciderLeafHash,
			ReferenceVersion: update.Version,
		},
	})
	p.sendNotice(owner, corepb.ReferenceNotice_REFERENCE_NOTICE_ACTIVATED)
}

// AdoptVersion precedes the application of message. Like the methods below, it ignores a version
// that is out of sequence: only lost history causes one, and the channel with the owner reports that.
func (p *Publisher) AdoptVersion(message *corepb.ChannelMessage) {
	if references := p.metadata.References; references.GetIsStaged() && message.ReferenceVersion == references.Version+1 {
		if message.GetReferenceNotice() != corepb.ReferenceNotice_REFERENCE_NOTICE_ACTIVATE {
			stepActivateReferenceEarly.Record()
		}
		p.activateStagedUpdate()
	}
}

// ApplyUpdate stages the update to the next version, and tells the owner. It ignores any other.
func (p *Publisher) ApplyUpdate(update *corepb.ReferenceUpdate) {
	if update.Version == p.metadata.References.GetVersion()+1 {
		p.stageUpdate(update)
		p.sendNotice(p.getOwner(), corepb.ReferenceNotice_REFERENCE_NOTICE_STAGED)
	}
}

// ApplyNotice counts the notice of a peer at senderVersion. It returns what AdvancePublication does.
func (p *Publisher) ApplyNotice(notice corepb.ReferenceNotice, senderVersion uint64) *corepb.Outcome {
	references, expected := p.metadata.References, corepb.ReferenceNotice_REFERENCE_NOTICE_ACTIVATED
	if references.GetIsStaged() {
		expected = corepb.ReferenceNotice_REFERENCE_NOTICE_STAGED
	}
	if references == nil || notice != expected || senderVersion != references.Version {
		return nil
	}
	if references.NoticeCount++; references.IsStaged && references.SentCount < p.GetPeerCount() {
		update := &corepb.ReferenceUpdate{}
		p.readPublicationRecord(stagedUpdateSuffix, update)
		p.sendUpdate(update, 1)
	}
	return p.AdvancePublication()
}

// AdvancePublication runs on the owner. It returns the decided outcome if the publication has ended, and else nil.
func (p *Publisher) AdvancePublication() *corepb.Outcome {
	if references := p.metadata.References; references.IsStaged && references.NoticeCount == p.GetPeerCount() {
		p.activateStagedUpdate()
	}
	references := p.metadata.References
	if references.IsStaged || references.NoticeCount < p.GetPeerCount() {
		return nil
	}
	references.NoticeCount = 0
	outcome := &corepb.Outcome{}
	p.readPublicationRecord(decidedOutcomeSuffix, outcome)
	p.store.Delete([]byte{state.PublicationPrefix, decidedOutcomeSuffix})
	return outcome
}
