package wire

// CountBytes returns what the entry counts toward IndexScan.max_bytes.
func (e *IndexEntry) CountBytes() int { return len(e.Position) + len(e.Row) }

// IsPageFull reports whether a page ends after entryCount entries of byteCount bytes.
func (s *IndexScan) IsPageFull(entryCount, byteCount int) bool {
	return entryCount >= int(s.Limit) || byteCount >= int(s.MaxBytes)
}
