package partition

import (
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/protocol/partition/archiving"
	"github.com/nivara-health/quorate/internal/protocol/partition/auditread"
	"github.com/nivara-health/quorate/internal/protocol/partition/backgroundstep"
	"github.com/nivara-health/quorate/internal/protocol/partition/changefeed"
	"github.com/nivara-health/quorate/internal/protocol/partition/channel"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/effects"
	"github.com/nivara-health/quorate/internal/protocol/partition/epochclock"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/partition/outcome"
	"github.com/nivara-health/quorate/internal/protocol/partition/paymenthold"
	"github.com/nivara-health/quorate/internal/protocol/partition/preload"
	"github.com/nivara-health/quorate/internal/protocol/partition/query"
	"github.com/nivara-health/quorate/internal/protocol/partition/readiness"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/timefloor"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// An entry takes up to flow.MaxEntryItems each of channel batches and requests, other internal items as takeInternalItems says, and no more once it has maxEntryBytes.
const maxEntryBytes = 1 << 20

// leaderDependencies is what a leader uses of its replica. machine and verifier stay the same during a term.
type leaderDependencies struct {
	config   *Config
	loop     loop.Loop
	view     *view.Replica
	status   *group.Status
	machine  *core.Machine
	verifier *checkpoint.Verifier
	router   *channel.Router

	requests     *request.Table
	readiness    *readiness.Gate
	outcomes     *outcome.Table
	outputs      *release.Queue
	digests      *release.DigestExchange
	archiving    *archiving.Driver
	paymentHolds *paymenthold.Holds
	epochClock   *epochclock.Clock
	timeFloor    *timefloor.Floor
	auditReader  *auditread.Reader
	feedReader   *changefeed.Reader
	preloader    *preload.Preloader

	busyTick                     *view.TickTimer
	certifiedVoters              *atomic.Pointer[[]group.NodeID]
	dispatchRequest, enqueue     func(*request.Request)
	armBusyTick, requestNodeTick func()
	getLastEntryTime             func() time.Duration
}

// leader is a Partition's state for one term of leadership.
type leader struct {
	// deploymentProtocolVersion is the greatest that a request of the control group has named.
	deploymentProtocolVersion uint32

	leaderDependencies
	term uint64
	// comparedCatalog is the last whose revocations this term has proposed.
	comparedCatalog *catalog.Catalog

	// internalItems finish work that has been admitted, so they precede new
	// requests and are never refused. Their senders' windows bound them.
	internalItems           []*corepb.Item
	deferral                itemDeferral
	pacing                  backgroundPacing
	expirySteps, indexSteps backgroundstep.Proposer
	// lastStampTime is the monotonic time of this term's last proposal.
	lastStampTime  time.Duration
	triggerPropose func()
	selection      followerSelection
	releaseHistory releaseHistory
	loggedQueries  query.Tracker

	channels  *channel.Table
	collector *checkpoint.Collector
	effects   *effects.Driver
	// OnRelease is releaseEntry, bound once.
	onRelease func(*release.Entry)
	// released describes the last released entry. It has no AuditRoot until the first release in the term.
	released core.Summary
	barrier  readBarrier
	// reads wait for a round that begins after their arrival: the next entry or, without one, a ReadIndex request.
	reads                  []request.HeldAnswer
	nextLostEpochCheckTime time.Duration
	gatewayConfigs         gatewayConfigRecord
}

func newLeader(dependencies leaderDependencies) *leader {
	l := &leader{leaderDependencies: dependencies, term: dependencies.status.Term}
	l.onRelease = l.releaseEntry
	l.triggerPropose = loop.NewTrigger(l.loop, func() { l.proposeEntries(false) })
	l.loggedQueries = query.Tracker{Replica: l.view, Enqueue: l.enqueue, HandleResult: l.outcomes.HandleResult}
	l.gatewayConfigs = newGatewayConfigRecord(l.machine, l.config.Cluster.Gateways)
	l.channels = channel.NewTable(channel.Config{
		PartitionCount: l.machine.GetChannels().GetChannelCount(), Loop: l.loop, Machine: l.machine, Router: l.router,
		CheckMachine: l.view.CheckMachine, Propose: l.addInternalItem, CountProposed: func() int { return len(l.internalItems) },
		OnLaterEpoch: l.checkLostEpoch, ArmTick: l.armBusyTick, AcceptsMessages: l.readiness.AcceptsMessages,
		ReadTrustedClock: l.config.ReadTrustedClock, OnMessages: l.answerDecidedCommands, GetAttemptDelay: l.view.GetAttemptDelay,
		CountReplicas: l.config.CountReplicas,
	})
	l.collector = l.newCollector()
	l.createStepProposers()
	l.archiving.ReplaceArchiver(l.addDeferrableItem)
	// A term begins with committed state, which the first confirmation releases.
	initial := &release.Entry{Entry: group.Entry{Index: l.outputs.GetExecutedIndex()}, Summary: l.machine.Summarize()}
	l.copyOutputs(initial, l.channels.ListPeers(), true)
	initial.CommitTime = l.loop.GetElapsed()
	l.outputs.Unconfirmed = append(l.outputs.Unconfirmed, initial)
	l.effects = effects.NewDriver(effects.Config{
		Replica: l.view, Released: &l.released, Archiving: l.archiving, Holds: l.paymentHolds, Propose: l.addInternalItem,
		ProposeDeferred: l.addDeferrableItem, Frontier: l.config.Frontier, GetLeader: l.config.GetLeader, NewExecutor: l.config.NewExecutor,
		CheckCongestion: l.isCongested,
	}, initial.Outboxes, initial.PaymentHolds)
	return l
}

func (l *leader) isStopped() bool { return l.view.GetReleased() != &l.released }

func (l *leader) stop() {
	l.view.ConfirmedRoundTrip = 0
	l.paymentHolds.Replace(nil)
	l.channels.Stop()
	l.collector.Stop()
	l.preloader.EndTerm()
	l.archiving.Archiver.EndTerm()
	l.effects.EndTerm()
	l.redirectQueued()
	l.loggedQueries.RedirectWaitingRetries()
	l.timeFloor.EndTerm()
	for _, read := range l.barrier.reads {
		l.requests.Redirect(read.request)
	}
	l.requests.RedirectReads(l.reads)
	l.requests.RedirectReads(l.outputs.Answers) // They are not confirmed, which a follower would not wait for.
	l.auditReader.ServeWaitingProofs()
}

func (l *leader) notifyExecuted(entry group.Entry) {
	if l.machine.GetChannels().IsHalted() {
		l.effects.StopExecutor()
	}
	if len(entry.Data) > 0 {
		for _, read := range l.barrier.recordExecution() {
			l.dispatchRequest(read.request)
		}
	}
	l.triggerPropose()
}

// runTick reports whether there is work for another tick.
func (l *leader) runTick() bool {
	l.refuseQueuedIfUnavailable()
	if l.deferral.expireItems(l.loop.GetElapsed()); l.deferral.itemCount > 0 {
		l.armBusyTick()
	}
	l.triggerPropose()
	isSigning := l.collector.Tick()
	return l.channels.Tick() || isSigning || len(l.internalItems) > l.deferral.itemCount
}

func (l *leader) addInternalItem(item *corepb.Item) {
	l.internalItems = append(l.internalItems, item)
	l.triggerPropose()
	l.armBusyTick()
}

// addDeferrableItem adds an item that no client waits for. While requests arrive, it joins their next entry.
func (l *leader) addDeferrableItem(item *corepb.Item) {
	l.deferral.deferItems(1, l.config.CountReplicas(), l.loop.GetElapsed())
	l.addInternalItem(item)
}

// proposeEntries proposes a partial entry only if isTick.
func (l *leader) proposeEntries(isTick bool) {
	defer l.proposeDueSends()
	for !l.isStopped() {
		l.refuseQueuedIfUnavailable()
		// Batch requests never open the wider window, in which they would delay the others.
		normalCount, queuedCount := l.requests.Flow.CountQueued()
		hasItems := len(l.internalItems) > l.deferral.itemCount || queuedCount > 0
		if hasItems && !l.status.HandingOver {
			if !l.hasWindow(l.weighInternalItems() + normalCount) {
				return
			}
			if !isTick && len(l.internalItems)-l.deferral.itemCount+normalCount < flow.MaxEntryItems {
				l.requestNodeTick()
				return
			}
		}
		if !hasItems || l.status.HandingOver || !l.proposeEntry() {
			l.confirmReads()
			return
		}
	}
}

func (l *leader) getDedupRetentionNanos() int64 {
	retention := time.Duration(l.config.Cluster.DedupRetention)
	if l.config.GetPeerDedupRetention != nil {
		retention = max(retention, l.config.GetPeerDedupRetention())
	}
	return int64(retention)
}

// proposeEntry proposes whatever waits, if the clock permits it.
func (l *leader) proposeEntry() bool {
	l.refuseQueuedIfUnavailable() // An entry for housekeeping or for due sends takes queued requests too.
	unixNanos, trusted := l.config.ReadTrustedClock()
	if !trusted || l.timeFloor.IsCollecting() {
		return false
	}
	now, seed := l.loop.GetElapsed(), query.GenerateSeed(l.loop.GetRandom())
	entry := &corepb.Entry{
		Version:             max(l.config.GetProtocolVersion(), l.deploymentProtocolVersion),
		UnixNanos:           l.timeFloor.AdjustReading(unixNanos),
		DedupRetentionNanos: l.getDedupRetentionNanos(),
		Seed:                seed[:],
		Term:                l.getEntryTerm(),
		CreatedUnixNanos:    l.getEntryCreationTime(),
	}
	// A new leader counts from when it applied its predecessor's last entry, which is later than that entry's stamp.
	if l.lastStampTime == 0 {
		l.lastStampTime = l.getLastEntryTime()
	}
	entry.ElapsedNanos, l.lastStampTime = int64(now-l.lastStampTime), now

	entry.GatewayConfigs = l.gatewayConfigs.takeUnlogged()
	entry.IsArchiveBacklogFull = l.view.IsArchiveBacklogFull()
	entry.CorrectedEpochUnixNanos = l.epochClock.GetCorrectedEpochTime()
	entry.OverduePeers, entry.AwaitedEntities = l.channels.ListOverduePeers(), l.outcomes.ListAwaitedEntities()
	entry.RoundTripMillis = uint32(l.view.GetFarthestRoundTrip().Milliseconds())
	entry.MayVisitRows, entry.AcceptedLossEpoch = l.mayVisitRows(), l.paymentHolds.GetUnloggedLossEpoch()
	isGateClosed := l.paymentHolds.IsGateClosed()

	_, queuedCount := l.requests.Flow.CountQueued()
	byteCount := l.takeInternalItems(entry, queuedCount)
	l.channels.OmitKnownPositions(entry.Items)

	proposed := &outcome.Proposal{Term: l.term, ProposeTime: now, Reads: l.reads}
	l.reads = nil
	var callers callerIndex
	for len(proposed.Requests) < flow.MaxEntryItems && byteCount < maxEntryBytes {
		r, isFound := l.requests.Flow.Dequeue()
		if !isFound {
			break
		}
		if l.outcomes.RefuseLostSession(r) || isGateClosed && l.paymentHolds.RefuseAtGate(r) {
			continue
		}
		if !r.InLog && !l.requests.ReserveOutput(r) { // Its handler has had a large run since its admission.
			l.requests.Answer(r, request.NewOutputRefusal())
			continue
		}
		r.InLog = true
		item := makeItem(r.Request)
		item.SessionToken, item.CallerNumber = l.getItemSessionToken(r), callers.internCaller(entry, r.Caller)
		item.MayPrecedePeerFence = r.HasRenewableId && l.machine.GetChannels().MayPrecedePeerFence(r.GetCommand().GetId())
		item.KnownGateways = listKnownGateways(l.config.Cluster, l.config.ListOtherGateways, r.GetEffectOperation())
		item.WaitNanos = int64(r.GetWait(now))
		if query := r.GetQuery(); query != nil {
			item.Discovered = l.loggedQueries.Reads.FindReads(query, now)
		}
		proposed.Requests, entry.Items = append(proposed.Requests, r), append(entry.Items, item)
		byteCount += r.ByteCount
	}
	l.deferral.recordEntry(len(proposed.Requests) > 0, now)
	proposed.Data = wire.Marshal(entry)
	l.outcomes.AddProposal(proposed)
	l.requests.Flow.RecordProposal(countEntryItems(entry))
	l.barrier.recordProposal()
	l.config.Replica.Propose(l.term, proposed.Data)
	l.detectLateEntry()
	return true
}

func makeItem(message *wire.Request) *corepb.Item {
	item := &corepb.Item{}
	switch operation := message.Operation.(type) {
	case *wire.Request_Command:
		item.Operation = &corepb.Item_Command{Command: attachTrace(operation.Command, message.Trace)}
	case *wire.Request_Query:
		item.Operation = &corepb.Item_Query{Query: operation.Query}
	case *wire.Request_EffectOperation:
		item.Operation = &corepb.Item_EffectOperation{EffectOperation: operation.EffectOperation}
	case *wire.Request_StageModule:
		stage := operation.StageModule
		item.Operation = &corepb.Item_StageModule{StageModule: &wire.StageModule{CompressedArtifact: stage.CompressedArtifact, CodeHash: stage.CodeHash}}
	case *wire.Request_ActivateModule:
		activation := operation.ActivateModule.CloneVT()
		activation.ProtocolVersion = 0 // Entry.version has it.
		item.Operation = &corepb.Item_ActivateModule{ActivateModule: activation}
	}
	return item
}

// proposeHousekeeping deletes acknowledged messages, scrubs, and lets an idle
// partition delete expired dedup records and adopt a finalized upgrade.
func (l *leader) proposeHousekeeping() {
	if l.status.HandingOver || l.machine.GetChannels().IsHalted() {
		return
	}
	itemCount := len(l.internalItems)
	l.channels.ProposeAcknowledgements()
	if l.isScrubStepDue() {
		l.addInternalItem(&corepb.Item{Operation: &corepb.Item_ScrubStep{ScrubStep: &corepb.ScrubStep{}}})
	}
	l.deferral.deferItems(len(l.internalItems)-itemCount, l.config.CountReplicas(), l.loop.GetElapsed())
	l.expirySteps.ResumeSteps()
	l.indexSteps.ResumeSteps()
	l.proposeDueSends()
	collectionInterval := time.Duration(dedup.GetCollectionIntervalNanos(l.getDedupRetentionNanos()))
	isCollectionDue := l.machine.GetDedup().HasDedupRecords() &&
		l.loop.GetElapsed()-l.getLastEntryTime() > collectionInterval
	// The partition's protocol version rises only with an entry.
	isUpgradeDue := l.config.GetProtocolVersion() > l.machine.GetProtocolVersion()
	unixNanos, _ := l.config.ReadTrustedClock() // proposeEntry requires the trust.
	isFenceDue := l.machine.CanFinalizeFence(unixNanos) || l.epochClock.GetCorrectedEpochTime() != 0
	if l.outcomes.CountProposals() == 0 && (isUpgradeDue || isFenceDue || isCollectionDue || l.machine.GetDedup().IsCollectingDedupRecords()) {
		l.proposeEntry()
	}
}

func (l *leader) isScrubStepDue() bool {
	return l.readiness.GetUnavailableReason() == "" && l.pacing.takeScrubStep(l.released.TreeSize, l.config.CountReplicas())
}
