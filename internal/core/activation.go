package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func (m *Machine) activateModule(activation *wire.ActivateModule) state.Result {
	version := m.modules.GetVersion(activation.CodeHash)
	if version == nil {
		return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "version %x is not staged", activation.CodeHash)
	}
	if !m.modules.SetActiveVersion(version, activation) {
		return state.Result{}
	}
	module := version.Manifest.Module
	for _, affected := range m.modules.ListModuleAndCallers(module) {
		expediteRetries(m.metadata, affected)
	}
	m.ledger.appendLeaf(&leafInput{
		kind:     audit.KindActivation,
		codeHash: activation.CodeHash,
		requestHash: m.scratch.Digester.AddString(module).AddUint64(activation.ControlEpoch).
			AddUint64(activation.ControlIndex).Sum(),
		seed:      m.entry.DeriveSeed(),
		unixNanos: m.metadata.LogUnixNanos,
	})
	return state.Result{}
}
