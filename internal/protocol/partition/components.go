package partition

// This file gives each component the functions that it may call.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/protocol/partition/archiving"
	"github.com/nivara-health/quorate/internal/protocol/partition/auditread"
	"github.com/nivara-health/quorate/internal/protocol/partition/changefeed"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/coldstart"
	"github.com/nivara-health/quorate/internal/protocol/partition/epochclock"
	"github.com/nivara-health/quorate/internal/protocol/partition/listing"
	"github.com/nivara-health/quorate/internal/protocol/partition/paymenthold"
	"github.com/nivara-health/quorate/internal/protocol/partition/preload"
	"github.com/nivara-health/quorate/internal/protocol/partition/query"
	"github.com/nivara-health/quorate/internal/protocol/partition/readcheck"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/timefloor"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

func newView(p *Partition) *view.Replica {
	c := &p.config
	return &view.Replica{
		ID: c.ID, NodeID: c.NodeID, Cluster: c.Cluster, Loop: c.Loop, Group: c.Replica, Network: c.Network, Logger: c.Logger,
		Archive: c.Archive, Requests: &p.requests, ReadTrustedClock: c.ReadTrustedClock, GetProtocolVersion: c.GetProtocolVersion,
		Status: &p.status, Committed: &p.outputs.committed, GetExecutedIndex: p.outputs.getExecutedIndex, CheckRead: p.checkRead,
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
	p.coldStartCheck = &coldstart.Check{
		Replica:        p.view,
		CheckLostEpoch: func(lostEpoch uint64) { p.leader.checkLostEpoch(lostEpoch) },
		OnResult:       func() { p.busyTick.armAtMultiple(view.BusyTickInterval) },
		OnHalt:         func() { p.ready.Store(false) },
	}
	p.epochClock = &epochclock.Clock{Replica: p.view}
	p.archiving = archiving.NewDriver(archiving.Config{
		Replica: p.view, ColdStart: p.coldStartCheck, Loader: c.Loader, Frontier: c.Frontier, GetLeader: c.GetLeader,
		ListReplicas: c.ListReplicas, ReadLog: c.ReadLog, NewScratchStore: c.NewScratchStore,
	})
	p.paymentHolds = &paymenthold.Holds{Replica: p.view, StartTime: c.Loop.GetElapsed(), Clock: p.epochClock, ColdStart: p.coldStartCheck}
}

// connectReaders creates the components that answer requests without an entry.
func connectReaders(p *Partition) {
	p.timeFloor = timefloor.New(timefloor.Config{Replica: p.view, DispatchRequest: p.dispatchRequest})
	checks := readcheck.Config{
		Replica: p.view, Floor: p.timeFloor, HoldAnswer: p.holdAnswer, DispatchRequest: p.dispatchRequest,
		Enqueue: p.enqueue, HandleDivergence: p.HandleDivergence,
		GetCommittedStore: func() kv.Store {
			if len(p.outputs.uncommitted) > 0 {
				return p.config.CommittedStore
			}
			return p.config.Store
		},
	}
	p.readChecker, p.readWitness = readcheck.NewChecker(checks), &readcheck.Witness{Config: checks}
	p.queries = &query.Runner{Config: query.Config{
		Replica: p.view, Floor: p.timeFloor, Checker: p.readChecker, HoldAnswer: p.holdAnswer,
		DispatchRequest: p.dispatchRequest, Enqueue: p.enqueue, RequestCommit: p.requestCommit,
		GetUnreadableReason: p.getUnreadableReason, RetryAfterConflict: p.retryAfterConflict,
		RecordWork:    func(duration time.Duration) { p.workers.work.addItems(1, duration) },
		HoldAtBarrier: func(r *request.Request) bool { return p.leader.barrier.holdRead(r) },
		AwaitHandover: func(r *request.Request) bool { return p.leader.loggedQueries.AwaitHandover(r) },
		AddRead:       func(r *request.Request, response *wire.Response) { p.leader.addRead(r, response) },
	}}
	p.preloader = &preload.Preloader{Replica: p.view, HoldAnswer: p.holdAnswer}
	p.auditReader = &auditread.Reader{Config: auditread.Config{
		Replica: p.view, HoldAnswer: p.holdAnswer, HoldCheckedAnswer: p.readChecker.HoldCheckedAnswer,
		DispatchRequest: p.dispatchRequest, RequestCommit: p.requestCommit,
		FindCheckpoint:   func(treeSize uint64) (checkpoint.Signed, bool) { return p.verifier.FindCheckpoint(treeSize) },
		RequestSignature: func() { p.leader.collector.SignIfRequested() },
	}}
	p.feedReader = changefeed.NewReader(&changefeed.Config{
		Replica: p.view, Exports: p.config.Exports, FeedPageBytes: p.config.FeedPageBytes,
		HoldAnswer: p.holdAnswer, HoldAnswers: p.holdAnswers, GetUnreadableReason: p.getUnreadableReason,
		GetCommittedMachine: p.getCommittedMachine, FindLastChannelIndex: p.outputs.findLastChannelIndex,
		GetDivergenceCount: func() uint64 { return p.GetDivergence().Count },
	})
	p.lister = &listing.Lister{
		Replica: p.view, HoldCheckedAnswer: p.readChecker.HoldCheckedAnswer,
		KnowsGateway: func(name string) bool { return p.leader.knowsGateway(name) },
	}
}

// GetArchiving returns the component that writes the archive. Its gauges are safe for concurrent use.
func (p *Partition) GetArchiving() *archiving.Driver { return p.archiving }

// GetColdStartCheck returns the comparison of the log with the archive. Its halt is safe for concurrent use.
func (p *Partition) GetColdStartCheck() *coldstart.Check { return p.coldStartCheck }

// IsHoldingPayments reports whether this replica leads and has a payment hold. It is safe for concurrent use.
func (p *Partition) IsHoldingPayments() bool { return p.paymentHolds.IsHoldingPayments() }
