// Package partition serves one replica of a partition. It runs the state
// machine and, while it leads, admits and batches requests, feeds the
// channels and drives the executor.
//
// Nothing here is replicated: a new leader starts from the machine's state alone.
package partition

import (
	"cmp"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/executor"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	// busyTickInterval is the period of timeouts, resends and digest polls while any is due.
	busyTickInterval = 20 * time.Millisecond
	// idleTickInterval is the period of the same work otherwise.
	idleTickInterval = 500 * time.Millisecond
	// maxQueuedPeerBytes bounds the peer messages that wait for the apply loop.
	maxQueuedPeerBytes = 2 * network.MaxPayloadBytes
)

// Config holds the dependencies of a Partition.
type Config struct {
	ID      group.ID
	NodeID  group.NodeID
	Cluster *config.Cluster
	// Loop is the group's apply loop.
	Loop    loop.Loop
	Store   kv.Store
	Replica group.Replica
	Network network.Network
	Loader  execution.Loader
	// ReadTrustedClock returns the wall clock, and whether entries may be stamped with it.
	ReadTrustedClock func() (unixNanos int64, trusted bool)
	// GetLeader returns the node that leads a partition, or 0 if it is unknown.
	// GetProtocolVersion returns the cluster's version. If it is nil, that is version.First.
	GetProtocolVersion func() uint32
	GetLeader          func(group.ID) group.NodeID
	NewExecutor        func(loop.Loop, executor.Outbox) *executor.Executor
	// Pacer is shared by the partitions of a node. If it is nil, the Partition has its own.
	Pacer *Pacer
	// ProcessorCount is the number of CPUs that the node may use for handlers.
	ProcessorCount int
	// Workers, if set, replaces the goroutines that execute handlers in parallel.
	Workers core.Workers
	// Archive may be nil; the ledger then stays in Store.
	Archive *Archive
	// Signer is the node's key. Without one, the replica signs nothing and serves no proof.
	Signer *audit.Signer
	// OnFault reports a fault of the host that occurred outside Apply.
	OnFault func(error)
	Logger  *slog.Logger
}

// Partition implements group.Application and group.Service.
type Partition struct {
	config Config
	loop   loop.Loop

	// Any goroutine may use these.
	inbox           inbox
	paymentHolds    paymentHolds
	limits          concurrencyLimits
	ready           atomic.Bool
	queuedPeerBytes atomic.Int64
	divergence      atomic.Pointer[Divergence]
	certifiedVoters atomic.Pointer[[]group.NodeID]
	archiveGauges   archiveGauges

	// machine is nil before the first Restore and after a fault.
	machine *core.Machine
	workers parallelWorkers
	status  group.Status
	// leader is nil unless status.Leading.
	leader *leader
	// lastEntryTime is the monotonic time at which the last entry with a stamp was applied.
	lastEntryTime time.Duration
	// sessionToken caches the token of the applied position.
	sessionToken []byte

	// unanswered holds every accepted request in order of arrival, and some answered ones.
	unanswered []*request
	// proposals are the entries that this replica has proposed and not yet answered.
	// They outlive its leadership, because they may still commit.
	proposals []*proposal
	// attemptWaiters are the requests that wait for each undecided attempt.
	attemptWaiters map[uint64][]*request
	lockWaiters    lockWaiters
	// sessionWaiters wait for this replica to reach their session's position.
	sessionWaiters []*request

	agreement     agreement
	heldOutputs   []heldOutput
	triggerReport func()
	notary        notary

	archiveReadCount int
	busyTickArmed    bool
}

// New returns a Partition that serves once its replica has restored it.
func New(configuration Config) *Partition {
	configuration.Pacer = cmp.Or(configuration.Pacer, &Pacer{})
	p := &Partition{config: configuration, loop: configuration.Loop, attemptWaiters: map[uint64][]*request{}}
	p.triggerReport = loop.NewTrigger(p.loop, p.reportDigests)
	p.workers = parallelWorkers{pacer: configuration.Pacer, processorCount: configuration.ProcessorCount}
	// The partitions of a node take turns, so that their periodic work does not add up to a pause.
	offset := idleTickInterval * time.Duration(configuration.ID) / time.Duration(configuration.Cluster.Placement.PartitionCount)
	loop.PostEvery(p.loop, idleTickInterval, func() { p.loop.PostAfter(offset, p.runIdleTick) })
	return p
}

// IsReady reports whether this replica is current and could serve a new
// command if it led. It is safe for concurrent use.
func (p *Partition) IsReady() bool { return p.ready.Load() }

