package placement

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
)

// ComputeDigest identifies the table. Data directories store the result, so its format is fixed.
func (t *Table) ComputeDigest() string {
	encoded := fmt.Appendf(nil, "%d", t.RootPartitionCount)
	for _, name := range slices.Sorted(maps.Keys(t.NamedGroups)) {
		encoded = fmt.Appendf(encoded, " %x=%d", name, t.NamedGroups[name])
	}
	for _, split := range t.splits {
		encoded = fmt.Appendf(encoded, " %d>%x", split.Parent, split.UnitChildren)
	}
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:])
}
