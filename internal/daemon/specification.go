package daemon

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/nivara-health/quorate/internal/config"
)

// specification is the file from which an operator creates a cluster. docs/cluster.md describes it.
type specification struct {
	// FormatVersion is 1, or 0, which means 1.
	FormatVersion uint `json:"format_version"`
	Nodes         []struct {
		URL  string `json:"url"`
		Zone string `json:"zone"`
	} `json:"nodes"`
	PartitionCount int              `json:"partitions"`
	ReplicaCount   int              `json:"replicas"`
	DedupRetention config.Duration  `json:"dedup_retention"`
	ReplaceAfter   config.Duration  `json:"replace_after"`
	DataDirectory  string           `json:"data_directory"`
	Gateways       []config.Gateway `json:"gateways"`
	Archive        config.Archive   `json:"archive"`
}

// LoadClusterOptions reads a cluster's specification. Omitted fields stay zero.
func LoadClusterOptions(path string) (ClusterOptions, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return ClusterOptions{}, fmt.Errorf("read cluster specification: %w", err)
	}
	options, err := parseSpecification(content)
	if err != nil {
		return ClusterOptions{}, fmt.Errorf("parse cluster specification %s: %w", path, err)
	}
	return options, nil
}

func parseSpecification(content []byte) (ClusterOptions, error) {
	var source specification
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&source); err != nil {
		return ClusterOptions{}, err
	}
	if decoder.More() {
		return ClusterOptions{}, errors.New("data follows the document")
	}
	if source.FormatVersion > 1 {
		return ClusterOptions{}, fmt.Errorf("format_version is %d, expected 1", source.FormatVersion)
	}
	options := ClusterOptions{
		PartitionCount: source.PartitionCount, ReplicaCount: source.ReplicaCount, Gateways: source.Gateways, Archive: source.Archive,
		DedupRetention: time.Duration(source.DedupRetention), ReplaceAfter: time.Duration(source.ReplaceAfter),
	}
	for _, node := range source.Nodes {
		options.NodeURLs, options.NodeZones = append(options.NodeURLs, node.URL), append(options.NodeZones, node.Zone)
	}
	if source.DataDirectory != "" {
		options.ConfigureNode = func(node *config.Node) { node.DataDirectory = source.DataDirectory }
	}
	return options, nil
}
