package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/faultstore"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

const (
	gatewayName         = "bank"
	gatewayKeyRetention = 16 * time.Second
	dedupRetention      = 4 * time.Second
	// maxClockError keeps any two clocks without a step within clockguard.MaxSkew.
	maxClockError = 60 * time.Millisecond
)

// damage says how a machine counts in the fault model of docs/concepts/guarantees.md.
type damage int

const (
	damageNone damage = iota
	// damageAbsent is a disk that the node knows to be empty or corrupt.
	damageAbsent
	// damageOld is a disk that may have lost data without a trace.
	damageOld
)

// machine is a host with its disk. It takes the role of package daemon and of its supervisor.
type machine struct {
	// credentialIndex stands for the content of the gateway's credential file.
	credentialIndex uint64
	// signers holds the node's signing key, and then those that it has replaced.
	signers []*audit.Signer

	// hasDiverged is true once the fault divergence has chosen this machine.
	hasDiverged bool
	simulation  *simulation
	id          group.NodeID
	disk        *simdisk.Disk
	syncDelay   time.Duration
	isCreated   bool
	// pendingDeploymentCount counts the deployments that the process has not answered. They outlive a client's timeout.
	pendingDeploymentCount int
	// markerRegion is the memory of the restart marker. A change of disks leaves it alone.
	markerRegion []byte

	clockError, clockStep time.Duration
	clockBaseline         int64

	// damage lasts until every replica has caught up.
	damage damage
	// isCorrupt is true from a corruption until the quarantine. The damaged bits may be unused.
	isCorrupt bool
	// hasLatentCorruption is true from a corruption at run time until the process ends.
	hasLatentCorruption bool
	backups             []*simdisk.Disk

	// process and node are nil while the machine is down.
	process *simloop.Process
	node    *node.Node
	// store is nil, or the last that was opened.
	store *storage.Store
	// heldInputs are the messages and requests that have arrived during a pause.
	heldInputs  []func()
	isPaused    bool
	pauseCount  int
	faultStores map[group.ID]*faultstore.Store
}

// createCluster draws a topology, and returns once all nodes are ready.
func (s *simulation) createCluster(protocolVersion uint32) {
	topology := drawElement(s.random, [2]int{3, 3}, [2]int{5, 3}, [2]int{5, 3}, [2]int{5, 5})
	nodeCount, replicaCount := topology[0], topology[1]
	s.minProtocolVersion = min(protocolVersion, version.OldestServed)
	gateway := config.Gateway{
		Name: gatewayName, URL: "simulated", LookupURL: drawElement(s.random, "simulated", "simulated", ""),
		KeyRetention: config.Duration(gatewayKeyRetention), RequestTimeout: config.Duration(time.Second),
		RequestsPerSecond: 1000, MaxConcurrency: 200,
		ListURL: drawElement(s.random, "simulated", ""), BulkURL: drawElement(s.random, "simulated", ""),
	}
	if isACHSeed(s.seed) || isPurchaseSeed(s.seed) {
		gateway.LookupURL = "simulated" // Events need it.
	}
	s.gateway.Bank.Settings = getHealthyGatewaySettings()
	s.cluster = &config.Cluster{
		ProtocolVersion: protocolVersion,
		ID:              "simulated", DisableBalancing: true, DedupRetention: config.Duration(dedupRetention), Gateways: []config.Gateway{gateway},
		Placement: placement.Table{RootPartitionCount: drawElement(s.random, 3, 3, 4), NamedGroups: map[string]group.ID{}},
	}
	drawReplicas := func() (replicas []group.NodeID) {
		for _, index := range s.random.Perm(nodeCount)[:replicaCount] {
			replicas = append(replicas, group.NodeID(index+1))
		}
		return replicas
	}
	s.cluster.ControlReplicas = drawReplicas()
	for range s.cluster.Placement.GetPartitionCount() {
		s.cluster.PartitionReplicas = append(s.cluster.PartitionReplicas, drawReplicas())
	}
	s.operator.enableMoves(nodeCount > replicaCount)
	if isRegionSeed(s.seed) {
		nodeCount = s.placeRegions()
	}
	s.placeEntities()
	if isPurchaseSeed(s.seed) {
		s.purchases.placePurchaseEntities()
	}
	if isExpirySeed(s.seed) {
		s.expiry.placeExpiringEntities()
	}
	s.keys = audittest.NewKeys(s.cluster.ID)
	s.createArchive()
	syncDelay := drawElement(s.random, simdisk.DefaultSyncDelay, 2*time.Millisecond, 8*time.Millisecond)
	for index := range nodeCount {
		m := &machine{simulation: s, id: group.NodeID(index + 1), syncDelay: syncDelay, clockError: s.drawDuration(2*maxClockError) - maxClockError}
		m.installDisk(simdisk.New(s.Scheduler))
		m.signers = []*audit.Signer{s.keys.GetSigner(m.id)}
		m.markerRegion = make([]byte, restartmarker.GetSize(s.cluster.Placement.GetPartitionCount()))
		s.machines, s.cluster.Nodes = append(s.machines, m), append(s.cluster.Nodes, config.Peer{ID: m.id, Zone: s.regions.getZone(m.id)})
	}
	s.logger.Info("cluster", "mode", s.mode, "config", fmt.Sprintf("%+v", *s.cluster), "sync_delay", syncDelay)
	s.cluster.AuditMemberships = s.keys.Certify(s.cluster.PartitionReplicas)
	for _, m := range s.machines {
		m.startProcess()
	}
	s.waitUntil("the creation of the cluster", s.areAllReady)
}

