package wire

import "slices"

// LeaderTable is an immutable list of the newest known election of each partition.
type LeaderTable struct {
	// Notices is indexed by partition; an element is nil while no leader has been seen.
	Notices []*LeaderNotice
	// Replaced is closed once a newer table exists.
	Replaced chan struct{}
}

// NewLeaderTable returns a table without notices.
func NewLeaderTable(partitionCount int) *LeaderTable {
	return &LeaderTable{Notices: make([]*LeaderNotice, partitionCount), Replaced: make(chan struct{})}
}

// CloneTable returns a successor of t, which the caller may modify until it publishes it.
func (t *LeaderTable) CloneTable() *LeaderTable {
	return &LeaderTable{Notices: slices.Clone(t.Notices), Replaced: make(chan struct{})}
}

// ListChanges returns the notices of t that previous, which may be nil, does not have.
func (t *LeaderTable) ListChanges(previous *LeaderTable) (changes []*LeaderNotice) {
	if t == previous {
		return nil
	}
	for partition, notice := range t.Notices {
		if notice != nil && (previous == nil || notice != previous.Notices[partition]) {
			changes = append(changes, notice)
		}
	}
	return changes
}
