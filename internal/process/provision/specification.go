package provision

import (
	"cmp"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/jsonfile"
)

// specification is the file from which an operator creates a cluster. docs/operating/cluster.md describes it.
type specification struct {
	FormatVersion uint `json:"format_version"`
	Nodes         []struct {
		URL  string `json:"url"`
		Zone string `json:"zone"`
	} `json:"nodes"`
	PartitionCount int              `json:"partitions"`
	ReplicaCount   int              `json:"replicas"`
	DedupRetention config.Duration  `json:"dedup_retention"`
	ReplaceAfter   config.Duration  `json:"replace_after"`
	PreferredZone  string           `json:"preferred_zone"`
	ZoneOrder      []string         `json:"zone_order"`
	DataDirectory  string           `json:"data_directory"`
	Gateways       []config.Gateway `json:"gateways"`
	Archive        config.Archive   `json:"archive"`
	Backup         config.Backup    `json:"backup"`

	OIDC                    config.OIDC `json:"oidc"`
	TenantRequestsPerSecond int         `json:"tenant_requests_per_second"`
	StrictReadLog           bool        `json:"strict_read_log"`
}

// LoadClusterOptions reads a cluster's specification. Omitted fields stay zero.
func LoadClusterOptions(path string) (ClusterOptions, error) {
	content, err := jsonfile.Read(path)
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
	document, err := jsonfile.Decode(content, &source)
	if err != nil {
		return ClusterOptions{}, err
	}
	options := ClusterOptions{
		PartitionCount: source.PartitionCount, ReplicaCount: source.ReplicaCount, Gateways: source.Gateways, Archive: source.Archive, Backup: source.Backup,
		DedupRetention: time.Duration(source.DedupRetention), ReplaceAfter: time.Duration(source.ReplaceAfter), PreferredZone: source.PreferredZone,
		ZoneOrder: source.ZoneOrder, OIDC: source.OIDC, TenantRequestsPerSecond: source.TenantRequestsPerSecond, StrictReadLog: source.StrictReadLog,
	}
	for _, node := range source.Nodes {
		options.NodeURLs, options.NodeZones = append(options.NodeURLs, node.URL), append(options.NodeZones, node.Zone)
	}
	if source.DataDirectory != "" {
		options.ConfigureNode = func(node *config.Node) { node.DataDirectory = source.DataDirectory }
	}
	if err := cmp.Or(source.checkGivenValues(document), validateOptions(options)); err != nil {
		return ClusterOptions{}, document.Locate(err)
	}
	return options, nil
}

// checkGivenValues refuses, among others, each zero that is written in the file and would select a default.
func (s *specification) checkGivenValues(document *jsonfile.Document) error {
	maxReplicaCount := min(len(s.Nodes), config.MaxReplicaCount)
	switch {
	case document.Has("format_version") && s.FormatVersion != 1:
		return fmt.Errorf("format_version is %d, expected 1", s.FormatVersion)
	case len(s.Nodes) < 1 || len(s.Nodes) > config.MaxNodeCount:
		return fmt.Errorf("nodes has %d entries, expected 1 to %d", len(s.Nodes), config.MaxNodeCount)
	case document.Has("partitions") && (s.PartitionCount < 1 || s.PartitionCount > config.MaxPartitionCount):
		return fmt.Errorf("partitions is %d, expected 1 to %d", s.PartitionCount, config.MaxPartitionCount)
	case document.Has("replicas") && (s.ReplicaCount < 1 || s.ReplicaCount > maxReplicaCount):
		return fmt.Errorf("replicas is %d, expected 1 to %d", s.ReplicaCount, maxReplicaCount)
	}
	for _, field := range []struct {
		path   string
		isZero bool
	}{
		{"dedup_retention", s.DedupRetention == 0}, {"replace_after", s.ReplaceAfter == 0},
		{"zone_order", len(s.ZoneOrder) == 0},
		{"data_directory", s.DataDirectory == ""}, {"oidc", s.OIDC == config.OIDC{}}, {"tenant_requests_per_second", s.TenantRequestsPerSecond == 0},
		{"strict_read_log", !s.StrictReadLog}, {"archive.url", s.Archive.URL == ""}, {"archive.key_file", s.Archive.KeyFile == ""},
		{"backup", !s.Backup.IsEnabled()}, {"backup.key_file", s.Backup.KeyFile == ""}, {"backup.interval", s.Backup.Interval == 0},
		{"backup.full_interval", s.Backup.FullInterval == 0}, {"backup.max_mib_per_second", s.Backup.MaxMiBPerSecond == 0},
	} {
		if field.isZero && document.Has(field.path) {
			return fmt.Errorf("%s is zero or empty; omit the key for its default", field.path)
		}
	}
	return nil
}

// validateOptions runs the checks of CreateCluster, with the least value for each omitted number.
func validateOptions(options ClusterOptions) error {
	options.PartitionCount, options.ReplicaCount = cmp.Or(options.PartitionCount, 1), cmp.Or(options.ReplicaCount, 1)
	options.DedupRetention = cmp.Or(options.DedupRetention, config.MinDedupRetention)
	if _, err := buildCluster(&options); err != nil {
		return err
	}
	archive := applyArchiveDefaults(options.Archive)
	if err := archive.Validate(); err != nil {
		return fmt.Errorf("archive: %w", err)
	}
	backup := applyBackupDefaults(options.Backup)
	if err := backup.Validate(); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	return nil
}
