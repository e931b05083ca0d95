package config

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// NodeFormatVersion is the version of the node config files that this build writes.
const NodeFormatVersion = 1

// MinLogBytes is the least Node.LogBytes.
const MinLogBytes = 2 << 20

// MaxCacheScale is the greatest Node.CacheScale.
const MaxCacheScale = 256

// MinClusterSecretBytes is the least length of Node.ClusterSecret.
const MinClusterSecretBytes = 32

// Node is a node's config file. It holds secrets, and lives outside the data
// directory so that the node keeps its identity when its disk is replaced.
type Node struct {
	FormatVersion int          `json:"format_version"`
	ID            group.NodeID `json:"id"`
	// DataDirectory is absolute, or relative to the directory of the config file.
	DataDirectory string `json:"data_directory"`
	// TokenHash is the hexadecimal SHA-256 of the clients' bearer token.
	TokenHash string `json:"token_hash"`
	// ClusterSecret authenticates peer connections.
	ClusterSecret []byte `json:"cluster_secret"`
	// SigningKey is this node's Ed25519 key in the format of sumdb/note.
	SigningKey string `json:"signing_key"`
	// TLS is set exactly if the node URLs are https URLs.
	TLS TLS `json:"tls,omitzero"`
	// ListenAddress overrides the host:port of the node's own URL, for a machine behind address translation.
	ListenAddress string `json:"listen_address,omitempty"`
	// DialAddresses overrides the host:port that this node dials for a peer.
	DialAddresses map[group.NodeID]string `json:"dial_addresses,omitempty"`
	// StateDirectory holds the files that must outlive DataDirectory. Empty selects the config's directory.
	StateDirectory string `json:"state_directory,omitempty"`
	// CacheDirectory holds compiled modules. Nodes may share it. Empty selects a subdirectory of DataDirectory.
	CacheDirectory string `json:"cache_directory,omitempty"`
	// UseHugePages saves about a tenth of a busy node's CPU, and occupies 384 MiB from the start. It is off
	// unless set, for the sake of small local clusters; "cluster create" sets it (journal/state-memory.md).
	UseHugePages bool `json:"use_huge_pages,omitempty"`
	// EnableProfiling serves /debug/pprof/ to holders of the token. It is off by
	// default because profiles cost CPU; enable it to investigate performance.
	EnableProfiling bool `json:"enable_profiling,omitempty"`
	// WallOffsetFile names a file with a duration, such as "72h", that the node
	// adds to its wall clock. The node reads it at start and every 20 ms. It is
	// empty by default; set it only in fault tests (journal/clock-guard.md).
	WallOffsetFile string `json:"wall_offset_file,omitempty"`
	// DiskFaultFile names a file that selects a fault of package faultdisk. It is empty
	// by default; set it only in fault tests (journal/fault-catalogue.md).
	DiskFaultFile string `json:"disk_fault_file,omitempty"`
	// RowFaultDirectory holds files that make a replica corrupt or drop rows. It is empty
	// by default; set it only in fault tests (journal/divergence.md).
	RowFaultDirectory string `json:"row_fault_directory,omitempty"`
	// AllowsSpares gives the node the routes that add empty partitions. It is off by default, because
	// nothing can move entities to them yet; set it only in tests (journal/spare-partitions.md).
	AllowsSpares bool `json:"allow_spares,omitempty"`
	// CacheScale sets the node's memory budget: 2 GiB for 1, and 1,056 MiB more for
	// each further step. With 0 it follows from the machine: see memorybudget.SelectCacheScale.
	CacheScale int `json:"cache_scale,omitempty"`
	// LogBytes is the size above which the node's Raft log is compacted; 0 selects 512 MiB.
	LogBytes int     `json:"log_bytes,omitempty"`
	Cluster  Cluster `json:"cluster"`
	Archive  Archive `json:"archive"`
	// Backup is off unless it is set, because only the operator can name a location.
	Backup Backup `json:"backup,omitzero"`
}

// HashToken returns the value of Node.TokenHash for token.
func HashToken(token string) string {
	hash := sha256.Sum256([]byte(token))
	return hex.EncodeToString(hash[:])
}

