// Package provision writes and reads the files of a cluster and of its nodes: configs, keys, certificates,
// the identity of a data directory and the bootstrap marker.
package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/certificate"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// ClusterFileName is the name of the clients' file in a cluster's directory.
const ClusterFileName = "cluster.json"

const (
	namedGroupCount        = 64
	maxControlReplicaCount = 5
)

// ClusterOptions describes a cluster to create.
type ClusterOptions struct {
	// Directory receives nN.json, nN.json.bootstrap and trust-root. Node N's data directory is Directory/nN.
	Directory string
	// NodeURLs are the URLs of nodes n1, n2 and so on, such as "http://127.0.0.1:7100".
	NodeURLs []string
	// NodeZones is empty, or has the zone of each of NodeURLs.
	NodeZones      []string
	ReplaceAfter   time.Duration
	PreferredZone  string
	ZoneOrder      []string
	PartitionCount int
	// AddedPartitionCount is that of config.Cluster. Only a restore sets it.
	AddedPartitionCount int
	ReplicaCount        int
	DedupRetention      time.Duration
	Gateways            []config.Gateway
	// Archive defaults to the directory archive and the key file archive-keys in Directory. A missing key file is created.
	Archive config.Archive
	// Backup, if it has a URL, defaults to the key file backup-keys in Directory. A missing key file is created.
	Backup config.Backup
	// Original is set by a restore to the cluster that the new one continues.
	Original *config.Cluster
	// KeepsOriginalOIDC takes OIDC from Original, although its issuer may have been retired since the backup.
	KeepsOriginalOIDC bool
	// A restore takes TenantRequestsPerSecond and StrictReadLog from Original.
	OIDC                    config.OIDC
	TenantRequestsPerSecond int
	StrictReadLog           bool
	// RestoreTime is set with Original, and follows that of every restore that the archive records.
	RestoreTime time.Time
	// HoldCauses is set with Original.
	HoldCauses []config.HoldCause
	// AuditAuthorityKey continues the trust root of a restored cluster. If it is empty, a new key is written to Directory.
	AuditAuthorityKey string
	// PredecessorRequestTimeout is set with Original.
	PredecessorRequestTimeout config.Duration
	// UseHugePages is copied to each node's config.
	UseHugePages bool
	// ConfigureGateway, if set, edits each gateway that a restore takes from the restored history.
	ConfigureGateway func(gateway *config.Gateway)
	// ConfigureNode, if set, edits each node's config before it is written.
	ConfigureNode func(node *config.Node)
}

// CreatedCluster is the result of CreateCluster. Its paths are absolute.
type CreatedCluster struct {
	// Token is the clients' bearer token. Nodes store only its hash, so the caller must keep it.
	Token string
	// TrustRootPath names the file of the audit authority's public key.
	TrustRootPath string
	// AuthorityPath names the file of the TLS certificate authority; empty without TLS.
	AuthorityPath string
	Nodes         []CreatedNode
}

// CreatedNode is one node of a CreatedCluster.
type CreatedNode struct {
	ID            group.NodeID
	URL           string
	ConfigPath    string
	DataDirectory string
}

// GetConfigPath returns the path to which CreateCluster writes a node's config.
func GetConfigPath(directory string, id group.NodeID) string {
	return filepath.Join(directory, id.String()+".json")
}

// GetTrustRootPath returns the path to which CreateCluster writes the trust root.
func GetTrustRootPath(directory string) string { return filepath.Join(directory, "trust-root") }

