package core

import (
	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/wire"
)

// leafInput is what one audit leaf binds.
type leafInput struct {
	kind        audit.LeafKind
	commandID   []byte
	codeHash    []byte
	requestHash audit.Hash
	seed        audit.Hash
	unixNanos   int64
	// outcome holds the result and the changes; nil if there are none.
	outcome *corepb.Outcome
}

// getFirstSeedNumber gives each item its own range, so that its seeds do not depend on earlier items.
func getFirstSeedNumber(itemIndex int) uint64 { return uint64(itemIndex) << 32 }

// computeSeed returns a seed of the entry. One seed reveals nothing about another.
func (m *Machine) computeSeed(number uint64) audit.Hash {
	return m.digester.AddBytes(m.entry.seed).AddUint64(number + 1).Sum()
}

// deriveSeed returns the entry's next seed.
func (m *Machine) deriveSeed() audit.Hash {
	m.entry.seedNumber++
	return m.computeSeed(m.entry.seedNumber - 1)
}

func (m *Machine) appendLeaf(input *leafInput) (uint64, audit.Hash) {
	leaf := audit.Leaf{
		Kind:      input.kind,
		Partition: uint16(m.config.Partition),
		Epoch:     m.GetEpoch(),
		LogIndex:  m.appliedIndex,
		UnixNanos: input.unixNanos,
	}
	copy(leaf.CommandID[:], input.commandID)
	copy(leaf.CodeHash[:], input.codeHash)
	salt := m.digester.AddString("salt").AddBytes(input.seed[:]).Sum()
	copy(leaf.Salt[:], salt[:])

	outcome := input.outcome
	leaf.RequestDigest = m.digester.DigestRequest(&leaf, &input.requestHash)
	leaf.ResultDigest = m.digester.DigestResult(&leaf, outcome.GetResult(), outcome.GetRejection())
	m.digester.AddBytes(input.seed[:]).AddUint64(uint64(len(outcome.GetWrites())))
	for _, write := range outcome.GetWrites() {
		m.digester.AddBytes(write.Key).AddBytes(write.Value)
	}
	for _, intent := range outcome.GetIntents() {
		m.digester.AddString(intent.Key).AddString(intent.Gateway).AddBytes(intent.Payload)
	}
	for _, send := range outcome.GetSends() {
		command := send.Command
		m.digester.AddBytes(command.Id).AddString(command.Module).AddString(command.Handler).AddBytes(command.Payload)
	}
	leaf.ChangeDigest = m.digester.Sum()

	if leafHash := outcome.GetDeciderLeafHash(); len(leafHash) > 0 {
		leaf.Decision = audit.LeafReference{Partition: uint16(outcome.Decider), LeafIndex: outcome.DeciderLeafIndex}
		copy(leaf.Decision.LeafHash[:], leafHash)
	}
	return m.tree.Append(&leaf)
}

// commitOutcome appends the leaf of input, applies its changes and returns the leaf's index.
func (m *Machine) commitOutcome(input *leafInput) uint64 {
	leafIndex, _ := m.appendLeaf(input)
	m.applyChanges(input.outcome, input.codeHash, leafIndex)
	return leafIndex
}

func (m *Machine) applyChanges(outcome *corepb.Outcome, codeHash []byte, leafIndex uint64) {
	for _, write := range outcome.GetWrites() {
		if len(write.Value) == 0 {
			m.store.Delete(write.Key)
		} else {
			m.store.Set(write.Key, write.Value)
		}
	}
	for _, intent := range outcome.GetIntents() {
		m.addIntent(intent, codeHash, leafIndex)
	}
	for _, send := range outcome.GetSends() {
		m.queueSend(send)
	}
}

// commitRequest commits a deduplicated request and returns its answer.
func (m *Machine) commitRequest(identity requestIdentity, input *leafInput) Result {
	input.commandID, input.requestHash = identity.id, identity.requestHash
	leafIndex := m.commitOutcome(input)
	added := m.addDedupRecord(identity)
	added.receipt = wire.Receipt{Partition: uint32(m.config.Partition), Epoch: m.GetEpoch(), LogIndex: m.appliedIndex, LeafIndex: leafIndex, CodeHash: input.codeHash}
	added.Result, added.Rejection, added.Receipt = input.outcome.GetResult(), input.outcome.GetRejection(), &added.receipt
	return Result{Record: &added.DedupRecord, RequestID: [commandIDBytes]byte(identity.id)}
}
