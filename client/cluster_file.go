package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// ClusterFile is the cluster.json that "quorate dev" writes.
type ClusterFile struct {
	// FormatVersion is 1, or 0, which means 1.
	FormatVersion uint `json:"format_version,omitempty"`

	Token     string         `json:"token"`
	TrustRoot string         `json:"trust_root"`
	Gateway   ClusterGateway `json:"gateway"`
	Nodes     []ClusterNode  `json:"nodes"`
	// CertificateAuthority names the ca.pem of a cluster with TLS. In the file it may be relative to the file's directory.
	CertificateAuthority string `json:"certificate_authority,omitempty"`
}

// ClusterGateway locates the gateway stub.
type ClusterGateway struct {
	URL     string `json:"url"`
	CallLog string `json:"call_log"`
}

// ClusterNode locates one node's process.
type ClusterNode struct {
	ID            string `json:"id"`
	URL           string `json:"url"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	// Command starts the node again.
	Command []string `json:"command"`
}

// LoadClusterFile reads a cluster.json.
func LoadClusterFile(path string) (*ClusterFile, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	file := &ClusterFile{}
	if err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\uFEFF")), file); err != nil {
		return nil, fmt.Errorf("parse cluster file %s: %w", path, err)
	}
	if file.FormatVersion > 1 {
		return nil, fmt.Errorf("cluster file %s: format_version is %d, expected 1", path, file.FormatVersion)
	}
	if len(file.Nodes) == 0 {
		return nil, fmt.Errorf(`cluster file %s: "nodes" is required`, path)
	}
	if file.CertificateAuthority != "" && !filepath.IsAbs(file.CertificateAuthority) {
		file.CertificateAuthority = filepath.Join(filepath.Dir(path), file.CertificateAuthority)
	}
	return file, nil
}

// GetConfig returns a Config for every node of the cluster.
func (f *ClusterFile) GetConfig() Config {
	config := Config{Token: f.Token, TrustRootFile: f.TrustRoot, CertificateAuthorityFile: f.CertificateAuthority}
	for _, node := range f.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	return config
}
