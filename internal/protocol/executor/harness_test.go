package executor_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	gatewayName = "bank"

	applied     = wire.EffectOutcome_EFFECT_OUTCOME_APPLIED
	declined    = wire.EffectOutcome_EFFECT_OUTCOME_DECLINED
	needsReview = wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW
	pending     = wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED
)

// testCluster runs real dispatchers and executors against the stub's bank, over modelled partitions.
type testCluster struct {
	*simloop.Scheduler
	t           testing.TB
	config      *config.Cluster
	gateway     *simgateway.Gateway
	settings    *gatewaystub.Settings
	nodes       []*testNode
	partitions  []*testPartition
	commitDelay time.Duration

	// interceptCall, if set, may answer a call in place of the bank.
	interceptCall func(executor.Call) *executor.Reply
	// isLinkDown, if set, loses messages without telling the sender.
	isLinkDown func(from, to group.NodeID) bool
	// getRoundTrip, if set, delays each budget message by half of its result.
	getRoundTrip func(from, to group.NodeID) time.Duration

	callCount, inFlightCount, peakInFlightCount int
}

func newTestCluster(t testing.TB, seed uint64, nodeCount int, configure func(*config.Gateway)) *testCluster {
	gateway := config.Gateway{
		Name: gatewayName, URL: "payouts", LookupURL: "payouts", KeyRetention: config.Duration(24 * time.Hour),
		RequestTimeout: config.Duration(5 * time.Second), RequestsPerSecond: 1000, MaxConcurrency: 500,
	}
	if configure != nil {
		configure(&gateway)
	}
	c := &testCluster{Scheduler: simloop.NewScheduler(seed), t: t, config: &config.Cluster{Gateways: []config.Gateway{gateway}}}
	c.commitDelay = 5 * time.Millisecond
	c.gateway = simgateway.New(c.Scheduler)
	c.settings = &c.gateway.Bank.Settings
	for index := range nodeCount {
		c.config.Nodes = append(c.config.Nodes, config.Peer{ID: group.NodeID(index + 1)})
	}
	for _, peer := range c.config.Nodes {
		node := &testNode{cluster: c, id: peer.ID}
		node.startProcess()
		c.nodes = append(c.nodes, node)
	}
	c.RunFor(time.Second)
	return c
}

// GetScope implements executor.Client.
func (n *testNode) GetScope(*config.Gateway) uint64 {
	return simgateway.DefaultScope + n.credentialIndex
}

// ReloadCredentials implements executor.CredentialReloader.
func (n *testNode) ReloadCredentials(_ *config.Gateway, done func()) {
	n.credentialIndex, n.unreadCredentialCount = n.credentialIndex+n.unreadCredentialCount, 0
	done()
}

// StartCall implements executor.Client.
func (n *testNode) StartCall(call executor.Call, done func(executor.Reply)) {
	if n.callCount++; n.isGatewayUnreachable {
		done(executor.Reply{NotSent: true, Err: errors.New("no route to the gateway")})
		return
	}
	n.cluster.startCall(call, done)
}

func (c *testCluster) startCall(call executor.Call, done func(executor.Reply)) {
	c.callCount++
	c.inFlightCount++
	c.peakInFlightCount = max(c.peakInFlightCount, c.inFlightCount)
	finishCall := func(reply executor.Reply) {
		c.inFlightCount--
		done(reply)
	}
	if c.interceptCall != nil {
		if reply := c.interceptCall(call); reply != nil {
			c.Schedule(time.Millisecond, func() { finishCall(*reply) })
			return
		}
	}
	c.gateway.StartCall(call, finishCall)
}

func (c *testCluster) countPending() (count uint64) {
	for _, partition := range c.partitions {
		count += partition.state.PendingCount
	}
	return count
}

func (c *testCluster) countCalls(outcome gatewaystub.Outcome) (count int) {
	for index := range c.gateway.Log.Calls {
		if c.gateway.Log.Calls[index].Outcome == outcome {
			count++
		}
	}
	return count
}

// measureCallRate runs for duration and returns the calls per second.
func (c *testCluster) measureCallRate(duration time.Duration) float64 {
	initialCount := c.callCount
	c.RunFor(duration)
	return float64(c.callCount-initialCount) / duration.Seconds()
}

