package partition

// This file gives each component the functions that it may call.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/protocol/partition/archiving"
	"github.com/nivara-health/quorate/internal/protocol/partition/auditread"
	"github.com/nivara-health/quorate/internal/protocol/partition/changefeed"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/coldstart"
	"github.com/nivara-health/quorate/internal/protocol/partition/effects"
	"github.com/nivara-health/quorate/internal/protocol/partition/epochclock"
	"github.com/nivara-health/quorate/internal/protocol/partition/listing"
	"github.com/nivara-health/quorate/internal/protocol/partition/outcome"
	"github.com/nivara-health/quorate/internal/protocol/partition/paymenthold"
	"github.com/nivara-health/quorate/internal/protocol/partition/preload"
	"github.com/nivara-health/quorate/internal/protocol/partition/query"
	"github.com/nivara-health/quorate/internal/protocol/partition/readcheck"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/timefloor"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

func newView(p *Partition) *view.Replica {
	c := &p.config
	return &view.Replica{
		ID: c.ID, NodeID: c.NodeID, Cluster: c.Cluster, Loop: c.Loop, Group: c.Replica, Network: c.Network, Logger: c.Logger,
		Archive: c.Archive, Requests: &p.requests, ReadTrustedClock: c.ReadTrustedClock, GetProtocolVersion: c.GetProtocolVersion,
		RoundTrips: c.RoundTrips, Status: &p.status, Committed: &p.outputs.Committed, GetExecutedIndex: p.outputs.GetExecutedIndex, CheckRead: p.checkRead,
		GetMachine: func() *core.Machine { return p.machine },
		GetReleased: func() *core.Summary {
			if p.leader == nil {
				return nil
			}
			return &p.leader.released
		},
	}
}

// connectRecovery creates the components that write the archive, and that deal with lost history.
func connectRecovery(p *Partition) {
	c := &p.config
	p.epochClock = &epochclock.Clock{Replica: p.view}
	p.coldStartCheck = &coldstart.Check{
		Replica:        p.view,
		CheckLostEpoch: func(lostEpoch uint64) { p.leader.checkLostEpoch(lostEpoch) },
		OnResult:       func() { p.busyTick.ArmAtMultiple(view.BusyTickInterval) },
		OnHalt:         p.readiness.MarkUnready,
		OnPass:         p.epochClock.RepeatLostTimeWait,
	}
	p.readiness.Replica, p.readiness.ColdStart, p.readiness.Clock = p.view, p.coldStartCheck, p.epochClock
	p.archiving = archiving.NewDriver(archiving.Config{
		Replica: p.view, ColdStart: p.coldStartCheck, Loader: c.Loader, Frontier: c.Frontier, GetLeader: c.GetLeader,
		ListReplicas: c.ListReplicas, ReadLog: c.ReadLog, NewScratchStore: c.NewScratchStore,
	})
	p.paymentHolds = &paymenthold.Holds{Replica: p.view, StartTime: c.Loop.GetElapsed(), Clock: p.epochClock, ColdStart: p.coldStartCheck}
}

// connectReaders creates the components that answer requests without an entry.
func connectReaders(p *Partition) {
	p.timeFloor = timefloor.New(timefloor.Config{Replica: p.view, DispatchRequest: p.dispatchRequest, GetNodeFloor: p.config.GetTimeFloor})
	checks := readcheck.Config{
		Replica: p.view, Floor: p.timeFloor, HoldAnswer: p.outputs.HoldAnswer, DispatchRequest: p.dispatchRequest,
		Enqueue: p.enqueue, HandleDivergence: p.HandleDivergence,
		UpdateFollowers: func() {
			if p.leader != nil {
				p.leader.updateFollowers()
			} else {
				p.outputs.RequestFollowerUpdate()
			}
		},
		FindExecutedStore: func(index, term uint64) kv.Store {
			if entries := p.outputs.Uncommitted; len(entries) > 0 && entries[len(entries)-1].Index == index && entries[len(entries)-1].Term == term {
				return p.config.Store
			}
			return nil
		},
		GetCommittedStore: func() kv.Store {
			if len(p.outputs.Uncommitted) > 0 {
				return p.config.CommittedStore
			}
			return p.config.Store
		},
	}
	p.readChecker, p.readWitness = readcheck.NewChecker(checks), &readcheck.Witness{Config: checks}
	p.queries = &query.Runner{Config: query.Config{
		Replica: p.view, Floor: p.timeFloor, Checker: p.readChecker, HoldAnswer: p.outputs.HoldAnswer,
		DispatchRequest: p.dispatchRequest, Enqueue: p.enqueue, RequestCommit: p.outputs.RequestCommit,
		GetUnreadableReason: p.readiness.GetUnreadableReason, RetryAfterConflict: p.outcomes.RetryAfterConflict,
		RecordWork: func(duration time.Duration) {
			p.workers.work.addQuery(duration)
			p.activity.RecordQuery(duration, p.loop.GetElapsed())
		},
		HoldAtBarrier: func(r *request.Request) bool { return p.leader.barrier.holdRead(r) },
		AwaitHandover: func(r *request.Request) bool { return p.leader.loggedQueries.AwaitHandover(r) },
		AddRead:       func(r *request.Request, response *wire.Response) { p.leader.addRead(r, response) },
	}}
	p.preloader = &preload.Preloader{Replica: p.view, HoldAnswer: p.outputs.HoldAnswer}
	p.auditReader = &auditread.Reader{Config: auditread.Config{
		Replica: p.view, HoldAnswer: p.outputs.HoldAnswer, HoldCheckedAnswer: p.readChecker.HoldCheckedAnswer,
		DispatchRequest: p.dispatchRequest, RequestCommit: p.outputs.RequestCommit,
		FindCheckpoint:   func(treeSize uint64) (checkpoint.Signed, bool) { return p.verifier.FindCheckpoint(treeSize) },
		RequestSignature: func() { p.leader.collector.SignIfRequested() },
	}}
	p.feedReader = changefeed.NewReader(&changefeed.Config{
		Replica: p.view, Exports: p.config.Exports, FeedPageBytes: p.config.FeedPageBytes,
		HoldAnswer: p.outputs.HoldAnswer, HoldAnswers: p.outputs.HoldAnswers, GetUnreadableReason: p.readiness.GetUnreadableReason,
		GetCommittedMachine: p.getCommittedMachine, FindLastChannelIndex: p.outputs.FindLastChannelIndex,
		GetDivergenceCount: func() uint64 { return p.GetDivergence().Count },
	})
	p.lister = &listing.Lister{
		Replica: p.view, HoldCheckedAnswer: p.readChecker.HoldCheckedAnswer,
		KnowsGateway: func(name string) bool { return p.leader.effects.KnowsGateway(name) },
	}
}

