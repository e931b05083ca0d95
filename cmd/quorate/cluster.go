package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

type clusterCommand struct {
	Create          clusterCreateCommand          `cmd:"" help:"Write the config files of a new cluster, without starting it."`
	Bootstrap       clusterBootstrapCommand       `cmd:"" help:"Let a cluster that has never run start from copies of its files."`
	Nodes           clusterNodesCommand           `cmd:"" help:"List the nodes and the replicas that are moving."`
	Add             clusterAddCommand             `cmd:"" help:"Add a node, and write its config beside the cluster file."`
	SetURL          clusterSetURLCommand          `cmd:"" name:"set-url" help:"Change the URL of a stopped node."`
	Drain           clusterDrainCommand           `cmd:"" help:"Move all replicas off nodes."`
	Activate        clusterActivateCommand        `cmd:"" help:"Let a drained node receive replicas again."`
	Remove          clusterRemoveCommand          `cmd:"" help:"Drain nodes, running or dead, and then refuse them for good."`
	Certificates    clusterCertificatesCommand    `cmd:"" help:"Issue new TLS certificates for the nodes."`
	Restart         clusterRestartCommand         `cmd:"" help:"Restart the nodes in turn, with the binary that is installed."`
	FinalizeUpgrade clusterFinalizeUpgradeCommand `cmd:"" help:"Move to the newest protocol version that every node implements."`
	Actions         clusterActionsCommand         `cmd:"" help:"List the operator actions."`
	Recover         clusterRecoverCommand         `cmd:"" help:"Recover a group from a bare majority of its replicas, or from disks that are older than the archive."`
	ConfirmClock    clusterConfirmClockCommand    `cmd:"" help:"Tell a node that its clock is correct after a step."`
}

type clusterCreateCommand struct {
	Directory string   `arg:"" help:"Directory that receives the files."`
	Config    string   `required:"" xor:"nodes" type:"existingfile" placeholder:"FILE" help:"JSON specification of the cluster, instead of all other flags."`
	NodeURL   []string `required:"" xor:"nodes" placeholder:"URL" help:"URLs of the nodes n1, n2 and so on, such as https://10.0.0.1:7100. http is allowed only on loopback."`
	NodeZone  []string `placeholder:"NAME" help:"The zone of each of --node-url."`
	ZoneOrder []string `placeholder:"NAME" help:"Distant zones, from the best for the leaders to the worst. Without it, replicas move once the nodes have measured that."`
	replicationFlags
	GatewayURL            string `placeholder:"URL" help:"URL that receives each effect. Without it the cluster has no gateway."`
	GatewayBulkURL        string `placeholder:"URL" help:"URL that receives many effects in one call."`
	GatewayLookupURL      string `placeholder:"URL" help:"URL that finds an effect by its idempotency_key parameter."`
	GatewayListURL        string `placeholder:"URL" help:"URL that lists the payments of a period, for matching after a cold start or a restore."`
	GatewayAllowPlainHTTP bool   `name:"gateway-allow-plain-http" help:"Allow http gateway URLs on other hosts than loopback, as for the stub."`
	gatewayFlags
	archiveFlags
	BackupURL string `placeholder:"URL" help:"The nodes write a backup there every hour: s3://BUCKET/PREFIX, or a directory that all of them mount."`
}

func (c *clusterCreateCommand) Run() error {
	if c.Config == "" {
		return c.createFromFlags()
	}
	if !reflect.DeepEqual(*c, clusterCreateCommand{Directory: c.Directory, Config: c.Config}) {
		return newUsageError("--config excludes all other flags")
	}
	options, err := provision.LoadClusterOptions(c.Config)
	if err != nil {
		return err
	}
	return c.createCluster(options)
}

func (c *clusterCreateCommand) createFromFlags() error {
	gateway := config.Gateway{
		URL: c.GatewayURL, BulkURL: c.GatewayBulkURL, LookupURL: c.GatewayLookupURL, ListURL: c.GatewayListURL,
		AllowsPlainHTTP: c.GatewayAllowPlainHTTP,
	}
	options := localcluster.Options{NodeCount: len(c.NodeURL), Gateway: gateway}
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
	archive, err := c.getArchive()
	if err != nil {
		return err
	}
	backups, err := archiveFlags{Archive: slices.DeleteFunc([]string{c.BackupURL}, func(url string) bool { return url == "" })}.getArchive()
	if err != nil {
		return err
	}
	return c.createCluster(provision.ClusterOptions{
		NodeURLs: c.NodeURL, NodeZones: c.NodeZone, ZoneOrder: c.ZoneOrder, PartitionCount: options.PartitionCount, ReplicaCount: options.ReplicaCount,
		DedupRetention: options.DedupRetention, ReplaceAfter: options.ReplaceAfter, PreferredZone: options.PreferredZone, Gateways: gateways,
		Archive: archive, Backup: config.Backup{BlobStore: backups.BlobStore},
	})
}

