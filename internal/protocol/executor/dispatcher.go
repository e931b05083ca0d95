package executor

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
)

const (
	// reportPeriod is the interval between a node's reports to the coordinator.
	reportPeriod = 100 * time.Millisecond
	// reportTimeout is how long past their round trip a node waits for a grant before it selects the next coordinator.
	reportTimeout = 300 * time.Millisecond
	// leaseDuration outlasts one reportTimeout and the next coordinator's first majority.
	leaseDuration = 800 * time.Millisecond
	// maxQueuedTasks is the loop's queue length above which budget messages are dropped.
	maxQueuedTasks = 8192
)

// DispatcherConfig holds the dependencies of a Dispatcher.
type DispatcherConfig struct {
	// WrapOutbox is nil outside simulations.
	WrapOutbox func(Outbox) Outbox

	NodeID  group.NodeID
	Cluster *config.Cluster
	// Loop runs the budget protocol. It may be shared with components whose tasks are short.
	Loop    loop.Loop
	Network network.Network
	Client  Client
	// IsClockTrusted is safe for concurrent use. No call starts while it returns false.
	IsClockTrusted func() bool
	Logger         *slog.Logger

	// GetRoundTrip may be nil. All peers are then near.
	GetRoundTrip func(group.NodeID) time.Duration
	// Tracer may be nil. Calls then pass their trace on without a span.
	Tracer Tracer
	// HasArchiveLease, if set, is safe for concurrent use. No leader starts a call while it returns false.
	HasArchiveLease func() bool
	// RestartMarker may be nil.
	RestartMarker *restartmarker.Marker
}

// Dispatcher is the part of effect delivery that a node's executors share. Its
// exported methods are safe for concurrent use.
//
// It leases the node's share of each gateway's limits from a coordinator: the
// first of coordinators that answers.
type Dispatcher struct {
	config      DispatcherConfig
	limiters    []*limiter
	coordinator *coordinator
	memory      windowMemory
	// otherGateways are those of the last grant.
	otherGateways atomic.Pointer[[]string]

	// The remaining fields belong to config.Loop.
	coordinators     []group.NodeID
	coordinatorIndex int
	incarnation      uint64
	reportSequence   uint64
	reportTime       time.Duration
	awaitingGrant    bool
	// mayCoordinatorBeNew is true from a peer's end or return until the next report.
	mayCoordinatorBeNew bool
	relay               relaySelection
	drain               drainState
}

// NewDispatcher starts a Dispatcher, which runs until its loop stops.
func NewDispatcher(configuration DispatcherConfig) *Dispatcher {
	cluster := configuration.Cluster
	d := &Dispatcher{config: configuration, coordinator: newCoordinator(configuration.NodeID, cluster, configuration.Loop)}
	for _, peer := range cluster.Nodes {
		d.coordinators = append(d.coordinators, peer.ID)
	}
	for index := range cluster.Gateways {
		created := newLimiter(&cluster.Gateways[index], len(cluster.Nodes), configuration.Loop, configuration.Logger)
		if created.gateway.BulkURL != "" {
			created.bulkSender = &bulkSender{config: &d.config, limiter: created}
		}
		d.limiters = append(d.limiters, created)
	}
	if len(d.limiters) > 0 {
		d.loadCalls()
		configuration.Loop.Post(func() {
			d.incarnation = configuration.Loop.GetRandom().Uint64()
			d.sendReport()
			loop.PostEvery(configuration.Loop, reportPeriod, d.runTick)
		})
	}
	return d
}

// Receive accepts the payload of a network.KindGatewayBudget message.
func (d *Dispatcher) Receive(from group.NodeID, payload []byte) {
	message := &budgetpb.BudgetMessage{}
	if err := message.UnmarshalVT(payload); err != nil {
		d.config.Logger.Warn("discarding a malformed gateway budget message", "from", from, "error", err)
		return
	}
	if d.config.Loop.GetQueueLength() < maxQueuedTasks {
		d.config.Loop.Post(func() { d.handleMessage(from, message) })
	}
}

// NotifyDisconnect ends the lease of peer without waiting for it to expire.
func (d *Dispatcher) NotifyDisconnect(peer group.NodeID) {
	d.config.Loop.Post(func() {
		d.mayCoordinatorBeNew = true
		d.coordinator.removeMember(peer)
	})
}

func (d *Dispatcher) getLimiter(gateway string) *limiter {
	for _, candidate := range d.limiters {
		if candidate.gateway.Name == gateway {
			return candidate
		}
	}
	return nil
}

