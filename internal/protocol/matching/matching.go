// Package matching compares a gateway's payments with the cluster's history after a cold start or a restore.
//
// A partition's leader holds its payments from the cold start on. The node that leads the lowest held partition,
// or one that an operator gives a statement, repeats a pass until the holds end. It lists the gateway's payments, once
// every earlier call has expired (listing_reader.go). If the history has them all, and no loss is known, it releases the holds.
// Otherwise the hold is manual (manual_hold.go):
//
//  1. Record the lost decisions of operators on RecordPartition.
//  2. Wait until no lost deployment is open, and admit commands again (command_gate.go).
//  3. Record the lost payments, and mark their keys.
//  4. Wait for an operator's release, and until no lost decision is open (open_decisions.go).
//  5. Give each lost payment to its module, and release the holds once none is open.
//
// Every step is idempotent and checks its epoch, so any number of nodes may run
// passes at once. The package is deterministic, and all its work runs on one loop.
package matching

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

const (
	// RecordPartition stores the lost payments of the whole cluster.
	RecordPartition = 0

	tickPeriod = 500 * time.Millisecond
	// A node spends at most one part in restFactor+1 of its time on work that passes repeat, unless that would rest for over maxRest.
	restFactor = 4
	maxRest    = 30 * time.Second
	// maxConcurrency bounds the requests of one pass that are in flight.
	maxConcurrency = 32
	// suspensionTimeout is how long a node that has lost the leadership keeps its progress, in case that returns.
	suspensionTimeout = time.Minute
	// maxRequestRetryCount lets a pass outlast lost messages, and still end with a warning if a partition is down.
	maxRequestRetryCount = 5
)

// Cluster is the part of a node that a Matcher uses. It must be safe for concurrent use.
type Cluster interface {
	Handle(request *wire.Request, respond func(*wire.Response))
	GetCatalog() *catalog.Catalog
	// GetUnixNanos returns 0 while the clock is not trusted.
	GetUnixNanos() int64
}

// Config holds the dependencies of a Matcher.
type Config struct {
	Cluster       Cluster
	ClusterConfig *config.Cluster
	Loop          loop.Loop
	Client        executor.Client
	// Archive may be nil; no lost decision is then reported.
	Archive *checkpoint.Archive
	// ListHoldingPartitions returns the partitions that this node leads and that have a hold.
	ListHoldingPartitions func() []group.ID
	Logger                *slog.Logger
}

// Matcher runs the passes of one node. It is safe for concurrent use.
type Matcher struct {
	config   Config
	gateways []*gatewayMatcher
}

// New returns a Matcher that does nothing until Start.
func New(configuration Config) *Matcher {
	m := &Matcher{config: configuration}
	gateways := configuration.ClusterConfig.ListMatchedGateways()
	for index := range gateways {
		m.gateways = append(m.gateways, &gatewayMatcher{
			Config: configuration, gateway: &gateways[index], rejectionByKey: map[string]rejection{},
		})
	}
	return m
}

// Start runs the Matcher until its loop stops.
func (m *Matcher) Start() {
	for _, g := range m.gateways {
		loop.PostEvery(m.config.Loop, tickPeriod, g.runTick)
	}
}

// gatewayMatcher belongs to the loop.
type gatewayMatcher struct {
	Config
	gateway *config.Gateway
	// operatorInput is constant during a pass. nextInput, unless nil, replaces it before the next one.
	operatorInput
	nextInput *operatorInput
	// comparison and decisions outlive a pass, so that the gateway's listing, the keys and the archive are read once.
	comparison     *comparison
	decisions      *lostDecisions
	rejectionByKey map[string]rejection
	held           heldPeriod

	isRunning    bool
	nextPassTime time.Duration
	// responsibleTime is the end of the last pass for which this node was responsible.
	responsibleTime time.Duration
	lastError       string
}

func (g *gatewayMatcher) runTick() {
	if g.isRunning || g.Loop.GetElapsed() < g.nextPassTime || g.Cluster.GetUnixNanos() == 0 {
		return
	}
	if g.nextInput != nil {
		g.operatorInput, g.nextInput = *g.nextInput, nil
	}
	if g.supplied == nil && g.attestedEpochs == nil && len(g.ListHoldingPartitions()) == 0 {
		g.held = heldPeriod{}
		g.suspendComparison()
		return
	}
	g.isRunning = true
	startTime, p := g.Loop.GetElapsed(), &pass{gatewayMatcher: g}
	p.run(func(err error) {
		now := g.Loop.GetElapsed()
		g.isRunning, g.nextPassTime = false, now+min(restFactor*(now-startTime-p.readingDuration-p.statusDuration), maxRest)
		if p.wasResponsible {
			g.responsibleTime = now
		}
		if err != nil && err.Error() != g.lastError {
			g.lastError = err.Error()
			g.Logger.Warn("payments are held until they are matched", "gateway", g.gateway.Name, "reason", err)
		}
	})
}

