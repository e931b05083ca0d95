package partition

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

const transitDelay = 200 * time.Microsecond

// testCluster runs a replica of every partition on every node, over logs that the test controls.
// The entities "a/...", "b/..." and so on are on partitions 0, 1 and so on.
type testCluster struct {
	*simloop.Scheduler
	t           *testing.T
	config      *config.Cluster
	groups      []*testGroup
	dispatchers []*executor.Dispatcher
	gateway     *simgateway.Gateway
	// credentialIndex selects the key scope of every node.
	credentialIndex uint64
	// frontier is shared by all nodes, instead of gossip.
	frontier *checkpoint.Frontier
	// getDelays returns the delay of each copy of a channel message that is delivered.
	getDelays func(from group.NodeID, to group.ID) []time.Duration
	isLinkCut func(from, to group.NodeID) bool
	// observeBatch, if set, receives each message with a channel batch.
	observeBatch func(to group.ID, message *corepb.PeerMessage)
	// getReplicaDelays does the same for digests, read checks and signatures.
	getReplicaDelays func(from group.NodeID, to group.ID) []time.Duration
	isClockUntrusted bool
	faults           []error
	keys             *audittest.Keys
	lastSerial       uint64
	protocolVersion  uint32
}

// testGroup stands in for Raft.
type testGroup struct {
	cluster  *testCluster
	replicas []*testReplica
	status   group.Status
	log      []group.Entry
	// uncommitted entries commit one in each commitInterval, unless the group is stalled.
	uncommitted    []group.Entry
	commitInterval time.Duration
	// commitDelay is added to each commit, and does not delay the next.
	commitDelay    time.Duration
	lastCommitTime time.Duration
	isStalled      bool
	// executesOnAppend makes each replica execute an entry as soon as it is proposed.
	executesOnAppend bool
}

type testReplica struct {
	// corruptsResults changes the result of each run of a handler.
	corruptsResults bool
	*Partition
	group        *testGroup
	store        *kvtest.Store
	appliedIndex int
	// earlierStores holds the store before each executed entry that has not committed.
	earlierStores  []*kvtest.Store
	committedStore kvtest.Store
	// isIsolated keeps entries and status changes from the replica.
	isIsolated bool
	// isolatedLog is what the replica had appended when it lost its leader.
	isolatedLog []group.Entry
	// mayRebuild permits one call of Rebuild, which isolates the replica and sets rebuildReason.
	mayRebuild     bool
	rebuildReason  string
	leftEpoch      uint64
	readIndexCount int
	selectedNodes  []group.NodeID
}

type testNetwork struct {
	cluster *testCluster
	node    group.NodeID
}

func (n testNetwork) Send(to group.NodeID, lane network.Lane, message network.Message) bool {
	c := n.cluster
	if message.Kind == network.KindGatewayBudget {
		c.Schedule(transitDelay, func() { c.dispatchers[to-1].Receive(n.node, message.Payload) })
		return true
	}
	if c.isLinkCut != nil && c.isLinkCut(n.node, to) {
		return true
	}
	getDelays := c.getDelays
	peerMessage := &corepb.PeerMessage{}
	require.NoError(c.t, peerMessage.UnmarshalVT(message.Payload))
	if c.observeBatch != nil && peerMessage.ChannelBatch != nil {
		c.observeBatch(message.Group, peerMessage)
	}
	if lane == network.LaneUrgent || peerMessage.DigestReport != nil || peerMessage.ReadCheckRequest != nil || peerMessage.ReadCheckReply != nil {
		getDelays = c.getReplicaDelays
	}
	for _, delay := range getDelays(n.node, message.Group) {
		c.Schedule(delay, func() { c.groups[message.Group].replicas[to-1].Receive(n.node, message.Payload) })
	}
	return true
}

func getDefaultDelays(group.NodeID, group.ID) []time.Duration { return []time.Duration{transitDelay} }

// newTestCluster returns a cluster in which node 1 leads every partition and the module is active.
func newTestCluster(t *testing.T, seed uint64, partitionCount, nodeCount int) *testCluster {
	return newTestClusterAtVersion(t, seed, partitionCount, nodeCount, version.Supported.Newest)
}