func (s *simulation) areAllReady() bool {
	return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.node == nil || !m.node.IsReady() })
}

func (s *simulation) logReplicas() {
	for _, m := range s.machines {
		if m.node != nil {
			s.logger.Info("replicas", "node", m.id, "reports", fmt.Sprintf("%+v", m.node.ListReplicas()))
		}
	}
}

func (m *machine) installDisk(disk *simdisk.Disk) {
	m.disk, disk.SyncDelay = disk, m.syncDelay
}

func (m *machine) getSigner() *audit.Signer {
	return m.signers[0].WithPreviousKeys(slices.Clone(m.signers[1:])...)
}

func (m *machine) setClockStep(step time.Duration) {
	if m.clockStep = step; m.process != nil {
		m.process.WallOffset = m.clockError + step
	}
}

// startProcess does nothing if the machine is running.
func (m *machine) startProcess() {
	if m.process != nil {
		return
	}
	s, process := m.simulation, m.simulation.NewProcess()
	logger := s.logger.With("node", m.id)
	logger.Info("starting")
	m.process = process
	m.setClockStep(m.clockStep)
	// As in a real process, the loops run for a moment after a fault.
	reportFault := func(err error) {
		s.Schedule(s.drawDuration(5*time.Millisecond), func() {
			if m.process == process {
				m.handleFault(err)
			}
		})
	}
	store, err := storage.Open(storage.Options{
		Disk: m.disk, Runtime: process, Logger: logger, OnFault: reportFault, Limits: storage.GetSmallLimits(),
		RestartMarker: m.openRestartMarker(s.cluster.GetTotalPartitionCount()), IsEntryMemoryFull: m.isEntryMemoryFull,
	})
	if err == nil {
		m.verifyStateHashes()
		m.store = store
		m.node, err = node.New(node.Config{
			ID: m.id, Cluster: s.cluster, Runtime: process, Network: m, Store: store, WrapState: m.wrapState, Signer: m.getSigner(), Logger: logger,
			Loader: s.module, VerifyArtifact: func(*wire.Artifact) error { return nil },
			GatewayClient: m.createGatewayClient(),
			Create:        !m.isCreated, OnCreated: func() { m.isCreated = true }, OnFault: reportFault,
			GetUptime: s.GetElapsed, SavedClockBaseline: m.clockBaseline, SaveClockBaseline: func(baseline int64) { m.clockBaseline = baseline },
			SnapshotChunkBytes: s.replicationLimits.chunkBytes, Archive: s.archive.newClient(), WrapOutbox: m.wrapOutbox, OnEntry: m.verifyInvariants,
			Backups: s.getBackupLocation(), MinProtocolVersion: s.minProtocolVersion,
			Workers: serialWorkers(m.id % 2 * 2), ReadCPUUsage: m.readCPUUsage, ReadDiskUsage: m.readDiskUsage,
		})
	}
	if err != nil {
		m.handleFault(err)
		return
	}
	m.node.Start()
}

