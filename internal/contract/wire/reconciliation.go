package wire

// FindReconciliationStart returns the earliest time at which lost history may have sent the key of the intent with
// sequence, or 0 if it is under no reconciliation. intentSinceUnixNanos is its Intent.ReconcileSinceUnixNanos.
func (s *OutboxState) FindReconciliationStart(sequence uint64, intentSinceUnixNanos int64) int64 {
	since := SelectEarlierStart(s.GetReconcileSinceUnixNanos(), intentSinceUnixNanos)
	for _, ended := range s.GetEndedReconciliations() {
		if sequence <= ended.LastSequence {
			since = SelectEarlierStart(since, ended.SinceUnixNanos)
		}
	}
	return since
}

// FindEndedReconciliationStart returns the earliest start of an ended reconciliation that overlaps any of causes, or 0.
func (s *OutboxState) FindEndedReconciliationStart(causes []*CausePeriod) (since int64) {
	for _, ended := range s.GetEndedReconciliations() {
		for _, cause := range causes {
			if cause.StartUnixNanos < ended.EndUnixNanos && cause.StartUnixNanos+cause.DurationNanos > ended.SinceUnixNanos {
				since = SelectEarlierStart(since, ended.SinceUnixNanos)
			}
		}
	}
	return since
}

// SelectEarlierStart treats 0 as no start.
func SelectEarlierStart(a, b int64) int64 {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}
