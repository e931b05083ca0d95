package storage

// Scan visits the keys in [start, end) in order until visit returns false. The arguments are valid only during the call.
func (s *Snapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if !s.isScanned {
		// After a failed commit, the view lacks entries.
		if s.state.commitFrozen(); s.state.Err() != nil {
			return s.state.Err()
		}
		s.isScanned = true
	}
	return s.state.store.recordFault(s.segments.Scan(start, end, s.scanRows, visit))
}

func (s *Snapshot) scanRows(start, end []byte, visit visitFunc) error {
	return s.view.Scan(s.prefix.encodeKey(nil, start), s.prefix.encodeKey(nil, end),
		func(engineKey, value []byte) bool { return visit(engineKey[statePrefixBytes:], value) })
}