// CreateCluster writes the files of a new cluster. It refuses to overwrite those of an existing one.
func CreateCluster(options ClusterOptions) (*CreatedCluster, error) {
	cluster, err := buildCluster(&options)
	if err != nil {
		return nil, err
	}
	directory, err := config.MakeAbsolutePath(options.Directory)
	if err != nil {
		return nil, fmt.Errorf("resolve cluster directory: %w", err)
	}
	created := &CreatedCluster{Token: rand.Text(), TrustRootPath: GetTrustRootPath(directory)}
	nodes, err := buildNodes(cluster, created.Token, &options)
	if err != nil {
		return nil, err
	}
	authorityKey := cmp.Or(options.AuditAuthorityKey, audit.GenerateAuthorityKey(cluster.ID))
	trustRoot, err := CertifyNodes(authorityKey, cluster, nodes)
	if err != nil {
		return nil, err
	}
	for index, node := range nodes {
		dataDirectory := node.DataDirectory
		if !filepath.IsAbs(dataDirectory) {
			dataDirectory = filepath.Join(directory, dataDirectory)
		}
		created.Nodes = append(created.Nodes, CreatedNode{
			ID: node.ID, URL: cluster.Nodes[index].URL, ConfigPath: GetConfigPath(directory, node.ID), DataDirectory: dataDirectory,
		})
	}
	if err := checkNoClusterFiles(directory, created, options.AuditAuthorityKey == ""); err != nil {
		return nil, err
	}
	if err := writeClusterFiles(created, nodes, trustRoot); err != nil {
		return nil, err
	}
	if err := errors.Join(createArchiveKey(directory, nodes[0].Archive), createBackupKey(directory, nodes[0].Backup)); err != nil {
		return nil, err
	}
	if options.AuditAuthorityKey == "" {
		if err := config.WriteFileAtomically(GetAuditAuthorityKeyPath(directory), []byte(authorityKey+"\n")); err != nil {
			return nil, err
		}
	}
	if cluster.Nodes[0].UsesTLS() {
		created.AuthorityPath = filepath.Join(directory, CertificateDirectoryName, certificate.AuthorityFileName)
	}
	if err := IssueCertificates(directory, cluster.ID, cluster.Nodes, certificate.DefaultValidity); err != nil {
		return nil, err
	}
	return created, nil
}

// PlanCluster returns the nodes and replicas that CreateCluster will choose.
func (o *ClusterOptions) PlanCluster() (*config.Cluster, error) { return buildCluster(o) }

// Validate returns the error of CreateCluster for a cluster that cannot be built.
func (o *ClusterOptions) Validate() error {
	_, err := buildCluster(o)
	return err
}

func buildCluster(options *ClusterOptions) (*config.Cluster, error) {
	nodeCount, partitionCount := len(options.NodeURLs), options.PartitionCount
	switch {
	case nodeCount < 1 || nodeCount > config.MaxNodeCount:
		return nil, fmt.Errorf("node count is %d, expected 1 to %d", nodeCount, config.MaxNodeCount)
	case partitionCount < 1 || partitionCount > config.MaxPartitionCount:
		return nil, fmt.Errorf("partition count is %d, expected 1 to %d", partitionCount, config.MaxPartitionCount)
	case options.ReplicaCount < 1 || options.ReplicaCount > min(nodeCount, config.MaxReplicaCount):
		return nil, fmt.Errorf("replica count is %d, expected 1 to %d with %d nodes",
			options.ReplicaCount, min(nodeCount, config.MaxReplicaCount), nodeCount)
	case len(options.NodeZones) != 0 && len(options.NodeZones) != nodeCount:
		return nil, fmt.Errorf("zone count is %d, expected one for each of %d nodes", len(options.NodeZones), nodeCount)
	}
	cluster := &config.Cluster{
		ID:             strings.ToLower(rand.Text()),
		Placement:      placement.Table{RootPartitionCount: partitionCount, NamedGroups: map[string]group.ID{}},
		DedupRetention: config.Duration(options.DedupRetention),
		Gateways:       options.Gateways,

		CreatedAt:       time.Now().UTC().Truncate(time.Second),
		ProtocolVersion: version.Supported.Newest,
		ReplaceAfter:    config.Duration(options.ReplaceAfter),
		PreferredZone:   options.PreferredZone,
		ZoneOrder:       options.ZoneOrder,
	}
	cluster.OIDC, cluster.TenantRequestsPerSecond, cluster.StrictReadLog = options.OIDC, options.TenantRequestsPerSecond, options.StrictReadLog
	for index, url := range options.NodeURLs {
		cluster.Nodes = append(cluster.Nodes, config.Peer{ID: group.NodeID(index + 1), URL: strings.TrimSuffix(url, "/")})
	}
	for index, zone := range options.NodeZones {
		cluster.Nodes[index].Zone = zone
	}
	for index := range namedGroupCount {
		cluster.Placement.NamedGroups[fmt.Sprintf("r%02d", index)] = group.ID(index % partitionCount)
	}
	if original := options.Original; original != nil {
		cluster.ID, cluster.Placement = config.MakeSuccessorID(original.ID, options.RestoreTime), original.Placement
		cluster.HoldCauses = options.HoldCauses
		cluster.TenantRequestsPerSecond, cluster.StrictReadLog = original.TenantRequestsPerSecond, original.StrictReadLog
		if options.KeepsOriginalOIDC {
			cluster.OIDC = original.OIDC
		}
		cluster.IsRestored, cluster.CreatedAt, cluster.LostGateways = true, original.CreatedAt, original.LostGateways
	}
	cluster.PredecessorRequestTimeout, cluster.AddedPartitionCount = options.PredecessorRequestTimeout, options.AddedPartitionCount
	topology.PlaceReplicas(cluster, options.ReplicaCount, max(options.ReplicaCount, min(nodeCount, maxControlReplicaCount)))
	return cluster, cmp.Or(cluster.Validate(), cluster.CheckPreferredZone(), cluster.CheckZoneOrder())
}

