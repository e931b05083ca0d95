package wire

import "slices"

// CountBytes returns what the entry counts toward IndexScan.max_bytes.
func (e *IndexEntry) CountBytes() int { return len(e.Position) + len(e.Row) }

// IsPageFull reports whether a page ends after entryCount entries of byteCount bytes.
func (s *IndexScan) IsPageFull(entryCount, byteCount int) bool {
	return entryCount >= int(s.Limit) || byteCount >= int(s.MaxBytes)
}

// GetCutRead returns nil unless q is a request of a query at a cut. It accepts nil.
func (q *Query) GetCutRead() *CutRead { return q.GetIndexInputs().GetCutRead() }

// MergeModuleFloors returns the greatest floor of each module, and changes neither argument.
func MergeModuleFloors(known, added []*ModuleFloor) []*ModuleFloor {
	merged := slices.Clone(known)
	for _, floor := range added {
		if index := slices.IndexFunc(merged, func(other *ModuleFloor) bool { return other.Module == floor.Module }); index < 0 {
			merged = append(merged, floor)
		} else if floor.UnixNanos > merged[index].UnixNanos {
			merged[index] = floor
		}
	}
	return merged
}
