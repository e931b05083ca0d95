package client

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/library/jsonfile"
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
	Command []string `json:"command,omitempty"`
	// DialAddress, if set, is the node's value in Config.DialAddresses.
	DialAddress string `json:"dial_address,omitempty"`
}

// LoadClusterFile reads a cluster.json.
func LoadClusterFile(path string) (*ClusterFile, error) {
	file := &ClusterFile{}
	if err := jsonfile.Load(path, file, file.validate); err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	if file.CertificateAuthority != "" && !filepath.IsAbs(file.CertificateAuthority) {
		file.CertificateAuthority = filepath.Join(filepath.Dir(path), file.CertificateAuthority)
	}
	return file, nil
}

func (f *ClusterFile) validate() error {
	if f.FormatVersion > 1 {
		return fmt.Errorf("format_version is %d, expected 1", f.FormatVersion)
	}
	if len(f.Nodes) == 0 {
		return errors.New(`"nodes" is required`)
	}
	for index, node := range f.Nodes {
		if node.URL == "" {
			return fmt.Errorf("nodes[%d].url is empty", index)
		}
	}
	return nil
}

// GetConfig returns a Config for every node of the cluster.
func (f *ClusterFile) GetConfig() Config {
	config := Config{Token: f.Token, TrustRootFile: f.TrustRoot, CertificateAuthorityFile: f.CertificateAuthority}
	for _, node := range f.Nodes {
		config.URLs = append(config.URLs, node.URL)
		if parsed, err := url.Parse(node.URL); err == nil && node.DialAddress != "" {
			if config.DialAddresses == nil {
				config.DialAddresses = map[string]string{}
			}
			config.DialAddresses[parsed.Host] = node.DialAddress
		}
	}
	return config
}
