package replica

import (
	"hash"
	"hash/fnv"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
	"github.com/nivara-health/quorate/internal/protocol/tick"
)

// recoveryTimeout is the simulated time after which a group counts as stuck.
const recoveryTimeout = time.Minute

// testCluster runs one group on simulated machines.
type testCluster struct {
	*simloop.Scheduler
	voteRules membership.VoteRules
	t         testing.TB
	machines  []*machine
	// founders are the machines with which the group was created. Any others are spares.
	founders []group.NodeID
	history  history
	// trace digests every message and its send time.
	trace hash.Hash64

	// Each message is lost, duplicated and delayed by seconds with probability faultRate.
	faultRate float64
	// blockedLinks holds {from, to} pairs.
	blockedLinks map[[2]group.NodeID]bool
	// dropMessage, if set, sees each message and returns true to drop it.
	dropMessage func(from, to group.NodeID, envelope *replicapb.Envelope) bool
	// getDelay, if set, replaces the 1 ms that a message takes.
	getDelay     func(from, to group.NodeID) time.Duration
	isLoadPaused bool
	// isPaced gives the processes that start from now on a tick of a random interval.
	isPaced bool
	// isThrottled gives the processes that start from now on no spare CPU time.
	isThrottled bool
	// isStateGrowing makes each entry add a row of its size. It must be set before the first one.
	isStateGrowing bool
	// protocolVersion is the newest if it is 0. dropsCheckpoints loses the messages that would confirm a checkpoint.
	protocolVersion  uint32
	dropsCheckpoints bool
}

type machine struct {
	cluster        *testCluster
	id             group.NodeID
	disk           *simdisk.Disk
	isCreated      bool
	isClockTrusted bool
	target         []group.NodeID
	// hasLeftTarget is true once a target has omitted the machine, which may then retire its replica.
	hasLeftTarget bool
	// isDamaged is true from a wipe, rollback or rebuild until the replica has caught up.
	isDamaged bool
	// fault is what the replica or its storage reported.
	fault error
	// markerRegion is nil unless the test enables restart markers, so each start is like one after a reboot.
	markerRegion []byte

	// The remaining fields are nil while the process is down.
	process     *simloop.Process
	store       *storage.Store
	replica     *Replica
	application *testApplication
}

func newCluster(t testing.TB, seed uint64, machineCount int) *testCluster {
	c := &testCluster{Scheduler: simloop.NewScheduler(seed), t: t, trace: fnv.New64a(), blockedLinks: map[[2]group.NodeID]bool{}}
	c.history = newHistory()
	for index := range machineCount {
		c.machines = append(c.machines, &machine{cluster: c, id: group.NodeID(index + 1), disk: simdisk.New(c.Scheduler), isClockTrusted: true})
		c.founders = append(c.founders, group.NodeID(index+1))
	}
	return c
}

// startCluster returns a group that has committed entries on every machine.
func startCluster(t testing.TB, machineCount int) *testCluster {
	c := newCluster(t, 1, machineCount)
	startMachines(c.machines...)
	c.waitUntilHealthy()
	return c
}

func startMachines(machines ...*machine) {
	for _, m := range machines {
		m.startProcess()
	}
}

func killMachines(machines ...*machine) {
	for _, m := range machines {
		m.killProcess()
	}
}

func (m *machine) noteTarget() {
	m.hasLeftTarget = m.hasLeftTarget || m.target != nil && !slices.Contains(m.target, m.id)
}

func (m *machine) startProcess() {
	if m.process != nil {
		return
	}
	c, logger := m.cluster, slog.New(slog.DiscardHandler)
	process := c.NewProcess()
	m.process, m.fault = process, nil
	recordFault := func(err error) { m.fault = err }
	options := storage.Options{Disk: m.disk, Runtime: process, Logger: logger, Limits: storage.GetSmallLimits(), OnFault: recordFault}
	options.EntryMemory = storage.NewEntryMemory() // One group never waits for it.
	if m.markerRegion != nil {
		options.RestartMarker = restartmarker.Open(m.markerRegion, m.id.String())
	}
	store, err := storage.Open(options)
	require.NoError(c.t, err)
	m.store = store
	config := Config{
		NodeID: m.id, Create: !m.isCreated, Network: m, Logger: logger, SnapshotChunkBytes: 512,
		RaftLoop: process.NewLoop("raft"), ApplyLoop: process.NewLoop("apply"), SnapshotLoop: process.NewLoop("snapshot"), DigestLoop: process.NewLoop("digest"),
		ReadTrustedClock: func() (int64, bool) { return process.GetUnixNanos(), m.isClockTrusted },
		OnCreated:        func() { m.isCreated = true },
		OnFault:          recordFault,
	}
	if config.Ticker = tick.New(config.RaftLoop, m); c.isPaced {
		config.Ticker.SetLoad(tick.Load{BusyShare: c.GetRandom().Float64(), ProcessCores: 1})
	}
	if c.protocolVersion != 0 {
		config.GetProtocolVersion = func() uint32 { return c.protocolVersion }
	}
	if c.isThrottled {
		config.Throttle = &Throttle{IsLoaded: func() bool { return true }, ReadIdleShare: func() float64 { return 0 }}
	}
	m.noteTarget()
	// Like a node that was added later, a spare does not know the founders.
	if config.Target, config.VoteRules = m.target, c.voteRules; slices.Contains(c.founders, m.id) {
		config.Nodes = c.founders
	}
	config.ReplayMonitor = &ReplayMonitor{}
	config.Log, config.State = store.OpenGroup(0, config.RaftLoop, config.ApplyLoop)
	m.replica = New(config)
	m.application = &testApplication{machine: m, replica: m.replica, store: config.State, startIndex: c.history.lastIndex}
	m.replica.Start(m.application)
	loop.PostEvery(config.ApplyLoop, 20*time.Millisecond, m.application.generateLoad)
}

