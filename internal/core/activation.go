package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func (m *Machine) activateModule(activation *wire.ActivateModule) state.Result {
	version := m.modules.GetVersion(activation.CodeHash)
	if version == nil {
		return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "version %x is not staged", activation.CodeHash)
	}
	module := version.Manifest.Module
	replaced := m.modules.GetActiveVersion(module)
	if !m.modules.SetActiveVersion(version, activation) {
		return state.Result{}
	}
	m.floors.RecordActivation(replaced, version)
	m.jobs.Runs.RecordActivation(module)
	m.indexes.RecordActivation(version)
	for _, affected := range m.modules.ListModuleAndCallers(module) {
		sendqueue.ExpediteRetries(m.metadata, affected)
	}
	m.ledger.AppendLeaf(&auditlog.LeafInput{
		Kind:     audit.KindActivation,
		CodeHash: activation.CodeHash,
		RequestHash: m.scratch.Digester.AddString(module).AddUint64(activation.ControlEpoch).
			AddUint64(activation.ControlIndex).Sum(),
		Seed:      m.entry.DeriveSeed(),
		UnixNanos: m.metadata.LogUnixNanos,
	})
	return state.Result{}
}
