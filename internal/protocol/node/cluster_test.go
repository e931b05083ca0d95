package node_test

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const simulatedTimeout = time.Minute

// emptyModule is a loader, and a program whose handlers succeed without touching a row.
type emptyModule struct{}

func (emptyModule) Preload(execution.CodeHash, *wire.Artifact) {}

func (emptyModule) IsLoaded(execution.CodeHash) bool { return true }

func (m emptyModule) Load(execution.CodeHash, func() (*wire.Artifact, error)) (execution.Program, error) {
	return m, nil
}

func (emptyModule) Invoke(*execution.Invocation, execution.Host) (execution.Outcome, error) {
	return execution.Outcome{}, nil
}

type machine struct {
	markerRegion []byte
	*node.Node
	cluster *testCluster
	id      group.NodeID
	disk    *simdisk.Disk
	store   *storage.Store
	process *simloop.Process
	// isConnected is false before creation is durable, after a kill, and during an isolation.
	isConnected, isCreated bool
	// archiveLeaseExpiry is an uptime. If it is 0 at the start of the process, the node needs no lease.
	archiveLeaseExpiry     time.Duration
	isAwaitingArchiveCheck bool
	// readCPUUsage is that of node.Config at the start of the process.
	readCPUUsage func() topology.CPUUsage
}

// testCluster has five nodes. Nodes 1 to 3 host partition 0, nodes 2 to 4 host
// partition 1, and nodes 1, 2 and 5 host the control group.
type testCluster struct {
	// hasRestartMarkers lets all processes restart without a cold start.
	hasRestartMarkers bool
	t                 *testing.T
	scheduler         *simloop.Scheduler
	config            *config.Cluster
	// machines is indexed by node ID.
	machines []*machine
	// newArchive, if set, returns the archive of each process that starts.
	newArchive              func(*machine) *checkpoint.Archive
	getArchiveCheckDuration func() time.Duration
	// keys, if set, lets the nodes sign.
	keys *audittest.Keys
	// backups, if set, is where the nodes write backups.
	backups *export.Location
	// addedDelay lengthens the transit of each message.
	addedDelay time.Duration
	// getTransmissionDelay, if set, adds the time that a limited bandwidth costs.
	getTransmissionDelay func(from, to group.NodeID, lane network.Lane, byteCount int) time.Duration
	// getLinkDelay, if set, lengthens it further. A message for which it is negative is lost.
	getLinkDelay func(from, to group.NodeID) time.Duration
	// loader, if set, replaces emptyModule.
	loader execution.Loader
	// onFault, if set, receives the faults, which otherwise fail the test.
	onFault func(error)
	// isDropped, if set, selects messages to lose.
	isDropped func(to group.NodeID, message network.Message) bool
	// observeMessage, if set, sees each message that is not lost.
	observeMessage func(from, to group.NodeID, message network.Message)
}

func startCluster(t *testing.T, seed uint64) *testCluster {
	return startConfiguredCluster(t, seed, newClusterConfig())
}

func newClusterConfig() *config.Cluster {
	return &config.Cluster{
		Nodes:             []config.Peer{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}},
		ID:                "test",
		Placement:         placement.Table{RootPartitionCount: 2, NamedGroups: map[string]group.ID{"home": 0}},
		PartitionReplicas: [][]group.NodeID{{1, 2, 3}, {4, 2, 3}},
		DisableBalancing:  true,
		ControlReplicas:   []group.NodeID{5, 1, 2},
		DedupRetention:    config.Duration(time.Hour),
	}
}

// startConfiguredCluster requires node IDs from 1 without gaps.
func startConfiguredCluster(t *testing.T, seed uint64, cluster *config.Cluster) *testCluster {
	return (&testCluster{t: t, scheduler: simloop.NewScheduler(seed), config: cluster}).startMachines()
}

func (c *testCluster) startMachines() *testCluster {
	c.machines = []*machine{nil}
	for _, peer := range c.config.Nodes {
		c.machines = append(c.machines, &machine{cluster: c, id: peer.ID, disk: simdisk.New(c.scheduler)})
	}
	for _, m := range c.machines[1:] {
		m.startProcess()
	}
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(c.machines[1:], func(m *machine) bool { return !m.IsReady() })
	})
	return c
}

