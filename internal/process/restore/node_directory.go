package restore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// noPlan is the content of the marker while the store belongs to no restore.
var noPlan = []byte("none\n")

// nodeDirectory is the data directory of a new node. Its marker names the restore to which its store belongs.
type nodeDirectory struct {
	path string
	// disk holds the directory's lock.
	disk *osdisk.Disk
}

func (d *nodeDirectory) getMarkerPath() string {
	return filepath.Join(d.path, provision.RestoringFileName)
}

// claimDirectory refuses the data of a node, which has no marker from its first start on.
func (d *nodeDirectory) claimDirectory() error {
	if _, err := os.Lstat(d.getMarkerPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	fileNames, err := d.disk.ListFiles()
	if err != nil {
		return err
	}
	if _, err := os.Lstat(filepath.Join(d.path, provision.IdentityFileName)); len(fileNames) > 0 || !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s holds the data of a node, expected a new directory or an unfinished restore", d.path)
	}
	return config.WriteFileAtomically(d.getMarkerPath(), noPlan)
}

// openStore keeps the store only if it belongs to the restore that step begins.
func (d *nodeDirectory) openStore(step *backuppb.BeginStep) (*offlineStore, error) {
	if err := os.Remove(filepath.Join(d.path, provision.IdentityFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	actualPlan, err := os.ReadFile(d.getMarkerPath())
	if err = errors.Join(err, config.SyncDirectory(d.path)); err != nil {
		return nil, err
	}
	expectedPlan := fmt.Appendf(nil, "plan %x with groups %v\n", step.PlanId, step.Groups)
	if bytes.Equal(actualPlan, expectedPlan) {
		if store, err := openOfflineStore(d.disk); !errors.Is(err, storage.ErrCorrupt) {
			return store, err
		}
	}
	if err := d.deleteStore(); err != nil {
		return nil, err
	}
	if err := config.WriteFileAtomically(d.getMarkerPath(), expectedPlan); err != nil {
		return nil, err
	}
	return openOfflineStore(d.disk)
}

func (d *nodeDirectory) deleteStore() error {
	if err := config.WriteFileAtomically(d.getMarkerPath(), noPlan); err != nil {
		return err
	}
	return d.disk.DeleteData()
}

// writeNodeFiles follows once the store is durable. It writes the identity last: without that, no node uses the data.
func writeNodeFiles(dataDirectory string, step *backuppb.FinishStep) error {
	node := &config.Node{ID: group.NodeID(step.Node), DataDirectory: dataDirectory, Cluster: config.Cluster{ID: step.ClusterId}}
	if err := config.WriteFileAtomically(successor.GetRestoredFilePath(node), step.RestoredFile); err != nil {
		return err
	}
	return provision.WriteIdentity(node)
}
