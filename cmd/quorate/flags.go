package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const defaultBasePort = 7100

// getDefaultVariables returns the defaults that flags name as ${variable}.
func getDefaultVariables() kong.Vars {
	standard := workload.GetStandardParameters(0)
	variables := kong.Vars{}
	for name, value := range map[string]any{
		"nodes":           localcluster.DefaultNodeCount,
		"partitions":      localcluster.DefaultPartitionCount,
		"replicas":        localcluster.DefaultReplicaCount,
		"dedup_retention": localcluster.DefaultDedupRetention,
		"base_port":       defaultBasePort,

		"gateway_address":       gatewaystub.DefaultAddress,
		"gateway_name":          localcluster.DefaultGatewayName,
		"gateway_key_retention": localcluster.DefaultGatewayKeyRetention,
		"gateway_timeout":       localcluster.DefaultGatewayRequestTimeout,
		"gateway_rate":          localcluster.DefaultGatewayRequestsPerSecond,
		"gateway_concurrency":   localcluster.DefaultGatewayMaxConcurrency,

		"providers":       standard.ProviderCount,
		"provider_skew":   standard.ProviderSkew,
		"members":         standard.MemberCount,
		"member_skew":     standard.MemberSkew,
		"min_lines":       standard.MinLineCount,
		"max_lines":       standard.MaxLineCount,
		"cross_partition": standard.CrossPartitionShare,
		"retries":         standard.RetryShare,
		"reversals":       standard.ReversalShare,
	} {
		variables[name] = fmt.Sprint(value)
	}
	return variables
}

// clientFlags select the cluster of a client command.
type clientFlags struct {
	Cluster string        `required:"" env:"QUORATE_CLUSTER" placeholder:"FILE" help:"The cluster.json that 'dev' or 'cluster create' wrote."`
	Timeout time.Duration `default:"30s" help:"Time limit of each request, retries included."`

	clusterSecret []byte
}

func (f *clientFlags) loadClusterFile() (*client.ClusterFile, error) {
	file, err := client.LoadClusterFile(f.Cluster)
	if err != nil {
		return nil, fmt.Errorf("--cluster: %w ('quorate dev' writes this file once its cluster serves)", err)
	}
	// The environment, unlike a flag, is not visible to other users.
	file.Token = cmp.Or(os.Getenv("QUORATE_TOKEN"), file.Token)
	return file, nil
}

// useClient calls action with a client of the cluster.
func (f *clientFlags) useClient(action func(*client.Client) error) error {
	if f.Timeout <= 0 {
		return newUsageError("--timeout is %s, expected above 0", f.Timeout)
	}
	file, err := f.loadClusterFile()
	if err != nil {
		return err
	}
	clientConfig := file.GetConfig()
	// A command has a bounded number of requests in flight, so their wait cannot build a queue.
	clientConfig.RequestTimeout, clientConfig.OverloadTimeout, clientConfig.ClusterSecret = f.Timeout, f.Timeout, f.clusterSecret
	clusterClient, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer clusterClient.Close()
	return action(clusterClient)
}

// findNodeURL returns the URL of the node with a name such as "n1".
func (f *clientFlags) findNodeURL(name string) (string, error) {
	file, err := f.loadClusterFile()
	if err != nil {
		return "", err
	}
	var names []string
	for _, node := range file.Nodes {
		if node.ID == name {
			return node.URL, nil
		}
		names = append(names, node.ID)
	}
	return "", newUsageError("node is %q, expected one of %v", name, names)
}

// The flags below are pointers, because a resumed cluster must tell an omitted flag from a given one.

// sizeFlags give the size of a cluster on this machine.
type sizeFlags struct {
	Nodes            *int `placeholder:"${nodes}" help:"Number of nodes."`
	Zones            *int `placeholder:"N" help:"Number of zones, named z1, z2 and so on, to which the nodes belong in turn."`
	ArchiveLocations *int `placeholder:"1" help:"Locations of the archive: 1, or 3 for the directories archive, archive-2 and archive-3."`
	replicationFlags
}

type replicationFlags struct {
	Partitions     *int           `placeholder:"${partitions}" help:"Number of partitions."`
	Replicas       *int           `placeholder:"${replicas}" help:"Replicas of each partition; by default at most the number of nodes."`
	DedupRetention *time.Duration `placeholder:"${dedup_retention}" help:"How long a command ID returns its receipt."`
	ReplaceAfter   *time.Duration `placeholder:"5m" help:"How long a node is silent before its replicas are rebuilt on other nodes."`
	PreferredZone  string         `placeholder:"NAME" help:"The zone that should lead. By default it is the one with the least latency."`
}

// gatewayFlags say how nodes call the gateway.
type gatewayFlags struct {
	GatewayName         string         `placeholder:"${gateway_name}" help:"Name by which modules' effects select the gateway."`
	GatewayKeyRetention *time.Duration `placeholder:"${gateway_key_retention}" help:"How long the gateway remembers an idempotency key."`
	GatewayTimeout      *time.Duration `placeholder:"${gateway_timeout}" help:"Time limit of one call to the gateway."`
	GatewayRate         *int           `placeholder:"${gateway_rate}" help:"Calls a second to the gateway, from the whole cluster."`
	GatewayConcurrency  *int           `placeholder:"${gateway_concurrency}" help:"Concurrent calls to the gateway, from the whole cluster."`
}

func (f *sizeFlags) fillOptions(options *localcluster.Options) error {
	return errors.Join(copyPositive("nodes", f.Nodes, &options.NodeCount), copyPositive("zones", f.Zones, &options.ZoneCount),
		copyPositive("archive-locations", f.ArchiveLocations, &options.ArchiveLocationCount), f.replicationFlags.fillOptions(options))
}

func (f *replicationFlags) fillOptions(options *localcluster.Options) error {
	options.PreferredZone = f.PreferredZone
	return errors.Join(
		copyPositive("partitions", f.Partitions, &options.PartitionCount),
		copyPositive("replicas", f.Replicas, &options.ReplicaCount),
		copyPositive("replace-after", f.ReplaceAfter, &options.ReplaceAfter),
		copyPositive("dedup-retention", f.DedupRetention, &options.DedupRetention),
	)
}

func (f *gatewayFlags) fillGateway(gateway *config.Gateway) error {
	gateway.Name = f.GatewayName
	return errors.Join(
		copyPositive("gateway-key-retention", f.GatewayKeyRetention, (*time.Duration)(&gateway.KeyRetention)),
		copyPositive("gateway-timeout", f.GatewayTimeout, (*time.Duration)(&gateway.RequestTimeout)),
		copyPositive("gateway-rate", f.GatewayRate, &gateway.RequestsPerSecond),
		copyPositive("gateway-concurrency", f.GatewayConcurrency, &gateway.MaxConcurrency),
	)
}

// copyPositive stores the flag's value in target, if the flag was given.
func copyPositive[T int | time.Duration](flag string, value, target *T) error {
	if value == nil {
		return nil
	}
	if *value <= 0 {
		return newUsageError("--%s is %v, expected above 0", flag, *value)
	}
	*target = *value
	return nil
}

type seedFlag struct {
	Seed *uint64 `placeholder:"N" help:"Seed of the workload; random by default."`
}

func (f seedFlag) chooseSeed() uint64 {
	if f.Seed != nil {
		return *f.Seed
	}
	return uint64(rand.Uint32())
}

func newUsageError(format string, arguments ...any) error {
	return exitError{fmt.Errorf(format, arguments...), exitUsage}
}
