package daemon

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const identityFileName = "IDENTITY"

// encodeIdentity adds a checksum, so that a damaged file is not taken for another node's.
func encodeIdentity(owner string) string {
	return fmt.Sprintf("%s\n%08x\n", owner, crc32.ChecksumIEEE([]byte(owner)))
}

func formatOwner(node *config.Node) string {
	return fmt.Sprintf("node %s of cluster %s", node.ID, node.Cluster.ID)
}

func writeIdentity(node *config.Node) error {
	return config.WriteFileAtomically(filepath.Join(node.DataDirectory, identityFileName), []byte(encodeIdentity(formatOwner(node))))
}

// checkIdentity claims an empty data directory and refuses another node's.
// Data whose owner cannot be established counts as corrupt.
func checkIdentity(node *config.Node, device disk.Disk) error {
	content, err := os.ReadFile(filepath.Join(node.DataDirectory, identityFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if owner, _, _ := strings.Cut(string(content), "\n"); string(content) == encodeIdentity(owner) {
		if owner != formatOwner(node) {
			return fmt.Errorf("data directory %s belongs to %s, but this is %s", node.DataDirectory, owner, formatOwner(node))
		}
		return nil
	}
	fileNames, err := device.ListFiles()
	if err != nil {
		return err
	}
	if len(fileNames) > 0 {
		return fmt.Errorf("%w: file %s is missing or damaged", storage.ErrCorrupt, identityFileName)
	}
	return writeIdentity(node)
}

// hasBootstrapMarker reports whether the node has never completed its first start.
func hasBootstrapMarker(configPath string, node *config.Node) (bool, error) {
	content, err := os.ReadFile(getBootstrapMarkerPath(configPath))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil && strings.TrimSpace(string(content)) != node.Cluster.ID {
		err = fmt.Errorf("%s does not name cluster %s", getBootstrapMarkerPath(configPath), node.Cluster.ID)
	}
	return err == nil, err
}

func removeBootstrapMarker(configPath string) error {
	if err := os.Remove(getBootstrapMarkerPath(configPath)); err != nil {
		return fmt.Errorf("consume the bootstrap marker: %w", err)
	}
	return config.SyncDirectory(filepath.Dir(configPath))
}