// connectOutputs creates the components that take an executed entry to its answers.
func connectOutputs(p *Partition) {
	p.outputs.Config = release.Config{
		Replica: p.view, AnswerEntry: p.outcomes.AnswerEntry, OnRelease: p.outcomes.WakeLockWaiters, ReleaseAnswer: p.readChecker.ReleaseAnswer,
	}
	p.digests = release.DigestExchange{
		Replica: p.view, Outputs: &p.outputs, Ticker: p.config.Ticker, CheckSoleVoter: p.checkSoleVoter, HandleDivergence: p.HandleDivergence,
		UpdateFollowers: func() { p.leader.updateFollowers() },
		ArmTick:         func() { p.busyTick.ArmAtMultiple(view.BusyTickInterval) },
		TriggerReport:   loop.NewTrigger(p.loop, p.digests.ReportDigests),
	}
	p.outcomes = outcome.Table{
		Replica: p.view, Enqueue: p.enqueue, DispatchRequest: p.dispatchRequest, AnswerWhenCompiled: p.preloader.AnswerWhenCompiled,
		ReleaseAnswer: p.readChecker.ReleaseAnswer, RequestCommit: p.outputs.RequestCommit, GetUnavailableReason: p.readiness.GetUnavailableReason,
		RecordConfirmation: func(index uint64, latency time.Duration) { p.leader.recordConfirmation(index, latency) },
		GetLoggedQueries:   func() *query.Tracker { return &p.leader.loggedQueries },
		HoldUntilStable: func(r *request.Request, response *wire.Response, index uint64) bool {
			var driver *effects.Driver
			if p.leader != nil {
				driver = p.leader.effects
			}
			return effects.HoldUntilStable(p.view, p.paymentHolds, driver, r, response, index)
		},
	}
}

// listLeaderDependencies requires a machine.
func listLeaderDependencies(p *Partition) leaderDependencies {
	return leaderDependencies{
		config: &p.config, loop: p.loop, view: p.view, status: &p.status, machine: p.machine, verifier: p.verifier, router: &p.router,
		requests: &p.requests, readiness: &p.readiness, outcomes: &p.outcomes, outputs: &p.outputs, digests: &p.digests,
		archiving: p.archiving, paymentHolds: p.paymentHolds, epochClock: p.epochClock, timeFloor: p.timeFloor,
		auditReader: p.auditReader, feedReader: p.feedReader, preloader: p.preloader,
		busyTick: &p.busyTick, certifiedVoters: &p.certifiedVoters,
		dispatchRequest: p.dispatchRequest, enqueue: p.enqueue, armBusyTick: p.armBusyTick, requestNodeTick: p.requestNodeTick,
		getLastEntryTime: func() time.Duration { return p.lastEntryTime },
	}
}

// GetArchiving returns the component that writes the archive. Its gauges are safe for concurrent use.
func (p *Partition) GetArchiving() *archiving.Driver { return p.archiving }

// GetColdStartCheck returns the comparison of the log with the archive. Its halt is safe for concurrent use.
func (p *Partition) GetColdStartCheck() *coldstart.Check { return p.coldStartCheck }

// IsHoldingPayments reports whether this replica leads and has a payment hold. It is safe for concurrent use.
func (p *Partition) IsHoldingPayments() bool { return p.paymentHolds.IsHoldingPayments() }
