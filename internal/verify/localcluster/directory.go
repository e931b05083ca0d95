package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/jsonfile"
	"github.com/nivara-health/quorate/internal/process/daemon"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/portrange"
)

// The files of a cluster's directory, besides those of daemon.CreateCluster.
const (
	ClusterFileName      = provision.ClusterFileName
	stateFileName        = "dev.json"
	lockFileName         = "dev.lock"
	logDirectoryName     = "logs"
	cacheDirectoryName   = "cache"
	gatewayDirectoryName = "gateway"

	stateFormatVersion = 1
)

// savedState is what a later start needs and the nodes' config files do not hold.
type savedState struct {
	FormatVersion int        `json:"format_version"`
	Token         string     `json:"token"`
	BasePort      int        `json:"base_port"`
	RoundTrips    RoundTrips `json:"round_trips,omitzero"`
}

func (s *savedState) validate() error {
	switch {
	case s.FormatVersion != stateFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", s.FormatVersion, stateFormatVersion)
	case s.Token == "":
		return errors.New("token is empty")
	case s.BasePort < 2 || s.BasePort > maxPort:
		return fmt.Errorf("base_port is %d, expected 2 to %d", s.BasePort, maxPort)
	}
	return nil
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.Directory, filepath.Join(elements...))
}

// lockDirectory creates the directory and keeps other processes from starting a cluster in it.
func (c *Cluster) lockDirectory() (err error) {
	if c.options.Directory == "" {
		c.Directory, err = os.MkdirTemp("", "quorate-")
		c.isTemporary = err == nil
	} else {
		c.Directory = c.options.Directory
	}
	if err == nil {
		c.Directory, err = config.MakeAbsolutePath(c.Directory)
	}
	if err == nil {
		err = os.MkdirAll(c.getPath(logDirectoryName), 0o700)
	}
	if err != nil {
		return fmt.Errorf("create the cluster's directory: %w", err)
	}
	lockFile, err := os.OpenFile(c.getPath(lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("lock the cluster's directory: %w", err)
	}
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("another process runs a cluster in %s: %w", c.Directory, err), lockFile.Close())
	}
	c.lockFile = lockFile
	return nil
}

