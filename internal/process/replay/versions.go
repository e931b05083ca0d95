package replay

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// VersionUse counts the commands and effect results that name one module version.
type VersionUse struct {
	Module   string
	CodeHash execution.CodeHash
	RunCount uint64
}

// countVersions counts a cross-partition command only on its decider.
func (r *Report) countVersions(modules *modules.Table, leaves [][]byte) {
	for _, encoded := range leaves {
		leaf, err := audit.ParseLeaf(encoded)
		if err != nil || leaf.Kind == audit.KindActivation || leaf.Decision != (audit.LeafReference{}) {
			continue
		}
		for _, codeHash := range append(leaf.CalleeCodeHashes, leaf.CodeHash) {
			if module := modules.GetModuleName(codeHash[:]); module != "" {
				r.Versions[codeHash] = VersionUse{module, codeHash, r.Versions[codeHash].RunCount + uint64(max(len(leaf.MaskedResults), 1))}
			}
		}
	}
}

// SumVersions returns the versions of all reports, by module and code hash.
func SumVersions(reports []Report) []VersionUse {
	sums := map[execution.CodeHash]VersionUse{}
	for _, report := range reports {
		for codeHash, use := range report.Versions {
			use.RunCount += sums[codeHash].RunCount
			sums[codeHash] = use
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b VersionUse) int {
		return cmp.Or(cmp.Compare(a.Module, b.Module), bytes.Compare(a.CodeHash[:], b.CodeHash[:]))
	})
}
