package provision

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

// IdentityFileName names the file that assigns a data directory to one node of one cluster.
const IdentityFileName = "IDENTITY"

// encodeIdentity adds a checksum, so that a damaged file is not taken for another node's.
func encodeIdentity(owner string) string {
	return fmt.Sprintf("%s\n%08x\n", owner, crc32.ChecksumIEEE([]byte(owner)))
}

func formatOwner(node *config.Node) string {
	return fmt.Sprintf("node %s of cluster %s", node.ID, node.Cluster.ID)
}

// WriteIdentity assigns the data directory to node.
func WriteIdentity(node *config.Node) error {
	return config.WriteFileAtomically(filepath.Join(node.DataDirectory, IdentityFileName), []byte(encodeIdentity(formatOwner(node))))
}

// CheckIdentity claims an empty data directory and refuses another node's.
// Data whose owner cannot be established counts as corrupt.
func CheckIdentity(node *config.Node, device disk.Disk) error {
	content, err := os.ReadFile(filepath.Join(node.DataDirectory, IdentityFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	owner, _, _ := strings.Cut(string(content), "\n")
	if string(content) == encodeIdentity(owner) {
		if owner != formatOwner(node) {
			return fmt.Errorf("data directory %s belongs to %s, but this is %s", node.DataDirectory, owner, formatOwner(node))
		}
		return endRestore(node.DataDirectory, true)
	}
	if err := endRestore(node.DataDirectory, false); err != nil {
		return err
	}
	fileNames, err := device.ListFiles()
	if err != nil {
		return err
	}
	if len(fileNames) > 0 {
		return fmt.Errorf("%w: file %s is missing or damaged", storage.ErrCorrupt, IdentityFileName)
	}
	return WriteIdentity(node)
}

// HasBootstrapMarker reports whether the node has never completed its first start.
func HasBootstrapMarker(configPath string, node *config.Node) (bool, error) {
	content, err := os.ReadFile(GetBootstrapMarkerPath(configPath))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if clusterID, _ := parseMarker(content); err == nil && clusterID != node.Cluster.ID {
		err = fmt.Errorf("%s does not name cluster %s", GetBootstrapMarkerPath(configPath), node.Cluster.ID)
	}
	return err == nil, err
}

// HasUsedBootstrapMarker reports whether the node has ended a first start in this cluster, beside the same config.
func HasUsedBootstrapMarker(configPath string, node *config.Node) (bool, error) {
	content, err := os.ReadFile(GetUsedMarkerPath(configPath))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	clusterID, _ := parseMarker(content)
	return clusterID == node.Cluster.ID, err
}

// RemoveBootstrapMarker ends the first start, durably. It renames the marker, so that no crash separates its removal from the record of its use.
func RemoveBootstrapMarker(configPath string) error {
	if err := os.Rename(GetBootstrapMarkerPath(configPath), GetUsedMarkerPath(configPath)); err != nil {
		return fmt.Errorf("consume the bootstrap marker: %w", err)
	}
	return config.SyncDirectory(filepath.Dir(configPath))
}

// PlacementValueName names the node value that holds the digest of the store's placement table.
const PlacementValueName = "placement/1"

// GetBootstrapMarkerPath returns the path of the file that lets the node of configPath found its groups.
func GetBootstrapMarkerPath(configPath string) string { return configPath + ".bootstrap" }

// GetUsedMarkerPath returns the path that the bootstrap marker has after its use.
func GetUsedMarkerPath(configPath string) string { return configPath + ".founded" }