func (m *machine) startProcess() {
	c := m.cluster
	m.process = c.scheduler.NewProcess()
	options := storage.Options{Disk: m.disk, Runtime: m.process, Limits: storage.GetSmallLimits()}
	if c.hasRestartMarkers {
		if m.markerRegion == nil {
			m.markerRegion = make([]byte, restartmarker.GetSize(c.config.GetTotalPartitionCount()))
		}
		options.RestartMarker = restartmarker.OpenGrowing(m.markerRegion, m.id.String(), c.config.GetTotalPartitionCount(), func(byteCount int) []byte {
			m.markerRegion = append(m.markerRegion, make([]byte, byteCount-len(m.markerRegion))...)
			return m.markerRegion
		})
	}
	store, err := storage.Open(options)
	require.NoError(c.t, err)
	m.store, m.isConnected = store, m.isCreated
	var getArchiveLeaseExpiry func() time.Duration
	if m.archiveLeaseExpiry != 0 {
		getArchiveLeaseExpiry = func() time.Duration { return m.archiveLeaseExpiry }
	}
	var archive *checkpoint.Archive
	if c.newArchive != nil {
		archive = c.newArchive(m)
	}
	var signer *audit.Signer
	if c.keys != nil {
		signer = c.keys.GetSigner(m.id)
	}
	m.Node, err = node.New(node.Config{
		ID: m.id, Cluster: c.config, Runtime: m.process, Network: m, Store: store, Logger: slog.New(slog.DiscardHandler),
		Loader: cmp.Or[execution.Loader](c.loader, emptyModule{}), VerifyArtifact: func(*wire.Artifact) error { return nil },
		Create: !m.isCreated, OnCreated: func() { m.isCreated, m.isConnected = true, true },
		GatewayClient: simgateway.New(c.scheduler), OnFault: m.reportFault, GetArchiveLeaseExpiry: getArchiveLeaseExpiry,
		GetArchiveCheckDuration: c.getArchiveCheckDuration, Signer: signer,
		IsAwaitingArchiveCheck: func() bool { return m.isAwaitingArchiveCheck }, Archive: archive, Backups: c.backups, ReadCPUUsage: m.readCPUUsage,
	})
	require.NoError(c.t, err)
	m.Start()
}

func (m *machine) reportFault(err error) {
	if m.cluster.onFault == nil {
		m.cluster.t.Errorf("node %s: %v", m.id, err)
		return
	}
	m.cluster.onFault(err)
}

func (m *machine) killProcess() {
	m.process.Kill()
	m.isConnected = false
}

func (m *machine) Send(to group.NodeID, lane network.Lane, message network.Message) bool {
	c := m.cluster
	if to != m.id && !m.isConnected || c.isDropped != nil && c.isDropped(to, message) {
		return true
	}
	if c.observeMessage != nil {
		c.observeMessage(m.id, to, message)
	}
	var linkDelay time.Duration
	if c.getLinkDelay != nil {
		if linkDelay = c.getLinkDelay(m.id, to); linkDelay < 0 {
			return true
		}
	}
	if c.getTransmissionDelay != nil {
		linkDelay += c.getTransmissionDelay(m.id, to, lane, len(message.Payload))
	}
	c.scheduler.Schedule(time.Millisecond+c.addedDelay+linkDelay, func() {
		if destination := c.machines[to]; destination.isConnected || to == m.id {
			destination.Receive(m.id, message)
		}
	})
	return true
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.scheduler.RunUntil(simulatedTimeout, condition), "the condition did not hold within %s", simulatedTimeout)
}

func (m *machine) sendRequest(request *wire.Request) (response *wire.Response) {
	m.cluster.t.Helper()
	start := m.cluster.scheduler.GetElapsed()
	m.Handle(request, func(received *wire.Response) { response = received })
	m.cluster.waitUntil(func() bool { return response != nil })
	if request.GetDeploy() == nil {
		require.Less(m.cluster.t, m.cluster.scheduler.GetElapsed()-start, 2*time.Second)
	}
	return response
}

func (m *machine) requireSuccess(request *wire.Request) *wire.Response {
	m.cluster.t.Helper()
	response := m.sendRequest(request)
	require.Equal(m.cluster.t, wire.Code_CODE_OK, response.Code, response.Message)
	return response
}

func (c *testCluster) generateID() []byte {
	const versionBits, variantBit = 0x7000, 1 << 63
	id := binary.BigEndian.AppendUint64(nil, uint64(c.scheduler.GetUnixNanos()/1e6)<<16|versionBits)
	return binary.BigEndian.AppendUint64(id, variantBit|c.scheduler.GetRandom().Uint64()>>2)
}

func (c *testCluster) newDeployment(requestFields ...*wire.Field) *wire.Request {
	artifact := execution.CompressArtifact(&wire.Artifact{Wasm: c.generateID(), Manifest: wire.Marshal(&wire.Manifest{
		Module: "empty", EntityTypes: []*wire.EntityType{{Name: "account"}},
		Handlers: []*wire.Handler{{
			Name: "run", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, Request: requestFields,
			Entities: []*wire.EntityDeclaration{{EntityType: "account", IdTemplate: "home"}},
		}, {
			Name: "read", Kind: wire.HandlerKind_HANDLER_KIND_QUERY,
			Entities: []*wire.EntityDeclaration{{EntityType: "account", IdTemplate: "home"}},
		}},
	})})
	return &wire.Request{Operation: &wire.Request_Deploy{Deploy: &wire.DeployRequest{OperationId: c.generateID(), CompressedArtifact: artifact}}}
}

// newCommand returns a command for partition 0.
func (c *testCluster) newCommand() *wire.Request {
	command := &wire.Command{Id: c.generateID(), Module: "empty", Handler: "run", Home: "account:home"}
	return &wire.Request{Operation: &wire.Request_Command{Command: command}}
}

func startDeployedCluster(t *testing.T, seed uint64) *testCluster {
	return startCluster(t, seed).deployModule()
}

func (c *testCluster) deployModule() *testCluster {
	c.machines[3].requireSuccess(c.newDeployment())
	c.scheduler.RunFor(5 * time.Second)
	return c
}