// Restore implements group.Application.
func (p *Partition) Restore(appliedIndex uint64) error {
	p.dropMachine()
	machine, err := core.Open(core.Config{
		Partition: p.config.ID,
		Placement: &p.config.Cluster.Placement,
		Store:     p.config.Store,
		Loader:    p.config.Loader,
		Workers:   cmp.Or[core.Workers](p.config.Workers, &p.workers),
	}, appliedIndex)
	if err != nil && !errors.Is(err, core.ErrCorruptValue) {
		return err
	}
	p.machine, p.lastEntryTime = machine, p.loop.GetElapsed()
	p.agreement.own.extend(retainedDigestCount, appliedIndex, machine.GetOutputDigest())
	machine.PreloadActiveVersions()
	p.armBusyTick()
	return p.dropMachineOnError(machine.Err())
}

// dropMachineOnError rebuilds the replica after a corrupt value, and returns any other fault of the host.
func (p *Partition) dropMachineOnError(err error) error {
	switch {
	case errors.Is(err, core.ErrCorruptValue):
		p.rebuildReplica(p.machine.GetStatus().AppliedIndex, "diverged from its checksums")
		return nil
	case err != nil:
		p.dropMachine()
	}
	return err
}

// dropMachine forgets the state, and with it the fate of everything proposed.
func (p *Partition) dropMachine() {
	p.stopLeading()
	p.machine, p.sessionToken = nil, nil
	p.agreement, p.heldOutputs, p.notary = agreement{}, nil, notary{}
	p.certifiedVoters.Store(nil)
	p.ready.Store(false)
	for _, pending := range p.unanswered {
		p.abandon(pending, wire.Code_CODE_NOT_LEADER, "the replica's state is being replaced")
	}
	p.unanswered, p.proposals, p.sessionWaiters, p.lockWaiters = nil, nil, nil, lockWaiters{}
	clear(p.attemptWaiters)
}

// checkMachine reports whether what the machine has returned outside Apply may be released.
func (p *Partition) checkMachine() bool { return p.checkRead(nil) }

// checkRead is checkMachine after a read of the audit tree that returned readErr.
func (p *Partition) checkRead(readErr error) bool {
	if p.machine == nil {
		return false
	}
	err := cmp.Or(p.machine.Err(), readErr)
	if fault := p.dropMachineOnError(err); fault != nil {
		p.config.OnFault(fault)
	}
	return err == nil
}

// Apply implements group.Application.
func (p *Partition) Apply(entry group.Entry) error {
	if p.machine == nil {
		return errStopped
	}
	wasHalted, startTime := p.machine.IsHalted(), p.loop.GetElapsed()
	applied, err := p.machine.Apply(entry)
	if err != nil {
		return p.dropMachineOnError(err)
	}
	p.sessionToken = nil
	if len(entry.Data) > 0 {
		p.lastEntryTime = p.loop.GetElapsed()
		p.config.Pacer.recordItems(len(applied.Results), p.lastEntryTime)
		p.workers.recordItems(len(applied.Results), startTime, p.lastEntryTime)
	}
	if entry.Epoch != nil || p.machine.IsHalted() {
		p.ready.Store(false)
	}
	if p.machine.IsHalted() && !wasHalted {
		p.config.Logger.Error("partition halted", "partition", p.config.ID, "reason", p.machine.GetHaltReason())
	}
	if p.leader != nil && entry.Term > p.leader.term {
		p.stopLeading() // Its further proposals would be dropped, and no entry might follow to show that.
	}
	p.wakeLockWaiters()
	p.wakeSessionWaiters()
	if p.leader != nil {
		p.leader.notifyApplied()
	}
	p.updateArchive()
	if p.machine != nil {
		p.recordEntry(entry, applied)
	}
	if p.leader != nil || !p.IsReady() || len(p.heldOutputs) > 0 {
		p.armBusyTick()
	}
	return nil
}

// UpdateStatus implements group.Application.
func (p *Partition) UpdateStatus(status group.Status) {
	if p.leader != nil && (!status.Leading || status.Term != p.leader.term) {
		p.stopLeading()
	}
	if status.Leader != p.status.Leader || status.Term != p.status.Term {
		p.agreement.reportedIndex = 0
		p.triggerReport()
	}
	p.status = status
	if !status.CaughtUp {
		p.ready.Store(false)
	}
	if status.Leading && p.leader == nil && p.machine != nil {
		p.leader = newLeader(p)
	}
	if p.leader != nil && status.HandingOver {
		p.leader.redirectQueued()
	}
	if p.machine != nil {
		p.compareDigests() // The voters may have changed.
	}
	if p.leader == nil && len(p.heldOutputs) > 0 {
		p.pollDigests()
	}
	p.armBusyTick()
}

