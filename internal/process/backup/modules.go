package backup

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
)

// stagedModules adds the order of deployments, which only the entries have, to a partition's versions.
type stagedModules struct {
	*modules.Table
	// stagings are those after the snapshot, in order.
	stagings []*backuppb.Staging
}

// ListStagedVersions returns the snapshot's versions, and then the later ones in order and with their times.
func (m *stagedModules) ListStagedVersions() []*wire.ModuleVersion {
	versions, positions := m.Table.ListStagedVersions(), map[*wire.ModuleVersion]int{}
	for _, version := range versions {
		index := slices.IndexFunc(m.stagings, func(staging *backuppb.Staging) bool {
			return bytes.Equal(staging.CodeHash, version.CodeHash)
		})
		if positions[version] = index; index >= 0 {
			version.DeployedUnixNanos = m.stagings[index].UnixNanos
		}
	}
	slices.SortStableFunc(versions, func(a, b *wire.ModuleVersion) int { return cmp.Compare(positions[a], positions[b]) })
	return versions
}
