package localcluster

import (
	"fmt"
	"os"
)

// Node is the process and the files of one node.
type Node struct {
	*Process
	URL           string
	Zone          string
	ConfigPath    string
	DataDirectory string
	// RestartMarkerPath is the file in memory that lets the next process keep the node's votes.
	RestartMarkerPath string
}

// Kill is a crash of the node's machine, as far as the next start can tell: it also
// deletes the restart marker. Process.Kill and Stop keep the marker.
func (n *Node) Kill() {
	n.Process.Kill()
	_ = os.Remove(n.RestartMarkerPath) // Fails only if there is none.
}

// WipeData deletes the data directory of a node that is not running.
func (n *Node) WipeData() error {
	if n.IsRunning() {
		return fmt.Errorf("cannot change the data directory of %s while it is running", n.Name)
	}
	return os.RemoveAll(n.DataDirectory)
}

// CopyData copies the data directory to destination, which must not exist.
// The copy is consistent only if the node is paused or not running.
func (n *Node) CopyData(destination string) error {
	if err := os.CopyFS(destination, os.DirFS(n.DataDirectory)); err != nil {
		return fmt.Errorf("copy the data directory of %s: %w", n.Name, err)
	}
	return nil
}

// RollBackData replaces the data directory of a node that is not running with a copy that CopyData made.
func (n *Node) RollBackData(source string) error {
	if _, err := os.Stat(source); err != nil {
		return fmt.Errorf("roll back the data directory of %s: %w", n.Name, err)
	}
	if err := n.WipeData(); err != nil {
		return err
	}
	if err := os.CopyFS(n.DataDirectory, os.DirFS(source)); err != nil {
		return fmt.Errorf("roll back the data directory of %s: %w", n.Name, err)
	}
	return nil
}