func (p *Partition) stopLeading() {
	if stopped := p.leader; stopped != nil {
		p.leader = nil
		stopped.stop()
	}
}

// Receive accepts the payload of a network.KindPartition message. It is safe for concurrent use.
func (p *Partition) Receive(from group.NodeID, payload []byte) {
	byteCount := int64(len(payload))
	if p.queuedPeerBytes.Add(byteCount) > maxQueuedPeerBytes {
		p.queuedPeerBytes.Add(-byteCount)
		return
	}
	p.loop.Post(func() {
		p.queuedPeerBytes.Add(-byteCount)
		message := &corepb.PeerMessage{}
		if message.UnmarshalVTUnsafe(payload) != nil || p.relayMessage(message) {
			return
		}
		if p.receivePreloadMessage(from, message); p.machine == nil {
			return
		}
		switch {
		case message.ChannelBatch != nil && p.leader != nil:
			p.leader.receiveChannelBatch(from, message)
		case message.EndedEpoch != 0:
			p.leaveEpoch(message.EndedEpoch)
		case message.DigestReport != nil:
			p.receiveDigests(from, message.DigestReport, message.ReplyRequested)
		case message.SignatureRequest != nil:
			p.receiveSignatureRequest(from, message.SignatureRequest.Text)
		case message.SignatureReply != nil:
			p.receiveSignatureReply(from, message.SignatureReply)
		}
	})
}

func (p *Partition) sendPeerMessage(node group.NodeID, partition group.ID, message *corepb.PeerMessage) bool {
	return p.config.Network.Send(node, network.LaneNormal, network.Message{Kind: network.KindPartition, Group: partition, Payload: wire.Marshal(message)})
}

// sendReplicaMessage sends to another replica of this partition, on the lane of Raft's heartbeats.
func (p *Partition) sendReplicaMessage(node group.NodeID, message *corepb.PeerMessage) {
	p.config.Network.Send(node, network.LaneUrgent, network.Message{Kind: network.KindPartition, Group: p.config.ID, Payload: wire.Marshal(message)})
}

func (p *Partition) armBusyTick() {
	if !p.busyTickArmed {
		p.busyTickArmed = true
		p.loop.PostAfter(busyTickInterval-p.loop.GetElapsed()%busyTickInterval, p.runBusyTick)
	}
}

func (p *Partition) runBusyTick() {
	p.busyTickArmed = false
	p.expireRequests()
	p.limits.updateLimits(p.loop.GetElapsed())
	if p.machine == nil {
		return
	}
	p.updateReadiness()
	p.wakeLockWaiters()
	p.wakeSessionWaiters()
	leaderIsBusy := p.leader != nil && p.leader.runTick()
	awaitsAgreement := p.tickAgreement()
	if !p.checkMachine() {
		return
	}
	if leaderIsBusy || awaitsAgreement || len(p.unanswered) > 0 || p.status.CaughtUp && !p.IsReady() && !p.machine.IsHalted() {
		p.armBusyTick()
	}
}

func (p *Partition) runIdleTick() {
	p.limits.updateLimits(p.loop.GetElapsed())
	if p.machine == nil {
		return
	}
	p.notifyDifferingPeers()
	if l := p.leader; l != nil {
		l.selectAllFollowers()
		l.proposeHousekeeping()
		l.advanceSigning()
	}
	p.updateArchive()
}

func (p *Partition) updateReadiness() {
	if !p.IsReady() && p.status.CaughtUp && p.getUnavailableReason() == "" && p.machine.PreloadActiveVersions() {
		p.ready.Store(true)
	}
}

// getUnavailableReason says why this replica may not stamp a new command, or is empty.
func (p *Partition) getUnavailableReason() string {
	unixNanos, trusted := p.config.ReadTrustedClock()
	switch reason := p.getUnreadableReason(); {
	case reason != "":
		return reason
	case p.isArchiveBacklogFull():
		return "the ledger that waits for the archive has reached archive.max_backlog_bytes"
	case !trusted:
		return "the leader's clock is not trusted"
	case unixNanos <= p.machine.GetFenceUnixNanos():
		return "the partition has had a cold start and waits for its fence to pass"
	}
	return ""
}