// handleFault restarts the node. Only an injected fault of the disk may stop it.
func (m *machine) handleFault(err error) {
	s := m.simulation
	s.logger.Info("stopped", "node", m.id, "error", err)
	m.killProcess()
	m.dropRestartMarker()
	if errors.Is(err, storage.ErrCorrupt) && m.isCorrupt {
		s.counts[counterQuarantine]++
		m.disk.Wipe()
		m.isCorrupt, m.damage = false, max(m.damage, damageAbsent)
	} else {
		s.require(errors.Is(err, simdisk.ErrFull), "node %s stopped without an injected fault: %v", m.id, err)
	}
	s.Schedule(s.drawDuration(500*time.Millisecond), m.startProcess)
}

// verifyStateHashes relies on the simulated disk, which reports all its damage as an error.
func (m *machine) verifyStateHashes() {
	m.simulation.require(m.store == nil || m.store.GetStatistics().HashMismatchCount == 0, "node %s has kept a state hash that its rows do not have", m.id)
}

// endProcess ends the process without telling its peers.
func (m *machine) endProcess() {
	m.recordCommittedIndexes()
	if m.process != nil {
		m.process.Kill()
	}
	m.process, m.node, m.heldInputs, m.isPaused, m.hasLatentCorruption = nil, nil, nil, false, false
	m.pendingDeploymentCount = 0
}

// killProcess also closes the process's connections.
func (m *machine) killProcess() {
	wasRunning := m.node != nil
	m.endProcess()
	for _, peer := range m.simulation.machines {
		if wasRunning && peer != m && !m.simulation.links.isBlocked(m.id, peer.id) {
			m.simulation.Schedule(m.simulation.drawLatency(), func() { peer.deliverInput(func() { peer.node.NotifyDisconnect(m.id) }) })
		}
	}
}

// dropRestartMarker makes the next start end in a rejoin or a cold start. The process must have ended.
func (m *machine) dropRestartMarker() { clear(m.markerRegion) }

// losePower reboots the machine, which corrects its clock and discards the saved baseline and the restart marker.
func (m *machine) losePower() {
	m.endProcess()
	m.disk.LosePower()
	m.dropRestartMarker()
	m.clockStep, m.clockBaseline = 0, 0
}

// deliverInput calls input once the node can receive it, or never if the node is down.
func (m *machine) deliverInput(input func()) {
	if m.isPaused {
		m.heldInputs = append(m.heldInputs, input)
	} else if m.node != nil && m.isCreated {
		input()
	}
}

func (m *machine) pauseProcess() {
	if m.process != nil {
		m.process.Pause()
		m.isPaused = true
		m.pauseCount++
	}
}

// resumeProcess delivers the held inputs in any order, as separate connections do.
func (m *machine) resumeProcess() {
	if !m.isPaused {
		return
	}
	inputs := m.heldInputs
	m.isPaused, m.heldInputs = false, nil
	m.process.Resume()
	if m.simulation.drawChance(0.5) {
		slices.Reverse(inputs)
	}
	for _, input := range inputs {
		input()
	}
}

// updateDamage ends the damage once every replica has caught up.
func (m *machine) updateDamage() {
	if m.node != nil && !m.hasLatentCorruption && m.hostsAllItsVotes() && m.hostsAllItsSpares() && !slices.ContainsFunc(m.node.ListReplicas(), m.simulation.regions.isBehind) {
		m.damage = damageNone
	}
}
