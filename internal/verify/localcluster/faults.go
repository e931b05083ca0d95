package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/storage/faultdisk"
)

// StatePath is the state engine's directory inside a node's data directory.
const StatePath = "store/state"

// The fault files lie beside a node's config.
const (
	wallOffsetSuffix = ".wall-offset"
	diskFaultSuffix  = ".disk-fault"
)

// EnableFaultFiles makes SetClockOffset and SetDiskFault work. Call it from Options.ConfigureNode.
func EnableFaultFiles(node *config.Node) {
	node.WallOffsetFile, node.DiskFaultFile = node.ID.String()+wallOffsetSuffix, node.ID.String()+diskFaultSuffix
}

func (n *Node) writeFaultFile(suffix, content string) error {
	return config.WriteFileAtomically(filepath.Join(filepath.Dir(n.ConfigPath), n.Name+suffix), []byte(content))
}

// SetClockOffset sets the error of the node's wall clock, also for its next start.
func (n *Node) SetClockOffset(offset time.Duration) error {
	return n.writeFaultFile(wallOffsetSuffix, offset.String())
}

// SetDiskFault sets the fault of the node's disk, also for its next start.
func (n *Node) SetDiskFault(fault faultdisk.Fault) error {
	return n.writeFaultFile(diskFaultSuffix, string(fault))
}

// RollBackState is RollBackData for the state engine alone, which leaves it older than the log.
func (n *Node) RollBackState(source string) error {
	if n.IsRunning() {
		return errors.New("cannot change the state of " + n.Name + " while it is running")
	}
	destination := filepath.Join(n.DataDirectory, StatePath)
	return errors.Join(os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(filepath.Join(source, StatePath))))
}