func (c *clusterCreateCommand) createCluster(options provision.ClusterOptions) error {
	options.UseHugePages = true
	if options.Archive.URL == "" && countHosts(options.NodeURLs) > 1 {
		return newUsageError("nodes on several hosts require --archive, or archive.url in --config: an S3 bucket, or a directory that all of them mount")
	}
	if count := len(options.Archive.ListURLs()); count != 1 && count != config.ReplicatedLocationCount {
		return newUsageError("the archive has %d locations, expected 1 or %d", count, config.ReplicatedLocationCount)
	}
	for index, gateway := range options.Gateways {
		if err := gateway.CheckEncryption(); err != nil {
			return newUsageError("gateways[%d].%v", index, err)
		}
	}
	options.Directory = c.Directory
	options.PartitionCount = cmp.Or(options.PartitionCount, localcluster.DefaultPartitionCount)
	options.ReplicaCount = cmp.Or(options.ReplicaCount, min(len(options.NodeURLs), localcluster.DefaultReplicaCount))
	options.DedupRetention = cmp.Or(options.DedupRetention, localcluster.DefaultDedupRetention)
	created, err := provision.CreateCluster(options)
	if err != nil {
		return err
	}
	var gatewayURL string
	if len(options.Gateways) > 0 {
		// Other people get this file, and every other part of the URL may hold a secret. CreateCluster has validated it.
		parsed, _ := url.Parse(options.Gateways[0].URL)
		gatewayURL = parsed.Scheme + "://" + parsed.Host
	}
	return writeClusterFile(c.Directory, created, gatewayURL)
}

// writeClusterFile writes cluster.json, and prints the nodes' commands.
func writeClusterFile(directory string, created *provision.CreatedCluster, gatewayURL string) error {
	if err := saveClusterFile(directory, created, gatewayURL); err != nil {
		return err
	}
	return printStartCommands(directory, created)
}

func saveClusterFile(directory string, created *provision.CreatedCluster, gatewayURL string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	file := client.ClusterFile{Token: created.Token, TrustRoot: created.TrustRootPath, Gateway: client.ClusterGateway{URL: gatewayURL}}
	if created.AuthorityPath != "" {
		// A relative path stays valid when the directory is copied to another machine.
		file.CertificateAuthority = filepath.Join(provision.CertificateDirectoryName, filepath.Base(created.AuthorityPath))
	}
	for _, node := range created.Nodes {
		file.Nodes = append(file.Nodes, client.ClusterNode{
			ID: node.ID.String(), URL: node.URL, DataDirectory: node.DataDirectory, Command: []string{executable, "node", "--config", node.ConfigPath},
		})
	}
	return config.WriteJSONFile(filepath.Join(directory, localcluster.ClusterFileName), file)
}

func printStartCommands(directory string, created *provision.CreatedCluster) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s. It holds the only copy of the token. Start each node:\n", filepath.Join(directory, localcluster.ClusterFileName))
	for _, node := range created.Nodes {
		fmt.Println(" ", executable, "node --config", node.ConfigPath)
	}
	return nil
}

type clusterRecoverCommand struct {
	Group          string `arg:"" help:"A partition number, or 'control'."`
	Node           string `required:"" placeholder:"NAME" help:"A running node with a replica of the group, such as n1."`
	AcceptDataLoss bool   `help:"Confirm that acknowledged commands are lost if a remaining replica has an old disk."`
	Config         string `placeholder:"FILE" help:"Any node's config, whose secret a node without a token lease requires. Default: that of --node, beside the cluster file."`
	clientFlags
}

func (c *clusterRecoverCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return newUsageError("a forced recovery loses acknowledged commands if a remaining replica has an old disk; " +
			"start another replica instead, restore a backup if the partition has halted, or add --accept-data-loss")
	}
	nodeURL, err := c.findNodeURL(c.Node)
	if err != nil {
		return err
	}
	nodeConfig, err := config.ReadNode(cmp.Or(c.Config, filepath.Join(filepath.Dir(c.Cluster), c.Node+".json")))
	if err == nil {
		c.clusterSecret = nodeConfig.ClusterSecret
	} else if c.Config != "" {
		return fmt.Errorf("--config: %w", err)
	}
	return c.useClient(func(clusterClient *client.Client) error {
		if err := clusterClient.ForceRecovery(ctx, nodeURL, c.Group); err != nil {
			return err
		}
		fmt.Printf("%s has begun to recover group %s. Follow it with 'quorate status'.\n", c.Node, c.Group)
		fmt.Println("Then create a backup: one that has a discarded command no longer restores.")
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
