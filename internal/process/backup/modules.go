package backup

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
)

// stagedModules adds the order of deployments, which only the entries have, to a partition's versions.
type stagedModules struct {
	*modules.Table
	// stagings are those after the snapshot, in order, without manifests.
	stagings []*wire.ModuleVersion
}

func (m *stagedModules) recordStagings(entry *corepb.Entry) {
	for _, item := range entry.Items {
		if stage := item.GetStageModule(); stage != nil {
			staging := &wire.ModuleVersion{CodeHash: bytes.Clone(stage.CodeHash), DeployedUnixNanos: entry.UnixNanos}
			m.stagings = append(m.stagings, staging)
		}
	}
}

// ListStagedVersions returns the snapshot's versions, and then the later ones in order and with their times.
func (m *stagedModules) ListStagedVersions() []*wire.ModuleVersion {
	versions, positions := m.Table.ListStagedVersions(), map[*wire.ModuleVersion]int{}
	for _, version := range versions {
		index := slices.IndexFunc(m.stagings, func(staging *wire.ModuleVersion) bool {
			return bytes.Equal(staging.CodeHash, version.CodeHash)
		})
		if positions[version] = index; index >= 0 {
			version.DeployedUnixNanos = m.stagings[index].DeployedUnixNanos
		}
	}
	slices.SortStableFunc(versions, func(a, b *wire.ModuleVersion) int { return cmp.Compare(positions[a], positions[b]) })
	return versions
}