// drainAndVerify requires that every intent is resolved, none is paid twice, and each result matches the bank's log.
func (c *testCluster) drainAndVerify(timeout time.Duration) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(timeout, func() bool { return c.countPending() == 0 }), "%d intents are pending", c.countPending())
	c.RunFor(10 * time.Second)
	isPaid, isDeclined := map[string]bool{}, map[string]bool{}
	for _, call := range c.gateway.Log.Calls {
		switch call.Outcome {
		case gatewaystub.OutcomeApplied:
			if isPaid[call.Key] {
				c.t.Fatalf("key %s was paid twice", call.Key)
			}
			isPaid[call.Key] = true
		case gatewaystub.OutcomeDeclined:
			isDeclined[call.Key] = true
		}
	}
	for _, partition := range c.partitions {
		for index, outcome := range partition.outcomes {
			key := partition.getKey(uint64(index + 1))
			if outcome == applied && !isPaid[key] || outcome == declined && (isPaid[key] || !isDeclined[key]) {
				c.t.Fatalf("key %s has outcome %v, but the bank has paid=%v declined=%v", key, outcome, isPaid[key], isDeclined[key])
			}
		}
	}
}

type testNode struct {
	*simloop.Process
	cluster               *testCluster
	id                    group.NodeID
	dispatcher            *executor.Dispatcher
	isClockUntrusted      bool
	isDead                bool
	credentialIndex       uint64
	unreadCredentialCount uint64
	sentMessageCount      int
	callCount             int
	isGatewayUnreachable  bool
	markerRegion          []byte
	// clusterConfig, unless nil, replaces the cluster's.
	clusterConfig *config.Cluster
}

func (n *testNode) startProcess() {
	if n.Process, n.isDead = n.cluster.NewProcess(), false; n.markerRegion == nil {
		n.markerRegion = make([]byte, restartmarker.GetSize(0))
	}
	n.dispatcher = executor.NewDispatcher(executor.DispatcherConfig{
		NodeID: n.id, Cluster: cmp.Or(n.clusterConfig, n.cluster.config), Loop: n.NewLoop("budget"), Network: n, Client: n,
		IsClockTrusted: func() bool { return !n.isClockUntrusted }, Logger: slog.New(slog.DiscardHandler),
		GetRoundTrip: n.getRoundTrip, RestartMarker: restartmarker.Open(n.markerRegion, ""),
	})
}

func (n *testNode) getRoundTrip(peer group.NodeID) time.Duration {
	if n.cluster.getRoundTrip == nil || peer == n.id {
		return 0
	}
	return n.cluster.getRoundTrip(n.id, peer)
}

func (n *testNode) killProcess() {
	n.Kill()
	n.isDead = true
	for _, peer := range n.cluster.nodes {
		peer.dispatcher.NotifyDisconnect(n.id)
	}
}

func (n *testNode) Send(to group.NodeID, _ network.Lane, message network.Message) bool {
	c, receiver := n.cluster, n.cluster.nodes[to-1]
	n.sentMessageCount++
	if to == n.id || c.isLinkDown == nil || !c.isLinkDown(n.id, to) {
		c.Schedule(n.getRoundTrip(to)/2+time.Duration(c.GetRandom().Int64N(int64(2*time.Millisecond))), func() { receiver.dispatcher.Receive(n.id, message.Payload) })
	}
	return !receiver.isDead
}

// testPartition is the committed state of an outbox. Intent n has leaf index n-1.
type testPartition struct {
	cluster *testCluster
	id      int
	state   *wire.OutboxState
	// stableState is nil while all of state is stable.
	stableState      *wire.OutboxState
	trace            *wire.TraceContext
	createdUnixNanos []int64
	outcomes         []wire.EffectOutcome
	reservedSequence uint64
	reservationCount int
	isCongested      bool
	resultBatchCount int
	// unconfirmedCount of the newest intents lack a majority's root.
	unconfirmedCount  uint64
	malformedSequence uint64
	largeIntentCount  uint64
	replacedSequence  uint64
	scannedCount      int
	encodedLargeCount int
	// getEntity, if set, names the entity of each intent.
	getEntity func(sequence uint64) string
	// lastResult is the newest committed one.
	lastResult *wire.EffectResult
	// duePayments are the keys of accepted payments, each until its report.
	duePayments []string
	// waitingPayments are the keys of those that are not due.
	waitingPayments []string
	reports         []*wire.PaymentReport
	leader          *testLeader
}

