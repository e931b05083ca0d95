package core

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// MaxClockSkewNanos is the permitted difference between two nodes' clocks.
	MaxClockSkewNanos = state.MaxClockSkewNanos
)

// beginEpoch assumes that any suffix of the log may have been lost, unless the epoch is the genesis.
func (m *Machine) beginEpoch(epoch *group.Epoch) {
	record := lineage.EncodeEpoch(epoch)
	record.Forced = record.Forced && version.ForcedEpochs.AppliesAt(m.metadata.Version)
	m.losses.RecordMatchedTime()
	encoded := wire.Marshal(record)
	m.ledger.RecordEntry(state.LedgerEpochSuffix, encoded)
	archive := m.ledger.GetArchiveState()
	record.ArchivedIndex, record.ArchivedTreeSize = archive.ArchivedIndex, archive.ArchivedTreeSize
	m.lineage.EndTerm()
	m.lineage.AddEpoch(record)
	if !epoch.Genesis {
		m.raiseFence(max(epoch.UnixNanos, m.metadata.LogUnixNanos))
		m.outboxes.BeginReconciliation()
		m.channels.SummarizeComparisons()
		m.references.AwaitOwnVersion()
	}
	m.entry.Seed, m.entry.SeedNumber = encoded, 0
	requestHash := m.scratch.Digester.AddUint64(epoch.ID).AddUint64(uint64(m.metadata.FenceUnixNanos)).Sum()
	m.ledger.AppendLeaf(&auditlog.LeafInput{
		Kind: audit.KindEpoch, RequestHash: requestHash, Seed: m.entry.DeriveSeed(), UnixNanos: epoch.UnixNanos,
	})
}

// boundFirstReconciliation precedes the advance of the log time. A cold start before the first entry has
// no log time from which to reconcile, but no command that it may have lost is older than the cluster.
func boundFirstReconciliation(metadata *corepb.Metadata, entry *corepb.Entry) {
	if metadata.LogUnixNanos == 0 && metadata.ReconcileSinceUnixNanos != 0 && entry.CreatedUnixNanos > 0 {
		metadata.ReconcileSinceUnixNanos = min(entry.CreatedUnixNanos, entry.UnixNanos)
	}
}
