package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/daemon"
	"github.com/nivara-health/quorate/internal/localcluster"
)

type clusterCommand struct {
	Create          clusterCreateCommand          `cmd:"" help:"Write the config files of a new cluster, without starting it."`
	Certificates    clusterCertificatesCommand    `cmd:"" help:"Issue new TLS certificates for the nodes."`
	Restart         clusterRestartCommand         `cmd:"" help:"Restart the nodes one at a time, with the binary that is installed."`
	FinalizeUpgrade clusterFinalizeUpgradeCommand `cmd:"" help:"Move to the newest protocol version that every node implements."`
	Actions         clusterActionsCommand         `cmd:"" help:"List the operator actions."`
	Recover         clusterRecoverCommand         `cmd:"" help:"Recover a group from a bare majority of its replicas."`
	ConfirmClock    clusterConfirmClockCommand    `cmd:"" help:"Tell a node that its clock is correct after a step."`
}

type clusterCreateCommand struct {
	Directory string   `arg:"" help:"Directory that receives the files."`
	NodeURL   []string `required:"" placeholder:"URL" help:"URLs of the nodes n1, n2 and so on, such as https://10.0.0.1:7100. http is allowed only on loopback."`
	replicationFlags
	GatewayURL       string `placeholder:"URL" help:"URL that receives each effect. Without it the cluster has no gateway."`
	GatewayLookupURL string `placeholder:"URL" help:"URL that finds an effect by its idempotency_key parameter."`
	gatewayFlags
	archiveFlags
}

func (c *clusterCreateCommand) Run() error {
	options := localcluster.Options{NodeCount: len(c.NodeURL), Gateway: config.Gateway{URL: c.GatewayURL, LookupURL: c.GatewayLookupURL}}
	if err := errors.Join(c.fillOptions(&options), c.fillGateway(&options.Gateway)); err != nil {
		return err
	}
	var gateways []config.Gateway
	if options.Gateway != (config.Gateway{}) {
		// A retention that is too long would let a payout be applied twice, so a real gateway has no default.
		if c.GatewayURL == "" || c.GatewayKeyRetention == nil {
			return newUsageError("a gateway requires both --gateway-url and --gateway-key-retention")
		}
		gateways = append(gateways, localcluster.CompleteGateway(options.Gateway))
	}
	archive, err := c.getBlobStore()
	if err != nil {
		return err
	}
	if archive.URL == "" && countHosts(c.NodeURL) > 1 {
		return newUsageError("nodes on several hosts require --archive: an S3 bucket, or a directory that all of them mount")
	}
	created, err := daemon.CreateCluster(daemon.ClusterOptions{
		Directory:      c.Directory,
		NodeURLs:       c.NodeURL,
		PartitionCount: cmp.Or(options.PartitionCount, localcluster.DefaultPartitionCount),
		ReplicaCount:   cmp.Or(options.ReplicaCount, min(len(c.NodeURL), localcluster.DefaultReplicaCount)),
		DedupRetention: cmp.Or(options.DedupRetention, localcluster.DefaultDedupRetention),
		Gateways:       gateways,
		Archive:        config.Archive{BlobStore: archive},
	})
	if err != nil {
		return err
	}
	return writeClusterFile(c.Directory, created, c.GatewayURL)
}

// writeClusterFile writes cluster.json, and prints the nodes' commands.
func writeClusterFile(directory string, created *daemon.CreatedCluster, gatewayURL string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	file := client.ClusterFile{Token: created.Token, TrustRoot: created.TrustRootPath, Gateway: client.ClusterGateway{URL: gatewayURL}}
	if created.AuthorityPath != "" {
		// A relative path stays valid when the directory is copied to another machine.
		file.CertificateAuthority = filepath.Join(daemon.CertificateDirectoryName, filepath.Base(created.AuthorityPath))
	}
	for _, node := range created.Nodes {
		file.Nodes = append(file.Nodes, client.ClusterNode{
			ID: node.ID.String(), URL: node.URL, DataDirectory: node.DataDirectory, Command: []string{executable, "node", "--config", node.ConfigPath},
		})
	}
	path := filepath.Join(directory, localcluster.ClusterFileName)
	if err := localcluster.WriteJSONFile(path, file); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. It holds the only copy of the token. Start each node:\n", path)
	for _, node := range file.Nodes {
		fmt.Println(" ", strings.Join(node.Command, " "))
	}
	return nil
}

type clusterRecoverCommand struct {
	Group          string `arg:"" help:"A partition number, or 'control'."`
	Node           string `required:"" placeholder:"NAME" help:"A running node with a replica of the group, such as n1."`
	AcceptDataLoss bool   `help:"Confirm that acknowledged commands are lost if a remaining replica has an old disk."`
	clientFlags
}

func (c *clusterRecoverCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return newUsageError("recovery from a bare majority loses acknowledged commands if one of those replicas has an old disk; " +
			"start another replica instead, or add --accept-data-loss")
	}
	nodeURL, err := c.findNodeURL(c.Node)
	if err != nil {
		return err
	}
	return c.useClient(func(clusterClient *client.Client) error {
		if err := clusterClient.ForceRecovery(ctx, nodeURL, c.Group); err != nil {
			return err
		}
		fmt.Printf("%s has begun to recover group %s. Follow it with 'quorate status'.\n", c.Node, c.Group)
		return nil
	})
}

type clusterConfirmClockCommand struct {
	Node string `arg:"" help:"The node, such as n1."`
	clientFlags
}

func (c *clusterConfirmClockCommand) Run(ctx context.Context) error {
	nodeURL, err := c.findNodeURL(c.Node)
	if err != nil {
		return err
	}
	return c.useClient(func(clusterClient *client.Client) error {
		if err := clusterClient.ConfirmClock(ctx, nodeURL); err != nil {
			return err
		}
		fmt.Printf("Confirmed the clock of %s.\n", c.Node)
		return nil
	})
}