// killProcess ends the process without telling its peers.
func (m *machine) killProcess() {
	if m.process != nil {
		m.process.Kill()
		m.process, m.replica, m.application = nil, nil, nil
	}
}

// closeConnections tells the peers that the process has ended.
func (m *machine) closeConnections() {
	for _, other := range m.cluster.machines {
		if other != m && other.replica != nil {
			other.replica.NotifyDisconnect(m.id)
		}
	}
}

// replaceDisk kills the process and gives the machine a copy of disk, or an empty one if disk is nil.
func (m *machine) replaceDisk(disk *simdisk.Disk) {
	m.killProcess()
	m.disk, m.isDamaged = simdisk.New(m.cluster.Scheduler), true
	if disk != nil {
		m.disk = disk.Clone()
	}
}

func (m *machine) requestRebuild() {
	application := m.application
	m.isDamaged, application.isRebuilding = true, true
	m.replica.config.ApplyLoop.Post(func() { application.replica.Rebuild("test") })
}

func (m *machine) getStatus() group.Status {
	if m.replica == nil {
		return group.Status{}
	}
	return m.replica.GetStatus()
}

// Send implements network.Network.
func (m *machine) Send(to group.NodeID, _ network.Lane, message network.Message) bool {
	c, receiver, random := m.cluster, m.cluster.machines[to-1], m.cluster.GetRandom()
	_, _ = c.trace.Write([]byte(c.GetElapsed().String()))
	_, _ = c.trace.Write(message.Payload)
	if c.dropMessage != nil || c.dropsCheckpoints {
		envelope := &replicapb.Envelope{}
		require.NoError(c.t, envelope.UnmarshalVT(message.Payload))
		if c.dropsCheckpoints && envelope.DigestReport.GetHashComparison().GetKeepsState() || c.dropMessage != nil && c.dropMessage(m.id, to, envelope) {
			return true
		}
	}
	if c.blockedLinks[[2]group.NodeID{m.id, to}] {
		return true
	}
	if random.Float64() < c.faultRate {
		return random.IntN(2) == 0
	}
	deliver := func() {
		if receiver.replica != nil {
			receiver.replica.Receive(m.id, message.Payload)
		}
	}
	delay := time.Millisecond
	if c.getDelay != nil {
		delay = c.getDelay(m.id, to)
	}
	c.Schedule(delay+time.Duration(random.Float64()*c.faultRate*float64(50*time.Millisecond)), deliver)
	if random.Float64() < c.faultRate {
		c.Schedule(time.Duration(random.ExpFloat64()*float64(2*time.Second)), deliver)
	}
	return true
}

// isolateMachines cuts every link between machines and the rest.
func (c *testCluster) isolateMachines(machines ...*machine) {
	for _, inside := range machines {
		for _, outside := range c.machines {
			if !slices.Contains(machines, outside) {
				c.blockedLinks[[2]group.NodeID{inside.id, outside.id}] = true
				c.blockedLinks[[2]group.NodeID{outside.id, inside.id}] = true
			}
		}
	}
}

func (c *testCluster) healNetwork() {
	clear(c.blockedLinks)
	c.dropMessage = nil
}

// getLeader returns the leading machine with the highest term, or nil.
func (c *testCluster) getLeader() (leader *machine) {
	for _, m := range c.machines {
		if status := m.getStatus(); status.Leading && (leader == nil || status.Term > leader.getStatus().Term) {
			leader = m
		}
	}
	return leader
}

// waitUntil returns the simulated time that passed until condition held.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	startTime := c.GetElapsed()
	if !c.RunUntil(recoveryTimeout, condition) {
		for _, m := range c.machines {
			if m.replica != nil {
				c.t.Logf("%v: %+v %+v fault=%v", m.id, m.replica.GetDetails(), m.getStatus(), m.fault)
			}
		}
		c.t.Fatalf("timed out waiting for %s", description)
	}
	return c.GetElapsed() - startTime
}

// waitForCommit waits until a proposal that is made from now on has been acknowledged.
func (c *testCluster) waitForCommit() time.Duration {
	c.t.Helper()
	startTime := c.GetElapsed()
	return c.waitUntil("a commit", func() bool { return c.history.lastAcknowledgedProposalTime > startTime })
}

// waitUntilHealthy waits until every running machine votes and has applied a new commit.
func (c *testCluster) waitUntilHealthy() time.Duration {
	c.t.Helper()
	elapsed := c.waitForCommit()
	position := c.history.lastAcknowledged
	return elapsed + c.waitUntil("every replica to catch up", func() bool {
		return !slices.ContainsFunc(c.machines, func(m *machine) bool {
			return m.replica != nil && (!m.getStatus().CaughtUp || m.application.applied.Index < position.Index || m.application.applied.Term < position.Term)
		})
	})
}

// requireNoService asserts that no machine leads and that nothing commits for a long time.
func (c *testCluster) requireNoService() {
	c.t.Helper()
	c.RunFor(2 * time.Second)
	lastIndex := c.history.lastIndex
	require.False(c.t, c.RunUntil(15*time.Second, func() bool { return c.getLeader() != nil }), "a machine leads")
	require.Equal(c.t, lastIndex, c.history.lastIndex)
}
