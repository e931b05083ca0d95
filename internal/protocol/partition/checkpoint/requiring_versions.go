package checkpoint

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// listRequiringVersions returns the value of segment.RequiringVersions. Check machine.Err afterwards.
func listRequiringVersions(machine *core.Machine, segment *auditlog.Segment) (versions []*wire.ModuleVersion) {
	for _, leaf := range audit.ListLeavesOfKind(segment.Leaves, audit.KindActivation) {
		if version := machine.GetModules().GetVersion(leaf.CodeHash[:]); version != nil && len(version.Manifest.Required) > 0 {
			versions = append(versions, &wire.ModuleVersion{
				CodeHash: leaf.CodeHash[:], DeployedUnixNanos: leaf.UnixNanos,
				Manifest: &wire.Manifest{Module: version.Manifest.Module, Required: slices.Clone(version.Manifest.Required)},
			})
		}
	}
	return versions
}