func (d *Dispatcher) handleMessage(from group.NodeID, message *budgetpb.BudgetMessage) {
	switch message.Type {
	case budgetpb.MessageType_MESSAGE_TYPE_REPORT:
		if answer := d.coordinator.handleReport(from, message); answer != nil {
			d.sendMessage(from, answer)
		}
	case budgetpb.MessageType_MESSAGE_TYPE_GRANT:
		if d.acceptGrants(message) {
			if d.awaitingGrant = false; len(message.Grants) > 0 {
				d.relay.directReportCount = 0
			}
		}
	case budgetpb.MessageType_MESSAGE_TYPE_PING:
		d.sendMessage(from, &budgetpb.BudgetMessage{Type: budgetpb.MessageType_MESSAGE_TYPE_PONG})
	case budgetpb.MessageType_MESSAGE_TYPE_PONG:
		for index, peer := range d.coordinators[:d.coordinatorIndex] {
			if peer == from {
				d.coordinatorIndex, d.awaitingGrant, d.mayCoordinatorBeNew = index, false, true
			}
		}
	default:
		d.handleRelayMessage(from, message)
	}
}

// acceptGrants returns false for answers to all but the latest report, because the
// coordinator accounts only for that report's holdings and its own answer.
func (d *Dispatcher) acceptGrants(message *budgetpb.BudgetMessage) bool {
	if message.Incarnation != d.incarnation || message.Sequence != d.reportSequence {
		return false
	}
	if len(message.Grants) > 0 && !slices.Equal(message.OtherGateways, d.ListOtherGateways()) {
		d.otherGateways.Store(&message.OtherGateways)
	}
	for _, grant := range message.Grants {
		if target := d.getLimiter(grant.Gateway); target != nil {
			target.setLease(decodeShare(grant.Share), d.reportTime+leaseDuration)
		}
		if !d.coordinator.hasMajority {
			d.coordinator.adoptCalls(grant)
		}
	}
	return true
}

func (d *Dispatcher) runTick() {
	for _, target := range d.limiters {
		target.runTick()
	}
	d.coordinator.updateTargets()
	d.saveCalls()
	if !d.awaitingGrant && !d.isReportDue() && d.drain.remainingReportCount == 0 {
		return
	}
	for _, peer := range d.coordinators[:d.coordinatorIndex] {
		d.sendMessage(peer, &budgetpb.BudgetMessage{Type: budgetpb.MessageType_MESSAGE_TYPE_PING})
	}
	if d.awaitingGrant {
		if d.config.Loop.GetElapsed()-d.reportTime < d.getReportTimeout()-reportPeriod/2 {
			return
		}
		d.selectNextCoordinator()
	}
	d.sendReport()
}

// getReportTimeout ends with the lease that the awaited grant could give, at the latest.
func (d *Dispatcher) getReportTimeout() time.Duration {
	if d.config.GetRoundTrip == nil {
		return reportTimeout
	}
	return min(reportTimeout+d.config.GetRoundTrip(d.coordinators[d.coordinatorIndex]), leaseDuration)
}

func (d *Dispatcher) sendReport() {
	d.reportSequence++
	d.reportTime, d.awaitingGrant = d.config.Loop.GetElapsed(), true
	report := &budgetpb.BudgetMessage{
		Type: budgetpb.MessageType_MESSAGE_TYPE_REPORT, Incarnation: d.incarnation, Sequence: d.reportSequence,
	}
	hasCalls := false
	for index, target := range d.limiters {
		usage := target.collectUsage()
		if d.mayCoordinatorBeNew || d.relay.directReportCount > 0 {
			usage.KnownCalls = d.coordinator.encodeCalls(&d.coordinator.pools[index], d.reportTime)
		}
		report.Usages, hasCalls = append(report.Usages, usage), hasCalls || usage.InFlightCount > 0
	}
	d.mayCoordinatorBeNew = false
	d.drain.recordReport(hasCalls)
	for range d.coordinators {
		if d.sendMessage(d.coordinators[d.coordinatorIndex], report) {
			break
		}
		d.selectNextCoordinator()
	}
	d.relayReport(report)
}

func (d *Dispatcher) selectNextCoordinator() {
	stepCoordinatorChanged.Record()
	d.coordinatorIndex = (d.coordinatorIndex + 1) % len(d.coordinators)
}

func (d *Dispatcher) sendMessage(to group.NodeID, message *budgetpb.BudgetMessage) bool {
	return d.config.Network.Send(to, network.LaneUrgent, network.Message{Kind: network.KindGatewayBudget, Payload: wire.Marshal(message)})
}
