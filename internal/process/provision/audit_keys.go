package provision

import (
	"fmt"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
)

// GetAuditAuthorityKeyPath returns the path to which CreateCluster writes a new audit authority's private key.
func GetAuditAuthorityKeyPath(directory string) string {
	return filepath.Join(directory, "audit-authority-key")
}

// CertifyNodes gives the founding nodes of a cluster new signing keys, and
// memberships that authorityKey has signed. It returns the content of the trust root.
func CertifyNodes(authorityKey string, cluster *config.Cluster, nodes []*config.Node) (trustRoot []byte, err error) {
	authority, err := audit.NewSigner(authorityKey)
	if err != nil {
		return nil, fmt.Errorf("audit authority: %w", err)
	}
	signers := map[group.NodeID]*audit.Signer{}
	for _, node := range nodes {
		node.SigningKey = audit.GenerateNodeKey(node.ID)
		if signers[node.ID], err = audit.NewSigner(node.SigningKey); err != nil {
			return nil, err
		}
	}
	// ClusterOptions.ConfigureNode may have changed the placement in the nodes' configs.
	cluster.AuditMemberships = authority.CertifyPartitions(nodes[0].Cluster.PartitionReplicas, func(id group.NodeID) *audit.Signer { return signers[id] })
	for _, node := range nodes {
		node.Cluster.AuditMemberships = cluster.AuditMemberships
	}
	return []byte(authority.GetVerifierKey() + "\n"), nil
}
