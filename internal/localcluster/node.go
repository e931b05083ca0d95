package localcluster

import (
	"fmt"
	"os"
)

// Node is the process and the files of one node.
type Node struct {
	*Process
	URL           string
	ConfigPath    string
	DataDirectory string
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