// newTestClusterAtVersion gives each of addedGateways the settings of coretest.Gateway.
func newTestClusterAtVersion(t *testing.T, seed uint64, partitionCount, nodeCount int, protocolVersion uint32, addedGateways ...string) *testCluster {
	c := &testCluster{Scheduler: simloop.NewScheduler(seed), t: t, getDelays: getDefaultDelays, getReplicaDelays: getDefaultDelays}
	c.gateway, c.protocolVersion = simgateway.New(c.Scheduler), protocolVersion
	c.frontier = checkpoint.NewFrontier(partitionCount)
	c.config = &config.Cluster{
		Placement:      coretest.NewPlacement(partitionCount, []group.ID{0, 1, 2}[:min(partitionCount, 3)]...),
		DedupRetention: config.Duration(time.Minute),
		Gateways: []config.Gateway{{
			Name: coretest.Gateway, KeyRetention: config.Duration(time.Hour), RequestTimeout: config.Duration(time.Second),
			RequestsPerSecond: 1000, MaxConcurrency: 64,
		}},
	}
	for _, name := range addedGateways {
		added := c.config.Gateways[0]
		added.Name = name
		c.config.Gateways = append(c.config.Gateways, added)
	}
	var voters []group.NodeID
	for index := range nodeCount {
		voters = append(voters, group.NodeID(index+1))
		c.config.Nodes = append(c.config.Nodes, config.Peer{ID: voters[index]})
	}
	for range partitionCount {
		c.groups = append(c.groups, &testGroup{
			cluster: c, status: group.Status{Voters: voters, CaughtUp: true}, commitInterval: time.Millisecond,
			executesOnAppend: true,
		})
	}
	c.keys = audittest.NewKeys("test")
	c.config.AuditMemberships = c.keys.Certify(slices.Repeat([][]group.NodeID{voters}, partitionCount))
	for _, node := range voters {
		c.startNode(node)
	}
	stage, activation := coretest.NewDeployment("v1", 1)
	for _, g := range c.groups {
		g.beginEpoch(1)
		require.Equal(t, wire.Code_CODE_OK, g.getLeader().call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}}).Code)
		require.Equal(t, wire.Code_CODE_OK, g.getLeader().call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: activation}}).Code)
	}
	c.RunFor(time.Second)
	return c
}

func (c *testCluster) startNode(node group.NodeID) {
	process, logger := c.NewProcess(), slog.New(slog.DiscardHandler)
	dispatcher := executor.NewDispatcher(executor.DispatcherConfig{
		NodeID: node, Cluster: c.config, Loop: process.NewLoop("dispatcher"), Network: testNetwork{c, node},
		Client:         simgateway.ScopedClient{Gateway: c.gateway, CredentialIndex: &c.credentialIndex},
		IsClockTrusted: func() bool { return true }, Logger: logger,
	})
	c.dispatchers = append(c.dispatchers, dispatcher)
	for id, g := range c.groups {
		replica := &testReplica{group: g, store: kvtest.NewStore()}
		replica.Partition = New(Config{
			ID: group.ID(id), NodeID: node, Cluster: c.config, Loop: process.NewLoop("apply"), Store: replica.store, CommittedStore: &replica.committedStore, Replica: replica,
			Signer:  c.keys.GetSigner(node),
			Network: testNetwork{c, node}, Loader: replicaLoader{replica: replica}, Logger: logger,
			NewExecutor: func(applyLoop loop.Loop, outbox executor.Outbox) *executor.Executor {
				return dispatcher.NewExecutor(applyLoop, simgateway.AllowEarlierProtocols(outbox, func() uint32 { return c.protocolVersion }))
			},
			Frontier: c.frontier, ListReplicas: func(id group.ID) []group.NodeID { return c.groups[id].status.Voters },
			ReadLog: replica.readLog, NewScratchStore: func() kv.Store { return replica.store.Clone() },
			ReadTrustedClock:   func() (int64, bool) { return c.GetUnixNanos(), !c.isClockUntrusted },
			GetProtocolVersion: func() uint32 { return c.protocolVersion },
			GetLeader:          func(id group.ID) group.NodeID { return c.groups[id].status.Leader },
			OnFault:            func(err error) { c.faults = append(c.faults, err) },
		})
		require.NoError(c.t, replica.Restore(0))
		g.replicas = append(g.replicas, replica)
	}
}