// suspendComparison runs while another node, or none, is responsible.
func (g *gatewayMatcher) suspendComparison() {
	if g.Loop.GetElapsed() >= g.responsibleTime+suspensionTimeout {
		g.comparison, g.decisions = nil, nil
	} else if g.comparison != nil && g.comparison.reader != nil {
		g.comparison.reader.suspend()
	}
}

// step is an asynchronous action. It calls done once, on the loop.
type step func(done func(error))

// runSteps stops at the first error.
func runSteps(done func(error), steps ...step) {
	if len(steps) == 0 {
		done(nil)
		return
	}
	steps[0](func(err error) {
		if err != nil {
			done(err)
		} else {
			runSteps(done, steps[1:]...)
		}
	})
}

// runForEach runs action for the indexes below count, maxConcurrency at a time. It begins none after an error.
func (g *gatewayMatcher) runForEach(count int, action func(index int, done func(error)), done func(error)) {
	var firstErr error
	nextIndex, workerCount := 0, max(min(count, maxConcurrency), 1)
	var runNext func(error)
	runNext = func(err error) {
		if firstErr == nil {
			firstErr = err
		}
		if index := nextIndex; firstErr == nil && index < count {
			nextIndex++
			g.Loop.Post(func() { action(index, runNext) })
		} else if workerCount--; workerCount == 0 {
			done(firstErr)
		}
	}
	for range workerCount {
		runNext(nil)
	}
}

// sendRequest calls accept with a successful response, and otherwise fail.
func (g *gatewayMatcher) sendRequest(request *wire.Request, fail func(error), accept func(*wire.Response)) {
	partition := request.Group
	g.Cluster.Handle(request, func(response *wire.Response) {
		response = response.CloneVT()
		g.Loop.Post(func() {
			switch response.Code {
			case wire.Code_CODE_OK:
				accept(response)
			case wire.Code_CODE_OVERLOADED:
				fail(fmt.Errorf("partition %d %w: %s", partition, ErrBusy, response.Message))
			case wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OUTCOME_UNKNOWN:
				fail(fmt.Errorf("partition %d %w: %s", partition, errUnanswered, response.Message))
			default:
				fail(fmt.Errorf("partition %d answered %s: %s", partition, response.Code, response.Message))
			}
		})
	})
}

// sendWithRetries is sendRequest for an idempotent request. It calls createRequest for each attempt.
func (g *gatewayMatcher) sendWithRetries(createRequest func() *wire.Request, fail func(error), accept func(*wire.Response)) {
	var sendAttempt func(retryCount int)
	sendAttempt = func(retryCount int) {
		g.sendRequest(createRequest(), func(err error) {
			if errors.Is(err, errUnanswered) && retryCount < maxRequestRetryCount {
				g.Loop.PostAfter(tickPeriod, func() { sendAttempt(retryCount + 1) })
			} else {
				fail(err)
			}
		}, accept)
	}
	sendAttempt(0)
}

func (g *gatewayMatcher) commitStep(partition int, step *wire.MatchingStep, fail func(error), accept func(*wire.Response)) {
	g.commitOutboxStep(g.gateway.Name, partition, step, fail, accept)
}

func (g *gatewayMatcher) commitOutboxStep(
	gateway string,
	partition int,
	step *wire.MatchingStep,
	fail func(error),
	accept func(*wire.Response),
) {
	// Each attempt has its own ID, as in another pass, so the partition checks the step against its current state.
	g.sendWithRetries(func() *wire.Request {
		random := g.Loop.GetRandom()
		id := binary.BigEndian.AppendUint64(nil, uint64(g.Loop.GetUnixNanos()/1e6)<<16|0x7000|random.Uint64N(1<<12))
		operation := &wire.EffectOperation{
			OperationId: binary.BigEndian.AppendUint64(id, 1<<63|random.Uint64()>>2),
			Action:      wire.EffectAction_EFFECT_ACTION_MATCH, Gateway: gateway, Matching: step,
		}
		return &wire.Request{Group: uint32(partition), Operation: &wire.Request_EffectOperation{EffectOperation: operation}}
	}, fail, accept)
}

// splitBatches returns batches of at most maxBatchCount elements, which end once they have maxBatchBytes.
func splitBatches[T interface{ SizeVT() int }](elements []T) (batches [][]T) {
	const maxBatchCount, maxBatchBytes = 128, 256 << 10
	byteCount := 0
	for _, element := range elements {
		if len(batches) == 0 || len(batches[len(batches)-1]) == maxBatchCount || byteCount >= maxBatchBytes {
			batches, byteCount = append(batches, nil), 0
		}
		batches[len(batches)-1], byteCount = append(batches[len(batches)-1], element), byteCount+element.SizeVT()
	}
	return batches
}