// addPartition returns a partition with intentCount intents and no leader.
func (c *testCluster) addPartition(intentCount int) *testPartition {
	p := &testPartition{cluster: c, id: len(c.partitions), state: &wire.OutboxState{Gateway: gatewayName, KeyScope: simgateway.DefaultScope}}
	p.state.KeyRetentionNanos, p.state.RequestTimeoutNanos = int64(c.config.Gateways[0].KeyRetention), int64(c.config.Gateways[0].RequestTimeout)
	c.partitions = append(c.partitions, p)
	p.addIntents(intentCount)
	return p
}

func (p *testPartition) getKey(sequence uint64) string { return fmt.Sprintf("p%d-%d", p.id, sequence) }

func (p *testPartition) addIntents(count int) {
	for range count {
		p.createdUnixNanos = append(p.createdUnixNanos, p.cluster.GetUnixNanos())
		p.outcomes = append(p.outcomes, pending)
	}
	p.state.LastSequence += uint64(count)
	p.state.PendingCount += uint64(count)
	p.notifyLeader()
}

func (p *testPartition) notifyLeader() {
	if leader := p.leader; leader != nil {
		leader.loop.Post(func() { leader.executor.Notify() })
	}
}

func (p *testPartition) countOutcomes(outcome wire.EffectOutcome) (count int) {
	for _, candidate := range p.outcomes {
		if candidate == outcome {
			count++
		}
	}
	return count
}

// testLeader implements executor.Outbox for one term.
type testLeader struct {
	partition *testPartition
	// view is partition, or a frozen copy once this leader is deposed.
	view     *testPartition
	node     *testNode
	loop     loop.Loop
	executor *executor.Executor

	electionTime      time.Duration
	isCutOff          bool
	confirmationDelay time.Duration
}

func (p *testPartition) electLeader(node *testNode) {
	leader := &testLeader{partition: p, view: p, node: node, loop: node.NewLoop("apply")}
	p.leader, leader.electionTime = leader, leader.loop.GetElapsed()
	leader.loop.Post(func() { leader.executor = node.dispatcher.NewExecutor(leader.loop, leader) })
}

// deposeLeader ends the term without telling its leader.
func (p *testPartition) deposeLeader() *testLeader {
	leader, frozen := p.leader, *p
	frozen.state, frozen.outcomes = p.state.CloneVT(), append([]wire.EffectOutcome(nil), p.outcomes...)
	leader.view, p.leader = &frozen, nil
	return leader
}

func (l *testLeader) stopExecutor() { l.loop.Post(func() { l.executor.Stop() }) }

func (l *testLeader) GetTakeoverTime() time.Duration { return l.electionTime }

func (*testLeader) IsHeld() bool { return false }

func (l *testLeader) ListOutboxes() []*wire.OutboxState { return []*wire.OutboxState{l.view.state} }

func (l *testLeader) GetReservedSequence(string) uint64 { return l.view.reservedSequence }

func (l *testLeader) GetConfirmedTreeSize() uint64 {
	return l.view.state.LastSequence - l.view.unconfirmedCount
}

func (l *testLeader) GetStableOutbox(string) *wire.OutboxState {
	return cmp.Or(l.view.stableState, l.view.state)
}

func (l *testLeader) IsCongested() bool { return l.partition.isCongested }

func (l *testLeader) ScanPendingIntents(_ string, firstSequence uint64, visit func(*wire.Intent) bool) {
	for sequence := firstSequence; sequence <= l.view.state.LastSequence; sequence++ {
		if l.view.outcomes[sequence-1] != pending {
			continue
		}
		l.view.scannedCount++
		entity := ""
		if l.view.getEntity != nil {
			entity = l.view.getEntity(sequence)
		}
		if !visit(&wire.Intent{
			Entity:        entity,
			Trace:         l.view.trace,
			ReviewReasons: map[uint64][]wire.ReviewReason{l.view.replacedSequence: {wire.ReviewReason_REVIEW_REASON_POSSIBLY_REPLACED}}[sequence],
			Sequence:      sequence, Key: l.view.getKey(sequence), LeafIndex: sequence - 1, CreatedUnixNanos: l.view.createdUnixNanos[sequence-1],
		}) {
			return
		}
	}
}

func (l *testLeader) EncodePayload(intent *wire.Intent) ([]byte, error) {
	if intent.Sequence == l.view.malformedSequence {
		return nil, errors.New("malformed payload")
	}
	var padding []byte
	if intent.Sequence <= l.view.largeIntentCount {
		l.view.encodedLargeCount++
		padding = bytes.Repeat([]byte(" "), 200<<10)
	}
	return fmt.Appendf(padding, `{"claim_id":"%s","amount_cents":%d}`, intent.Key, intent.Sequence), nil
}