func (g *testGroup) getLeader() *testReplica { return g.replicas[g.status.Leader-1] }

// elect begins a term of node. Uncommitted entries commit if keepUncommitted, and are otherwise lost.
func (g *testGroup) elect(node group.NodeID, keepUncommitted bool) {
	if keepUncommitted {
		g.log = append(g.log, g.uncommitted...)
	}
	g.beginTerm(node, nil)
}

// beginEpoch drops the uncommitted entries and lets node 1 lead epochID.
func (g *testGroup) beginEpoch(epochID uint64) {
	g.beginTerm(1, &group.Epoch{ID: epochID, FirstIndex: uint64(len(g.log) + 1), UnixNanos: g.cluster.GetUnixNanos(), Genesis: epochID == 1})
}

func (g *testGroup) beginTerm(node group.NodeID, epoch *group.Epoch) {
	g.status.Leader, g.status.Term, g.isStalled, g.uncommitted = node, g.status.Term+1, false, nil
	g.log = append(g.log, group.Entry{Term: g.status.Term, Epoch: epoch})
	g.updateReplicas()
}

// installOldDisks leaves every replica with the first entryCount entries, as after a restart from old disks.
func (g *testGroup) installOldDisks(entryCount int) {
	g.log = g.log[:entryCount]
	for _, replica := range g.replicas {
		replica.store.DeleteRange(nil, []byte{0xFF})
		replica.appliedIndex, replica.earlierStores = 0, nil
		require.NoError(g.cluster.t, replica.Restore(0))
	}
}

func (g *testGroup) updateReplicas() {
	for _, replica := range g.replicas {
		if replica.isIsolated {
			continue
		}
		replica.applyCommitted()
		if replica.status.Term != g.status.Term {
			status := g.status
			status.Leading = replica == g.getLeader()
			replica.UpdateStatus(status)
		}
	}
}

func (r *testReplica) applyCommitted() {
	if len(r.earlierStores) > 0 && r.status.Term != r.group.status.Term {
		*r.store, r.earlierStores = *r.earlierStores[0], nil
		require.NoError(r.group.cluster.t, r.RollBack(uint64(r.appliedIndex)))
	}
	for _, entry := range r.group.log[r.appliedIndex:] {
		r.appliedIndex++
		entry.Index = uint64(r.appliedIndex)
		if len(r.earlierStores) == 0 {
			require.NoError(r.group.cluster.t, r.Apply(entry))
			continue
		}
		if r.earlierStores = r.earlierStores[1:]; len(r.earlierStores) > 0 {
			r.committedStore = *r.earlierStores[0].Clone()
		}
		r.CommitExecuted()
	}
}

// executeAppended executes the uncommitted entries, and acknowledges them to the leader with their digests.
func (r *testReplica) executeAppended() {
	g := r.group
	for !r.isIsolated && r.appliedIndex == len(g.log) && r.status.Term == g.status.Term && len(r.earlierStores) < len(g.uncommitted) {
		entry := g.uncommitted[len(r.earlierStores)]
		r.earlierStores = append(r.earlierStores, r.store.Clone())
		entry.Index, r.committedStore = uint64(r.appliedIndex+len(r.earlierStores)), *r.earlierStores[0].Clone()
		digest, err := r.Execute(entry)
		require.NoError(g.cluster.t, err)
		if leader := g.getLeader(); r != leader {
			acknowledged := []group.FollowerDigest{{Node: r.config.NodeID, Index: entry.Index, Digest: digest}}
			for _, delay := range g.cluster.getReplicaDelays(r.config.NodeID, r.config.ID) {
				g.cluster.Schedule(delay, func() { leader.ReceiveDigests(entry.Term, acknowledged) })
			}
		}
	}
}

// Propose implements group.Replica.
func (r *testReplica) Propose(term uint64, data []byte) {
	g, c := r.group, r.group.cluster
	if term != g.status.Term {
		return
	}
	g.uncommitted = append(g.uncommitted, group.Entry{Term: term, Data: data})
	for _, replica := range g.replicas {
		if g.executesOnAppend {
			replica.loop.Post(replica.executeAppended)
		}
	}
	g.lastCommitTime = max(g.lastCommitTime, c.GetElapsed()) + g.commitInterval
	c.Schedule(g.lastCommitTime+g.commitDelay-c.GetElapsed(), func() {
		if term == g.status.Term && !g.isStalled {
			g.log, g.uncommitted = append(g.log, g.uncommitted[0]), g.uncommitted[1:]
			g.updateReplicas()
		}
	})
}