func buildNodes(cluster *config.Cluster, token string, options *ClusterOptions) (nodes []*config.Node, err error) {
	secret := make([]byte, config.MinClusterSecretBytes)
	_, _ = rand.Read(secret) // Never fails.
	for _, peer := range cluster.Nodes {
		node := &config.Node{
			FormatVersion: config.NodeFormatVersion,
			ID:            peer.ID,
			DataDirectory: peer.ID.String(),
			TokenHash:     config.HashToken(token),
			ClusterSecret: secret,
			Cluster:       *cluster,
			Archive:       applyArchiveDefaults(options.Archive),
			Backup:        applyBackupDefaults(options.Backup),
		}
		ConfigureTLS(node, peer)
		node.UseHugePages = options.UseHugePages
		if options.ConfigureNode != nil {
			options.ConfigureNode(node)
		}
		if err := node.Validate(); err != nil {
			return nil, fmt.Errorf("config of %s: %w", peer.ID, err)
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// checkNoClusterFiles refuses a directory with a file of another cluster, whose founders may all have been removed.
func checkNoClusterFiles(directory string, created *CreatedCluster, writesAuthorityKey bool) error {
	paths, _ := ListNodeConfigs(directory) // It fails if there is none.
	paths = append(paths, created.TrustRootPath, filepath.Join(directory, ClusterFileName),
		filepath.Join(directory, CertificateDirectoryName))
	if writesAuthorityKey {
		paths = append(paths, GetAuditAuthorityKeyPath(directory))
	}
	for _, node := range created.Nodes {
		paths = append(paths, node.ConfigPath, node.DataDirectory)
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("cannot create a cluster: %s exists or is not accessible", path), err)
		}
	}
	return nil
}

func writeClusterFiles(created *CreatedCluster, nodes []*config.Node, trustRoot []byte) error {
	if err := os.MkdirAll(filepath.Dir(created.TrustRootPath), 0o700); err != nil {
		return fmt.Errorf("create cluster directory: %w", err)
	}
	for index, node := range nodes {
		configPath := created.Nodes[index].ConfigPath
		// A restored node must never found an empty group.
		if _, restoreTime := config.SplitClusterID(node.Cluster.ID); restoreTime == 0 {
			if err := writeBootstrapMarker(configPath, node.Cluster.ID); err != nil {
				return err
			}
		}
		if err := node.Save(configPath); err != nil {
			return err
		}
	}
	return config.WriteFileAtomically(created.TrustRootPath, trustRoot)
}
