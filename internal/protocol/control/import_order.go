package control

// A restore recovers many deployments at once. A caller that became active before
// its callee would reject valid commands, so it follows the callee in the list and waits for it.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/control/controlpb"
)

func (m *machine) importsModule(caller, callee *controlpb.PendingDeployment) bool {
	return slices.ContainsFunc(m.findModule(caller.Module).GetVersions(), func(version *wire.ModuleVersion) bool {
		return bytes.Equal(version.CodeHash, caller.CodeHash) &&
			slices.ContainsFunc(version.Manifest.GetImports(), func(i *wire.Import) bool { return i.Module == callee.Module })
	})
}

// importsAny reports whether caller imports the module of one of others.
func (m *machine) importsAny(caller *controlpb.PendingDeployment, others []*controlpb.PendingDeployment) bool {
	return slices.ContainsFunc(others, func(other *controlpb.PendingDeployment) bool { return m.importsModule(caller, other) })
}

// sortCalleesFirst breaks a cycle of imports at its first deployment.
func (m *machine) sortCalleesFirst() {
	remaining := m.state.Pending
	for m.state.Pending = nil; len(remaining) > 0; {
		index := max(0, slices.IndexFunc(remaining, func(pending *controlpb.PendingDeployment) bool {
			return !m.importsAny(pending, remaining)
		}))
		m.state.Pending = append(m.state.Pending, remaining[index])
		remaining = slices.Delete(remaining, index, index+1)
	}
}
