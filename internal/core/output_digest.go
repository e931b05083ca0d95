package core

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/core/state"
)

// GetOutputDigest returns a running hash of everything that the applied entries
// let a leader release: audit roots, answers and channel messages. Replicas that
// have equal digests at one index have had equal outputs up to it. It detects
// faults, not attacks, so it is not cryptographic.
func (m *Machine) GetOutputDigest() uint64 { return m.metadata.OutputDigest }

// advanceOutputDigest requires that the entry's root has been computed and its receipts are complete.
func (m *Machine) advanceOutputDigest() {
	applied := &m.entry.Applied
	input := binary.LittleEndian.AppendUint64(m.scratch.KeyBuffer[:0], m.metadata.OutputDigest)
	input = append(input, m.ledger.GetTree().GetRoot()...)
	for index := range applied.Results {
		input = appendResult(input, &applied.Results[index])
	}
	for index := range applied.Completions {
		completion := &applied.Completions[index]
		input = appendResult(binary.AppendUvarint(input, completion.Attempt), &completion.Result)
	}
	for _, peer := range applied.ChangedChannels {
		input = append(input, m.channels.GetChannel(peer).GetSent().GetHash()...)
	}
	m.scratch.KeyBuffer, m.metadata.OutputDigest = input, xxhash.Sum64(input)
}

// appendResult appends what the audit root does not cover: a replayed record comes from the store and has
// no new leaf, a query's has no leaf and no tree size, and a decider's receipt names another root.
func appendResult(input []byte, result *state.Result) []byte {
	input = binary.AppendUvarint(append(input, byte(result.Code)), result.PendingAttempt)
	if result.Conflict {
		input = append(input, 1)
	}
	if record := result.Record; record != nil && (result.Replayed || record.Receipt.GetTreeSize() == 0 || record.HomeSequence != 0) {
		receipt, resultHash := record.Receipt, result.OmittedResultHash
		if !result.IsResultOmitted {
			resultHash = xxhash.Sum64(record.Result)
		}
		if record.HomeSequence != 0 {
			input = binary.AppendUvarint(binary.AppendUvarint(input, record.HomeSequence), uint64(receipt.GetPartition()))
		}
		for _, number := range []uint64{
			resultHash,
			receipt.GetEpoch(), receipt.GetLogIndex(), receipt.GetLeafIndex(), receipt.GetTreeSize(),
		} {
			input = binary.AppendUvarint(input, number)
		}
		input = append(append(input, receipt.GetAuditRoot()...), receipt.GetCodeHash()...)
		input = append(append(input, record.Rejection.GetCode()...), record.Rejection.GetMessage()...)
	}
	return input
}