func (l *testLeader) ProposeResults(results []*wire.EffectResult) {
	l.proposeChange(func(p *testPartition) {
		p.resultBatchCount++
		for _, result := range results {
			if p.outcomes[result.Sequence-1] == pending && result.Key == p.getKey(result.Sequence) {
				p.outcomes[result.Sequence-1] = result.Outcome
				p.state.PendingCount--
				p.lastResult = result
			}
		}
	})
}

func (l *testLeader) ProposeReservation(_ string, sequence uint64) {
	l.proposeChange(func(p *testPartition) {
		p.reservedSequence = max(p.reservedSequence, sequence)
		p.reservationCount++
	})
}

func (l *testLeader) ProposeScopeChange(change *wire.ScopeChange) {
	l.proposeChange(func(p *testPartition) {
		p.state.KeyRetentionNanos, p.state.RequestTimeoutNanos = change.KeyRetentionNanos, change.RequestTimeoutNanos
		p.state.SettingsChangedUnixNanos++
		if p.state.KeyScope > wire.ScopeUnused && p.state.KeyScope != change.KeyScope {
			p.state.ScopeChangedUnixNanos = p.cluster.GetUnixNanos()
		}
		p.state.KeyScope, p.state.ForeignSequence = change.KeyScope, max(p.state.ForeignSequence, change.ForeignSequence)
	})
}

// ConfirmLeadership confirms a deposed leader too unless it is cut off, so that tests can run two leaders at once.
func (l *testLeader) ConfirmLeadership(done func(bool)) {
	if !l.isCutOff {
		l.loop.PostAfter(l.confirmationDelay, func() { done(true) })
	}
}

func (l *testLeader) proposeChange(apply func(*testPartition)) {
	l.partition.cluster.Schedule(l.partition.cluster.commitDelay, func() {
		if l.partition.leader == l {
			apply(l.partition)
			l.partition.notifyLeader()
		}
	})
}

func (l *testLeader) ListDuePayments(_ string, _ []byte, _ int64, maxCount int) (dueKeys []string, _ []byte) {
	return slices.Clone(l.view.duePayments[:min(maxCount, len(l.view.duePayments))]), nil
}

// SweepDuePayments takes the last key as its cursor.
func (l *testLeader) SweepDuePayments(_ string, _, cursor []byte, maxCount int) (dueKeys []string, nextCursor []byte) {
	remaining := l.view.duePayments[slices.Index(l.view.duePayments, string(cursor))+1:]
	if dueKeys = slices.Clone(remaining[:min(maxCount, len(remaining))]); len(dueKeys) == 0 {
		return nil, cursor
	}
	return dueKeys, []byte(dueKeys[len(dueKeys)-1])
}

func (l *testLeader) ScanPayments(gateway, firstKey string, visit func(*wire.TrackedPayment) bool) {
	for _, key := range slices.Sorted(slices.Values(slices.Concat(l.view.duePayments, l.view.waitingPayments))) {
		payment := l.FindDuePayment(gateway, key)
		if payment.DueUnixNanos = 1; key >= firstKey && !visit(payment) {
			return
		}
	}
}

func (*testLeader) HasPaymentEvent(_, _ string) bool { return false }

// FindDuePayment gives an event to each key that begins with "announced".
func (*testLeader) FindDuePayment(_, dueKey string) *wire.TrackedPayment {
	payment := &wire.TrackedPayment{Intent: &wire.Intent{Key: dueKey, Sequence: math.MaxUint32}, Outcome: wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED}
	if strings.HasPrefix(dueKey, "overdue") {
		payment.UnconfirmedUnixNanos = 1
	}
	if strings.HasPrefix(dueKey, "announced") {
		payment.AnnouncedOutcome = wire.EffectOutcome_EFFECT_OUTCOME_RETURNED
	}
	return payment
}

func (l *testLeader) ProposePaymentReport(report *wire.PaymentReport) {
	l.proposeChange(func(p *testPartition) {
		index := slices.Index(p.duePayments, report.Key)
		require.GreaterOrEqual(p.cluster.t, index, 0, "payment %s was reported twice", report.Key)
		p.duePayments, p.reports = slices.Delete(p.duePayments, index, index+1), append(p.reports, report)
	})
}
