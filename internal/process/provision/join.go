package provision

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/certificate"
)

// ListNodeConfigs returns the paths of the node configs in directory, in ascending order of node ID. There is at least one.
func ListNodeConfigs(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, entry := range entries {
		if nodeConfigName.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s has no node config such as n1.json", directory)
	}
	slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	return paths, nil
}

// BuildJoiningNode returns the config of a node that joins through seeds. It takes the
// cluster's settings and secrets from a config in directory, with its paths as they are written there.
func BuildJoiningNode(directory string, self config.Peer, seeds []config.Peer) (*config.Node, error) {
	paths, err := ListNodeConfigs(directory)
	if err != nil {
		return nil, err
	}
	node, err := config.ReadNode(paths[0])
	if err != nil {
		return nil, err
	}
	if node.DataDirectory == node.ID.String() {
		node.DataDirectory = self.ID.String()
	}
	node.ID, node.SigningKey = self.ID, audit.GenerateNodeKey(self.ID)
	node.ListenAddress, node.DialAddresses = "", nil
	node.WallOffsetFile, node.DiskFaultFile, node.RowFaultDirectory = "", "", ""
	node.Archive.LinkFiles, node.Archive.OtherLocations = [2]string{}, slices.Clone(node.Archive.OtherLocations)
	for index := range node.Archive.OtherLocations {
		node.Archive.OtherLocations[index].LinkFiles = [2]string{}
	}
	node.Cluster.Nodes, node.Cluster.PartitionReplicas, node.Cluster.ControlReplicas = append([]config.Peer{self}, seeds...), nil, nil
	ConfigureTLS(node, self)
	if err := node.Validate(); err != nil {
		return nil, fmt.Errorf("config of %s: %w", self.ID, err)
	}
	if _, err := os.Lstat(GetConfigPath(directory, self.ID)); err != nil && self.UsesTLS() {
		// SaveJoiningNode issues the certificate only after the node's registration.
		return node, certificate.CheckAuthority(filepath.Join(directory, CertificateDirectoryName))
	}
	return node, nil
}

// SaveJoiningNode writes the node's certificate and config to directory, unless the config exists.
func SaveJoiningNode(directory string, node *config.Node) (CreatedNode, error) {
	directory, err := config.MakeAbsolutePath(directory)
	if err != nil {
		return CreatedNode{}, err
	}
	self, path := node.Cluster.Nodes[0], GetConfigPath(directory, node.ID)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if err := IssueCertificates(directory, node.Cluster.ID, []config.Peer{self}, certificate.DefaultValidity); err != nil {
			return CreatedNode{}, err
		}
		if err := node.Save(path); err != nil {
			return CreatedNode{}, err
		}
	}
	saved, err := config.LoadNode(path)
	if err != nil {
		return CreatedNode{}, err
	}
	if existing, _ := saved.Cluster.GetPeer(node.ID); existing.URL != self.URL {
		return CreatedNode{}, fmt.Errorf("%s has the url %s, expected %s", path, existing.URL, self.URL)
	}
	return CreatedNode{ID: node.ID, URL: self.URL, ConfigPath: path, DataDirectory: saved.DataDirectory}, nil
}

// RetireNodeConfig renames a removed node's config, so that it is neither started nor given a new certificate.
func RetireNodeConfig(directory string, id group.NodeID) error {
	path := GetConfigPath(directory, id)
	if err := os.Rename(path, path+".removed"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

var nodeConfigName = regexp.MustCompile(`^n[0-9]+\.json$`)

// SaveNodeURL writes changed's URL to each config in directory that lists it, and issues its certificate again.
func SaveNodeURL(directory string, changed config.Peer) error {
	paths, err := ListNodeConfigs(directory)
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := editNodeURL(path, changed); err != nil {
			return fmt.Errorf("update %s: %w", path, err)
		}
	}
	return nil
}

// CheckNodeURL returns an error if SaveNodeURL could not issue the certificate of changed.
func CheckNodeURL(directory string, changed config.Peer) error {
	defaults := &config.Node{}
	ConfigureTLS(defaults, changed)
	// SaveNodeURL reports an invalid config, and issues nothing without one.
	if node, _ := config.ReadNode(GetConfigPath(directory, changed.ID)); node == nil || !changed.UsesTLS() || node.TLS != defaults.TLS {
		return nil
	}
	return certificate.CheckAuthority(filepath.Join(directory, CertificateDirectoryName))
}

// editNodeURL keeps the config's relative paths, which config.LoadNode would resolve.
func editNodeURL(path string, changed config.Peer) error {
	node := &config.Node{}
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal([]byte(strings.TrimPrefix(string(content), "\uFEFF")), node)
	}
	index := slices.IndexFunc(node.Cluster.Nodes, func(peer config.Peer) bool { return peer.ID == changed.ID })
	if err != nil || index < 0 {
		return err
	}
	node.Cluster.Nodes[index].URL = changed.URL
	if node.ID != changed.ID {
		return node.Save(path)
	}
	defaults := &config.Node{}
	ConfigureTLS(defaults, changed)
	node.ListenAddress = defaults.ListenAddress
	if err := node.Save(path); err != nil || node.TLS != defaults.TLS {
		return err // Certificates at other paths are those of the operator's own authority.
	}
	return IssueCertificates(filepath.Dir(path), node.Cluster.ID, []config.Peer{changed}, certificate.DefaultValidity)
}