// prepareFiles creates the cluster's files or loads the existing ones, and checks that its ports are free.
func (c *Cluster) prepareFiles() error {
	if err := os.Remove(c.GetClusterFilePath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := jsonfile.Load(c.getPath(stateFileName), &c.state, c.state.validate)
	if errors.Is(err, fs.ErrNotExist) {
		return c.createFiles()
	}
	if err != nil {
		return err
	}
	return c.resumeFiles()
}

func (c *Cluster) createFiles() (err error) {
	options := c.options
	options.applyDefaults()
	if err := cmp.Or(options.validatePorts(), options.validateRegions()); err != nil {
		return err
	}
	if options.BasePort == 0 {
		if c.ports, err = ReservePorts(options.NodeCount); err != nil {
			return err
		}
		options.BasePort = c.ports.BasePort
	}
	if err := portrange.CheckPortsFree(options.BasePort-1, options.NodeCount+1); err != nil {
		return fmt.Errorf("%w; choose another --base-port", err)
	}
	c.state = savedState{FormatVersion: stateFormatVersion, BasePort: options.BasePort, RoundTrips: options.RoundTrips}
	if err := c.startRegions(); err != nil {
		return err
	}
	var nodeURLs, nodeZones []string
	scheme := "http://"
	if options.UseTLS {
		scheme = "https://"
	}
	for index := range options.NodeCount {
		nodeURLs = append(nodeURLs, scheme+formatAddress(options.BasePort+index))
		if options.ZoneCount > 0 {
			nodeZones = append(nodeZones, fmt.Sprintf("z%d", 1+index%options.ZoneCount))
		} else if c.Regions != nil {
			nodeZones = append(nodeZones, RegionNames[index%len(RegionNames)])
		}
	}
	gateways, err := c.addModuleGateways([]config.Gateway{c.makeStubGateway()})
	if err != nil {
		return err
	}
	archive, err := makeArchive(options.ArchiveLocationCount)
	if err != nil {
		return err
	}
	var regionErr error
	created, err := provision.CreateCluster(provision.ClusterOptions{
		Archive:        archive,
		Directory:      c.Directory,
		NodeURLs:       nodeURLs,
		NodeZones:      nodeZones,
		ReplaceAfter:   options.ReplaceAfter,
		PreferredZone:  options.PreferredZone,
		ZoneOrder:      options.RoundTrips.orderRegions(options.PreferredZone),
		PartitionCount: options.PartitionCount,
		ReplicaCount:   options.ReplicaCount,
		DedupRetention: options.DedupRetention,
		Gateways:       gateways,
		ConfigureNode: func(node *config.Node) {
			node.CacheDirectory = cacheDirectoryName
			if options.ConfigureNode != nil {
				options.ConfigureNode(node)
			}
			if c.Regions != nil {
				regionErr = errors.Join(regionErr, c.Regions.configureNode(node))
			}
		},
	})
	if err := errors.Join(err, regionErr); err != nil {
		return err
	}
	c.state.Token = created.Token
	if err := config.WriteJSONFile(c.getPath(stateFileName), c.state); err != nil {
		return err
	}
	_, err = c.loadNodeConfigs(c.Directory)
	return err
}

func (c *Cluster) startRegions() (err error) {
	if c.state.RoundTrips != (RoundTrips{}) {
		c.Regions, err = newRegions(c.state.RoundTrips, c.Directory)
	}
	return err
}

func (c *Cluster) resumeFiles() error {
	nodeConfigs, err := c.loadNodeConfigs(c.Directory)
	if err != nil {
		return err
	}
	if err := c.options.checkConflicts(&nodeConfigs[0].Cluster, len(nodeConfigs), c.state.BasePort); err != nil {
		return err
	}
	if err := checkConflict("archive-locations", c.options.ArchiveLocationCount, len(nodeConfigs[0].Archive.ListURLs())); err != nil {
		return err
	}
	if c.options.RoundTrips != (RoundTrips{}) && c.state.RoundTrips == (RoundTrips{}) {
		return fmt.Errorf("%s holds a cluster without regions; omit --regions or use another directory", c.Directory)
	}
	c.state.RoundTrips = cmp.Or(c.options.RoundTrips, c.state.RoundTrips)
	if err := c.startRegions(); err != nil {
		return err
	}
	if err := portrange.CheckPortsFree(c.state.BasePort-1, len(c.Nodes)+1); err != nil {
		return fmt.Errorf("%w; stop the process that uses it, which may be a node of this cluster", err)
	}
	for index, nodeConfig := range nodeConfigs {
		if err := c.updateNodeConfig(c.Nodes[index].ConfigPath, nodeConfig); err != nil {
			return err
		}
	}
	return nil
}

// updateNodeConfig saves the settings that the options change. The gateway's name is fixed, since queued effects refer to it.
func (c *Cluster) updateNodeConfig(configPath string, nodeConfig *config.Node) error {
	if len(nodeConfig.Cluster.Gateways) == 0 {
		return fmt.Errorf("%s has no gateway, expected the stub", configPath)
	}
	gateway := &nodeConfig.Cluster.Gateways[0]
	if err := checkConflict("gateway-name", c.options.Gateway.Name, gateway.Name); err != nil {
		return err
	}
	updated := mergeGateway(c.options.Gateway, *gateway)
	replaceAfter := cmp.Or(config.Duration(c.options.ReplaceAfter), nodeConfig.Cluster.ReplaceAfter)
	gateways, err := c.addModuleGateways(append([]config.Gateway{updated}, nodeConfig.Cluster.Gateways[1:]...))
	if err == nil && c.Regions != nil {
		nodeConfig.DialAddresses = nil // The proxies of the last start have ended.
		err = c.Regions.configureNode(nodeConfig)
	}
	isPreferenceKept := c.options.PreferredZone == "" || c.options.PreferredZone == nodeConfig.Cluster.PreferredZone
	if !isPreferenceKept {
		nodeConfig.Cluster.PreferredZone = c.options.PreferredZone
		err = errors.Join(err, nodeConfig.Cluster.CheckPreferredZone())
	}
	if err != nil || c.Regions == nil && isPreferenceKept && slices.Equal(gateways, nodeConfig.Cluster.Gateways) && replaceAfter == nodeConfig.Cluster.ReplaceAfter {
		return err
	}
	nodeConfig.Cluster.Gateways, nodeConfig.Cluster.ReplaceAfter = gateways, replaceAfter
	if err := nodeConfig.Validate(); err != nil {
		return err
	}
	// LoadNode made the paths absolute; relative ones keep the directory movable.
	paths := []*string{&nodeConfig.DataDirectory, &nodeConfig.CacheDirectory, &nodeConfig.TLS.CertificateFile, &nodeConfig.TLS.AuthorityFile}
	for index := range gateways {
		paths = append(paths, &gateways[index].WebhookSecretFile)
	}
	for _, path := range paths {
		if relativePath, err := filepath.Rel(c.Directory, *path); err == nil && filepath.IsLocal(relativePath) {
			*path = relativePath
		}
	}
	return nodeConfig.Save(configPath)
}

// loadNodeConfigs fills c.Nodes and c.PartitionCount from the config files in directory.
func (c *Cluster) loadNodeConfigs(directory string) ([]*config.Node, error) {
	var nodeConfigs []*config.Node
	configPaths, err := provision.ListNodeConfigs(directory)
	if err != nil {
		return nil, err
	}
	for _, configPath := range configPaths {
		nodeConfig, err := config.LoadNode(configPath)
		if err != nil {
			return nil, err
		}
		peer, _ := nodeConfig.Cluster.GetPeer(nodeConfig.ID)
		node := &Node{URL: peer.URL, Zone: peer.Zone, ConfigPath: configPath, DataDirectory: nodeConfig.DataDirectory}
		node.RestartMarkerPath = daemon.GetRestartMarkerPath(nodeConfig)
		node.Process = c.newProcess(nodeConfig.ID.String(), "node", "--config", configPath)
		if len(nodeConfig.ListFaultInjectors()) > 0 {
			node.Command = append(node.Command, "--allow-fault-injection")
		}
		if c.options.LogHandlers {
			if err := c.enableHandlerLog(node); err != nil {
				return nil, err
			}
		}
		if node.cpus = c.options.NodeCPUs; c.state.RoundTrips != (RoundTrips{}) {
			node.cpus = selectRegionCPUs(node.cpus, node.Zone)
		}
		c.Nodes = append(c.Nodes, node)
		nodeConfigs = append(nodeConfigs, nodeConfig)
	}
	c.authorityPath = nodeConfigs[0].TLS.AuthorityFile
	c.PartitionCount = nodeConfigs[0].Cluster.Placement.GetPartitionCount()
	return nodeConfigs, nil
}
