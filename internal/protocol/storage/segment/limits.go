package segment

import "cmp"

// Limits holds the sizes of a node's memtables and files. A zero field takes its default.
type Limits struct {
	// A memtable is flushed at MaxMemtableBytes. Once those of all groups have
	// NodeMemtableBytes, it is also flushed at a quarter of a group's share.
	MaxMemtableBytes, NodeMemtableBytes int
	// MinFlushBytes is the size from which the records of a flush go to a file, which costs a sync, and not to the Rows.
	MinFlushBytes int
	// MaintenanceBytes is how much a group writes between two checks of its memtables.
	MaintenanceBytes int
	// A block takes no further record at BlockBytes, and a run no further block at RunBytes.
	BlockBytes, RunBytes int
	// A file is sealed at MaxFileRunCount runs, or at an eighth of its stream's size, but not below MinFileBytes.
	MinFileBytes, MaxFileRunCount int
	// CacheBytes is the node's budget for the directories, indexes and filters that it has read from files.
	CacheBytes int
}

// GetSmallLimits returns limits under which a few entries fill a block, a run and a file. It is meant for simulation.
func GetSmallLimits() Limits {
	return Limits{
		MaxMemtableBytes: 2 << 10, NodeMemtableBytes: 6 << 10, MinFlushBytes: 256, MaintenanceBytes: 512,
		BlockBytes: 256, RunBytes: 768, MinFileBytes: 2 << 10, MaxFileRunCount: 4, CacheBytes: 2 << 10,
	}
}

func (l Limits) applyDefaults() Limits {
	return Limits{
		MaxMemtableBytes:  cmp.Or(l.MaxMemtableBytes, 16<<20),
		NodeMemtableBytes: cmp.Or(l.NodeMemtableBytes, 128<<20),
		MinFlushBytes:     cmp.Or(l.MinFlushBytes, 128<<10),
		MaintenanceBytes:  cmp.Or(l.MaintenanceBytes, 64<<10),
		BlockBytes:        cmp.Or(l.BlockBytes, 4<<10),
		RunBytes:          cmp.Or(l.RunBytes, 1<<20),
		MinFileBytes:      cmp.Or(l.MinFileBytes, 4<<20),
		MaxFileRunCount:   cmp.Or(l.MaxFileRunCount, 256),
		CacheBytes:        cmp.Or(l.CacheBytes, 16<<20),
	}
}
