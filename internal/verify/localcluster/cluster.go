// Package localcluster runs a cluster on loopback as child processes, one for
// each node and one for the gateway stub, and injects process and disk faults.
// It never restarts a process by itself.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// Cluster is a running local cluster.
type Cluster struct {
	// Directory is absolute.
	Directory      string
	PartitionCount int
	// Nodes are n1, n2 and so on.
	Nodes   []*Node
	Gateway *Process
	// Client is connected to the cluster until Close.
	Client *client.Client
	// Regions is nil unless the cluster was created with Options.RoundTrips.
	Regions *Regions

	options Options
	state   savedState
	// authorityPath is empty without TLS.
	authorityPath string
	isTemporary   bool
	lockFile      *os.File
	ports         *PortReservation
	// initialArtifact is built before the nodes start if Options.AddModuleGateways is set, and is otherwise nil.
	initialArtifact *wire.Artifact
}

// Start creates or resumes a cluster, and returns once every partition serves,
// the module is deployed and cluster.json is written. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options}
	if err := c.startAll(ctx); err != nil {
		c.KillAll()
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startAll(ctx context.Context) (err error) {
	if c.options.Executable == "" {
		if c.options.Executable, err = os.Executable(); err != nil {
			return fmt.Errorf("find the quorate executable: %w", err)
		}
	}
	if err := c.lockDirectory(); err != nil {
		return err
	}
	isNew := !c.hasSavedState()
	if c.options.AddModuleGateways {
		if c.initialArtifact, err = c.buildModule(ctx); err != nil {
			return err
		}
	}
	if err := c.createWebhookSecret(); err != nil {
		return err
	}
	if err := c.prepareFiles(); err != nil {
		return err
	}
	if c.Regions != nil {
		if err := c.Regions.startClientProxies(c.Nodes); err != nil {
			return err
		}
	}
	c.Gateway = c.newProcess("gateway", "gateway-stub",
		"--listen", formatAddress(c.state.BasePort-1), "--data-dir", c.getPath(gatewayDirectoryName))
	achArguments, err := c.listACHArguments()
	if err != nil {
		return err
	}
	c.Gateway.Command = append(c.Gateway.Command, achArguments...)
	if c.Client, err = NewClient(c.GetClusterFile(), c.options.OverloadTimeout); err != nil {
		return err
	}
	for _, process := range c.GetProcesses() {
		if err := process.Start(); err != nil {
			return err
		}
	}
	if err := c.ensureModule(ctx, isNew); err != nil {
		return err
	}
	if isNew && (c.options.ArchiveLocationCount > 1 || c.Regions != nil) {
		if err := c.WaitUntilArchiveIsCurrent(ctx); err != nil {
			return err
		}
	}
	return c.WriteClusterFile()
}

// ensureModule builds the module while the cluster starts, and deploys it. A
// resumed cluster keeps its modules unless Options.ModuleDirectory is set.
func (c *Cluster) ensureModule(ctx context.Context, isNew bool) error {
	artifact := c.initialArtifact
	tasks, tasksContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return c.WaitUntilServing(tasksContext) })
	if artifact == nil && (isNew || c.options.ModuleDirectory != "") {
		tasks.Go(func() (err error) {
			artifact, err = c.buildModule(tasksContext)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	if artifact == nil {
		modules, err := c.Client.ListModules(ctx)
		if err != nil {
			return fmt.Errorf("list modules: %w", err)
		}
		if slices.ContainsFunc(modules, func(module client.Module) bool { return module.ActiveCodeHash != client.Hash{} }) {
			return nil
		}
		if artifact, err = c.buildModule(ctx); err != nil {
			return err
		}
	}
	if _, err := c.Client.Deploy(ctx, execution.CompressArtifact(artifact)); err != nil {
		return errors.Join(fmt.Errorf("deploy the module: %w", c.explainDeploymentError(err)), c.CheckProcesses())
	}
	return c.WaitUntilServing(ctx)
}

func (c *Cluster) buildModule(ctx context.Context) (*wire.Artifact, error) {
	if c.options.ModuleDirectory == "" {
		return modulebuild.BuildClaims(ctx)
	}
	artifact, _, err := modulebuild.BuildAndReplayTests(ctx, c.options.ModuleDirectory)
	return artifact, err
}

func (c *Cluster) hasSavedState() bool {
	_, err := os.Stat(c.getPath(stateFileName))
	return err == nil
}

func (c *Cluster) newProcess(name string, arguments ...string) *Process {
	return &Process{
		Name:             name,
		Command:          append([]string{c.options.Executable}, arguments...),
		LogPath:          c.getPath(logDirectoryName, name+".log"),
		onUnexpectedExit: c.options.OnUnexpectedExit,
	}
}

// GetProcesses returns the gateway stub and then the nodes.
func (c *Cluster) GetProcesses() []*Process {
	var processes []*Process
	if c.Gateway != nil {
		processes = append(processes, c.Gateway)
	}
	for _, node := range c.Nodes {
		processes = append(processes, node.Process)
	}
	return processes
}

// GetNode returns the node with a name such as "n1", or nil.
func (c *Cluster) GetNode(name string) *Node {
	if index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Name == name }); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// GetLeader returns the node that leads partition.
func (c *Cluster) GetLeader(ctx context.Context, partition int) (leader *Node, err error) {
	err = c.waitUntil(ctx, fmt.Sprintf("partition %d has a leader", partition), func(ctx context.Context) error {
		status, err := c.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if leader = c.GetNode(status.Partitions[partition].Leader); leader == nil || !leader.IsRunning() {
			return errors.New("no running node leads it")
		}
		return nil
	})
	return leader, err
}

// GetGatewayURL returns the base URL of the gateway stub.
func (c *Cluster) GetGatewayURL() string { return "http://" + formatAddress(c.state.BasePort-1) }

// UpdateGatewaySettings sets the stub's faults, such as {"down": true}.
func (c *Cluster) UpdateGatewaySettings(ctx context.Context, settings map[string]any) error {
	return gatewaystub.UpdateSettings(ctx, c.GetGatewayURL(), settings)
}

// GetClusterFilePath returns the path of cluster.json.
func (c *Cluster) GetClusterFilePath() string { return c.getPath(ClusterFileName) }

// GetClusterFile returns the content of cluster.json, with the latest process IDs.
func (c *Cluster) GetClusterFile() *client.ClusterFile {
	file := &client.ClusterFile{
		CertificateAuthority: c.authorityPath,

		Token:     c.state.Token,
		TrustRoot: provision.GetTrustRootPath(c.Directory),
		Gateway:   client.ClusterGateway{URL: c.GetGatewayURL(), CallLog: c.getPath(gatewayDirectoryName, gatewaystub.CallLogName)},
	}
	for _, node := range c.Nodes {
		file.Nodes = append(file.Nodes, client.ClusterNode{
			ID: node.Name, URL: node.URL, PID: node.GetPID(), DataDirectory: node.DataDirectory, Command: node.Command,
		})
	}
	return file
}

// WriteClusterFile atomically replaces cluster.json, and the file of each region.
func (c *Cluster) WriteClusterFile() error {
	for _, region := range RegionNames {
		if c.Regions == nil {
			break
		}
		if err := config.WriteJSONFile(c.GetRegionClusterFilePath(region), c.GetRegionClusterFile(region)); err != nil {
			return err
		}
	}
	return config.WriteJSONFile(c.GetClusterFilePath(), c.GetClusterFile())
}

// CheckProcesses returns an error for each process that has ended other than by Kill or Stop.
func (c *Cluster) CheckProcesses() error {
	var failures []error
	for _, process := range c.GetProcesses() {
		failures = append(failures, process.checkRunning())
	}
	return errors.Join(failures...)
}

// KillNodes kills nodes at the same time, and deletes their restart markers.
func KillNodes(nodes ...*Node) {
	runConcurrently(nodes, func(node *Node) { node.Kill() })
}

// StartNodes starts nodes that are not running. It does not wait until they serve.
func StartNodes(nodes ...*Node) error {
	var failures []error
	for _, node := range nodes {
		failures = append(failures, node.Start())
	}
	return errors.Join(failures...)
}

// KillAll kills the nodes and the gateway stub.
func (c *Cluster) KillAll() {
	runConcurrently(c.GetProcesses(), (*Process).Kill)
	KillNodes(c.Nodes...) // Deletes the restart markers.
}

// Close stops every process. It removes a temporary directory, and otherwise only cluster.json.
func (c *Cluster) Close() error {
	if c.Client != nil {
		c.Client.Close()
	}
	if c.isTemporary {
		c.KillAll()
	}
	if c.Regions != nil {
		_ = c.Regions.Heal() // The nodes hand over through the links. Regions.close reports a failure.
	}
	runConcurrently(c.Nodes, func(node *Node) { node.Stop() })
	if c.Gateway != nil {
		c.Gateway.Stop()
	}
	if c.ports != nil {
		c.ports.Release()
	}
	var failures []error
	if c.Regions != nil {
		failures, c.Regions = append(failures, c.Regions.close()), nil
		for _, region := range RegionNames {
			failures = append(failures, os.RemoveAll(c.GetRegionClusterFilePath(region)))
		}
	}
	if c.isTemporary {
		failures = append(failures, os.RemoveAll(c.Directory))
	}
	if c.lockFile != nil {
		failures = append(failures, os.RemoveAll(c.GetClusterFilePath()), c.lockFile.Close())
		c.lockFile = nil
	}
	return errors.Join(failures...)
}

func runConcurrently[T any](items []T, action func(T)) {
	var waitGroup sync.WaitGroup
	for _, item := range items {
		waitGroup.Go(func() { action(item) })
	}
	waitGroup.Wait()
}
