package localcluster

import (
	"context"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/client"
)

// Attach returns a view of a cluster that runs already, on any hosts. It owns
// no process or file: its nodes have only a name and a URL, and Gateway is nil.
func Attach(ctx context.Context, file *client.ClusterFile, overloadTimeout time.Duration) (*Cluster, error) {
	clusterClient, err := NewClient(file, overloadTimeout)
	if err != nil {
		return nil, err
	}
	status, err := clusterClient.GetStatus(ctx)
	if err != nil {
		clusterClient.Close()
		return nil, fmt.Errorf("get the cluster's status: %w", err)
	}
	c := &Cluster{PartitionCount: len(status.Partitions), Client: clusterClient, authorityPath: file.CertificateAuthority}
	c.state.Token = file.Token
	for _, node := range file.Nodes {
		c.Nodes = append(c.Nodes, &Node{Process: &Process{Name: node.ID}, URL: node.URL})
	}
	return c, nil
}

// NewClient returns a client of file. An overloadTimeout of 0 is the users' default.
func NewClient(file *client.ClusterFile, overloadTimeout time.Duration) (*client.Client, error) {
	config := file.GetConfig()
	config.OverloadTimeout = overloadTimeout
	return client.New(config)
}