// LoadNode reads and validates the config file at path, and makes its paths absolute.
func LoadNode(path string) (*Node, error) {
	path, err := MakeAbsolutePath(path)
	if err != nil {
		return nil, fmt.Errorf("resolve node config path: %w", err)
	}
	node, err := ReadNode(path)
	if err != nil {
		return nil, err
	}
	node.Cluster.attachLostScopes()
	pathFields := node.Cluster.listGatewayPaths()
	pathFields = append(pathFields, &node.DataDirectory, &node.StateDirectory, &node.CacheDirectory, &node.WallOffsetFile, &node.DiskFaultFile,
		&node.RowFaultDirectory, &node.TLS.CertificateFile, &node.TLS.AuthorityFile)
	directory := filepath.Dir(path)
	if err := errors.Join(resolvePathFields(directory, pathFields...), node.Archive.ResolvePaths(directory)); err != nil {
		return nil, fmt.Errorf("node config %s: %w", path, err)
	}
	if relativePath, err := filepath.Rel(node.DataDirectory, path); err == nil && filepath.IsLocal(relativePath) {
		return nil, fmt.Errorf("node config %s is inside its data_directory %s, expected it outside", path, node.DataDirectory)
	}
	if relativePath, err := filepath.Rel(node.DataDirectory, node.GetStatePath(path)); err == nil && filepath.IsLocal(relativePath) {
		return nil, fmt.Errorf("node config %s: state_directory %s is inside data_directory, expected it outside", path, node.StateDirectory)
	}
	if node.Backup.IsEnabled() {
		if err := node.Backup.ResolvePaths(directory); err != nil {
			return nil, fmt.Errorf("node config %s: backup: %w", path, err)
		}
	}
	if err := errors.Join(node.checkArchive(), node.checkBackup()); err != nil {
		return nil, fmt.Errorf("node config %s: %w", path, err)
	}
	return node, nil
}

// GetStatePath returns the path to which the node of configPath appends a suffix for each file that it writes outside DataDirectory.
func (n *Node) GetStatePath(configPath string) string {
	if n.StateDirectory == "" {
		return configPath
	}
	return filepath.Join(n.StateDirectory, filepath.Base(configPath))
}

// ListFaultInjectors returns the names of the fields for fault tests that are set.
func (n *Node) ListFaultInjectors() (fieldNames []string) {
	for _, field := range []struct{ name, value string }{
		{"wall_offset_file", n.WallOffsetFile},
		{"disk_fault_file", n.DiskFaultFile},
		{"row_fault_directory", n.RowFaultDirectory},
	} {
		if field.value != "" {
			fieldNames = append(fieldNames, field.name)
		}
	}
	if slices.ContainsFunc(n.Archive.ListLocations(), func(location BlobStore) bool { return location.LinkFiles != [2]string{} }) {
		fieldNames = append(fieldNames, "link_files")
	}
	if n.AllowsSpares {
		fieldNames = append(fieldNames, "allow_spares")
	}
	return fieldNames
}

// Save writes the config to path atomically, with mode 0600.
func (n *Node) Save(path string) error {
	return WriteJSONFile(path, n)
}

// Validate returns an error that names the first invalid field.
func (n *Node) Validate() error {
	if n.FormatVersion != NodeFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", n.FormatVersion, NodeFormatVersion)
	}
	if err := n.Cluster.Validate(); err != nil {
		return fmt.Errorf("cluster: %w", err)
	}
	if _, found := n.Cluster.GetPeer(n.ID); !found {
		return fmt.Errorf("id %d is not in cluster.nodes", n.ID)
	}
	if n.CacheScale < 0 || n.CacheScale > MaxCacheScale {
		return fmt.Errorf("cache_scale is %d, expected 1 to %d", n.CacheScale, MaxCacheScale)
	}
	if n.LogBytes != 0 && n.LogBytes < MinLogBytes {
		return fmt.Errorf("log_bytes is %d, expected 0 or at least %d", n.LogBytes, MinLogBytes)
	}
	if err := n.Archive.Validate(); err != nil {
		return fmt.Errorf("archive: %w", err)
	}
	if err := n.Backup.Validate(); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	if n.DataDirectory == "" {
		return errors.New("data_directory is empty")
	}
	if hash, err := hex.DecodeString(n.TokenHash); err != nil || len(hash) != sha256.Size {
		return fmt.Errorf("token_hash is not %d hexadecimal digits", 2*sha256.Size)
	}
	if len(n.ClusterSecret) < MinClusterSecretBytes {
		return fmt.Errorf("cluster_secret has %d bytes, expected at least %d", len(n.ClusterSecret), MinClusterSecretBytes)
	}
	for peerID, address := range n.DialAddresses {
		if _, found := n.Cluster.GetPeer(peerID); !found {
			return fmt.Errorf("dial_addresses: node %d is not in cluster.nodes", peerID)
		}
		if err := validateAddress(address, n.TLS.IsEnabled()); err != nil {
			return fmt.Errorf("dial_addresses: node %d: %w", peerID, err)
		}
	}
	return n.validateTLS()
}

// GetAddress returns the host:port of a validated peer.
func (p Peer) GetAddress() string {
	parsed, err := url.Parse(p.URL)
	if err != nil {
		return ""
	}
	return parsed.Host
}

// CountNodesOnHost returns how many of the cluster's nodes have the host of this node's URL, itself included.
// isLoopback means a machine for development, which may also run other clusters.
func (n *Node) CountNodesOnHost() (nodeCount int, isLoopback bool) {
	getHost := func(p Peer) string {
		host, _, _ := net.SplitHostPort(p.GetAddress()) // The URL is validated.
		return host
	}
	own, _ := n.Cluster.GetPeer(n.ID)
	for _, peer := range n.Cluster.Nodes {
		if getHost(peer) == getHost(own) {
			nodeCount++
		}
	}
	return max(nodeCount, 1), isLoopbackHost(getHost(own))
}