func (r *testReplica) readLog(firstIndex, lastIndex uint64, done func([]group.Entry)) {
	var entries []group.Entry
	for index := firstIndex; index <= lastIndex && lastIndex <= uint64(len(r.isolatedLog)); index++ {
		entries = append(entries, r.isolatedLog[index-1])
		entries[len(entries)-1].Index = index
	}
	r.loop.Post(func() { done(entries) })
}

// SelectFollowers implements group.Replica.
func (r *testReplica) SelectFollowers(_ uint64, nodes []group.NodeID) { r.selectedNodes = nodes }

// AnnounceCommit implements group.Replica.
func (r *testReplica) AnnounceCommit() {}

// ConfirmRead implements group.Replica.
func (r *testReplica) ConfirmRead(done func(bool)) {
	r.readIndexCount++
	r.loop.PostAfter(transitDelay, func() { done(r == r.group.getLeader()) })
}

// Rebuild implements group.Replica.
func (r *testReplica) Rebuild(reason string) {
	require.True(r.group.cluster.t, r.mayRebuild, "unexpected rebuild: %s", reason)
	r.mayRebuild, r.isIsolated, r.rebuildReason = false, true, reason
}

// pendingCall has a Response once its request has been answered.
type pendingCall struct {
	*wire.Response
	cluster *testCluster
}

func (r *testReplica) start(message *wire.Request) *pendingCall {
	call := &pendingCall{cluster: r.group.cluster}
	r.Handle(message, func(response *wire.Response) {
		require.Nil(call.cluster.t, call.Response, "request was answered twice")
		call.Response = response
	})
	return call
}

func (p *pendingCall) waitForResponse() *wire.Response {
	require.True(p.cluster.t, p.cluster.RunUntil(2*request.Timeout, func() bool { return p.Response != nil }), "request was not answered")
	return p.Response
}

func (r *testReplica) call(message *wire.Request) *wire.Response {
	return r.start(message).waitForResponse()
}

func (c *testCluster) newCommand(script string, entityIDs ...string) *wire.Request {
	c.lastSerial++
	command := coretest.NewCommand(coretest.MakeID(c.GetUnixNanos(), c.lastSerial), script, entityIDs...)
	return &wire.Request{Operation: &wire.Request_Command{Command: command}}
}

func newQuery(script string, entityIDs ...string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Query{Query: coretest.NewQuery(script, entityIDs...)}}
}

func newSessionQuery(token []byte, script, entityID string) *wire.Request {
	message := newQuery(script, entityID)
	message.SessionToken, message.GetQuery().SessionConsistency = token, true
	return message
}

// start sends a command or query to the leader of its home.
func (c *testCluster) start(message *wire.Request) *pendingCall {
	return c.groups[c.config.Placement.GetPartition(message.GetCommand().GetHome()+message.GetQuery().GetHome())].getLeader().start(message)
}

func (c *testCluster) call(message *wire.Request) *wire.Response {
	return c.start(message).waitForResponse()
}

func (c *testCluster) requireResult(expected string, response *wire.Response) {
	c.t.Helper()
	require.Equal(c.t, wire.Code_CODE_OK, response.Code, response.Message)
	require.Equal(c.t, expected, string(response.Result))
}

// blockMessagesTo drops the messages to partition blocked, until getDelays is reset.
func (c *testCluster) blockMessagesTo(blocked group.ID) {
	c.getDelays = func(from group.NodeID, to group.ID) []time.Duration {
		if to == blocked {
			return nil
		}
		return getDefaultDelays(from, to)
	}
}

func (r *testReplica) setArchive(archive *checkpoint.Archive) {
	r.config.Archive, r.view.Archive = archive, archive
}

func (r *testReplica) setClockReader(read func() (unixNanos int64, isTrusted bool)) {
	r.config.ReadTrustedClock, r.view.ReadTrustedClock = read, read
}
