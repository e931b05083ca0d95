package daemon

import (
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/faultstore"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/node"
)

const rowFaultPollInterval = 20 * time.Millisecond

// RowDropSuffix follows GetRowFaultPath in the name of a file whose creation drops the next write of a row.
const RowDropSuffix = ".drop"

// configureRowFaults makes a partition's replica corrupt its next rows each time
// that a file with the partition's number appears in row_fault_directory.
func (i *instance) configureRowFaults(nodeConfig *node.Config) {
	if i.config.RowFaultDirectory == "" {
		return
	}
	i.logger.Warn("row_fault_directory is set; use it only in fault tests", "path", i.config.RowFaultDirectory)
	pollLoop := i.runtime.NewLoop("row-faults")
	nodeConfig.WrapState = func(id group.ID, state kv.Store) kv.Store {
		store, path := &faultstore.Store{Store: state}, GetRowFaultPath(i.config.RowFaultDirectory, id)
		loop.PostEvery(pollLoop, rowFaultPollInterval, func() {
			if os.Remove(path) == nil {
				store.CorruptNextRows()
			}
			if os.Remove(path+RowDropSuffix) == nil {
				store.DropNextRow()
			}
		})
		return store
	}
}

// GetRowFaultPath returns the file whose creation corrupts rows of partition.
func GetRowFaultPath(directory string, partition group.ID) string {
	return filepath.Join(directory, strconv.Itoa(int(partition)))
}
