package client

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

const (
	modelCapacity    = 5000
	modelRequestCost = time.Second / modelCapacity
	modelStep        = 2 * time.Millisecond
)

// zipfWeights are the partitions' percentages of the standard workload.
var zipfWeights = []int{19, 15, 13, 12, 11, 10, 10, 10}

type modelRequest struct{ attempt *call }

func (modelRequest) IsAnswered() bool { return false }

func (modelRequest) GetCallerHash() uint64 { return 0 }

type modelEntry struct {
	requests                 []modelRequest
	proposeTime, releaseTime time.Duration
}

// modelPartition has a real partition's admission and window. Partitions with one processor apply their entries in turn.
type modelPartition struct {
	flow.Controller[modelRequest]
	// processorIdleTime is the time at which the processor has applied all proposed entries.
	processorIdleTime *time.Duration
	inFlight          []modelEntry
	// latencies include those of refused calls.
	latencies []time.Duration
}

// modelCluster answers a Client's attempts in the time of a synctest bubble, without streams.
type modelCluster struct {
	client     *Client
	leader     *node
	partitions []*modelPartition
	roundTrip  time.Duration
	startTime  time.Time
	// leaderStartTime ends an outage, in which every attempt is refused as unavailable.
	leaderStartTime time.Duration
	// disconnectTime, unless 0, begins that outage, and its attempts then fail without a response.
	disconnectTime time.Duration

	// mutex guards the fields below and the partitions' latencies.
	mutex            sync.Mutex
	errorCounts      map[Code]int
	maxErrorLatency  time.Duration
	receiptLatencies []time.Duration
}

func newModelCluster(t *testing.T, partitionCount int, roundTrip time.Duration) *modelCluster {
	m := &modelCluster{roundTrip: roundTrip, startTime: time.Now(), errorCounts: map[Code]int{}}
	m.client = &Client{config: Config{OverloadTimeout: DefaultOverloadTimeout}, lifetime: t.Context(), slots: make(chan struct{}, 1<<20), nodes: map[string]*node{}}
	m.leader = m.client.getNode("model")
	m.leader.startOnce.Do(func() {})
	m.client.router.isDirectRoutingDisabled = true
	m.client.router.topology.Store(&topology{routable: []*node{m.leader}, pacers: make([]partitionPacer, partitionCount)})
	sharedIdleTime := new(time.Duration)
	for range partitionCount {
		m.partitions = append(m.partitions, &modelPartition{processorIdleTime: sharedIdleTime})
	}
	return m
}

func (m *modelCluster) runStep() {
	time.Sleep(modelStep)
	synctest.Wait()
	now := time.Since(m.startTime)
	m.leader.mutex.Lock()
	attempts := m.leader.queue
	m.leader.queue = nil
	m.leader.mutex.Unlock()
	for _, attempt := range attempts {
		isOutage := now >= m.disconnectTime && now < m.leaderStartTime
		if isOutage && m.disconnectTime > 0 {
			attempt.failAttempt(newError(CodeUnavailable, "no node is reachable"))
		} else if isOutage {
			attempt.handleResponse(&wire.Response{Code: wire.Code_CODE_UNAVAILABLE})
		} else if verdict := m.partitions[attempt.partition].Admit(modelRequest{attempt}, flow.PriorityNormal, 0, now); !verdict.IsAdmitted {
			attempt.handleResponse(&wire.Response{Code: wire.Code_CODE_OVERLOADED, AtCapacity: true, RetryDelayMillis: uint32(verdict.RetryDelay.Milliseconds())})
		}
	}
	for _, p := range m.partitions {
		for ; len(p.inFlight) > 0 && p.inFlight[0].releaseTime <= now; p.inFlight = p.inFlight[1:] {
			p.RecordRelease(now - p.inFlight[0].proposeTime)
			for _, r := range p.inFlight[0].requests {
				p.RecordAnswer(r, 0)
				r.attempt.handleResponse(&wire.Response{Receipt: &wire.Receipt{}})
			}
		}
		for _, r := range p.TakeArrived() {
			p.Enqueue(r, flow.PriorityNormal, now)
		}
		for count, _ := p.CountQueued(); count > 0 && flow.HasWindow(len(p.inFlight), count); count, _ = p.CountQueued() {
			entry := modelEntry{proposeTime: now, requests: make([]modelRequest, min(count, flow.MaxEntryItems))}
			for index := range entry.requests {
				entry.requests[index], _ = p.Dequeue()
			}
			*p.processorIdleTime = max(*p.processorIdleTime, now) + time.Duration(len(entry.requests))*modelRequestCost
			entry.releaseTime = *p.processorIdleTime + m.roundTrip
			p.inFlight = append(p.inFlight, entry)
		}
	}
}

// offerLoad offers rate commands a second, divided by weights, and waits for their ends. It returns the receipts a second during the load.
func (m *modelCluster) offerLoad(t *testing.T, rate int, weights []int, duration time.Duration) (goodput int) {
	offeredCounts, weightSum, receiptCount := make([]int, len(weights)), 0, 0
	for _, weight := range weights {
		weightSum += weight
	}
	for loadStart := time.Now(); time.Since(loadStart) < duration; m.runStep() {
		for index, p := range m.partitions {
			for ; offeredCounts[index] < int(time.Since(loadStart).Seconds()*float64(rate*weights[index]))/weightSum; offeredCounts[index]++ {
				m.client.slots <- struct{}{}
				pending := &call{client: m.client, slotPool: m.client.slots, partition: index, request: &wire.Request{}}
				pending.done = func(_ *Result, err error) {
					m.mutex.Lock()
					defer m.mutex.Unlock()
					if p.latencies = append(p.latencies, time.Since(pending.startTime)); err == nil {
						receiptCount, m.receiptLatencies = receiptCount+1, append(m.receiptLatencies, time.Since(pending.startTime))
					} else {
						m.errorCounts[GetCode(err)]++
						m.maxErrorLatency = max(m.maxErrorLatency, time.Since(pending.startTime))
					}
				}
				pending.start(t.Context(), DefaultRequestTimeout)
			}
		}
	}
	m.mutex.Lock()
	goodput = int(float64(receiptCount) / duration.Seconds())
	m.mutex.Unlock()
	for len(m.client.slots) > 0 {
		m.runStep()
	}
	synctest.Wait()
	return goodput
}

func computePercentiles(partitions []*modelPartition) (p50, p99 time.Duration) {
	var latencies []time.Duration
	for _, p := range partitions {
		latencies = append(latencies, p.latencies...)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], latencies[len(latencies)*99/100]
}

var manyWeights = append([]int{97, 54, 39, 32, 27, 24}, slices.Repeat([]int{13}, 58)...)

func TestLastingOverloadIsRefusedWithinTwoSecondsAndKeepsGoodput(t *testing.T) {
	t.Parallel()
	for roundTrip, weights := range map[time.Duration][]int{0: manyWeights, 45 * time.Millisecond: zipfWeights} {
		for _, loadPercent := range []int{120, 300} {
			synctest.Test(t, func(t *testing.T) {
				m := newModelCluster(t, len(weights), roundTrip)
				goodput := m.offerLoad(t, modelCapacity*loadPercent/100, weights, 20*time.Second)
				p50, p99 := computePercentiles(m.partitions)
				t.Logf("%d%%, %d partitions: p50 %v, p99 %v, %d receipts/s, errors %v within %v",
					loadPercent, len(weights), p50, p99, goodput, m.errorCounts, m.maxErrorLatency)
				assert.Less(t, m.maxErrorLatency, 2*time.Second)
				assert.Less(t, p99, 4*time.Second) // The model's nodes have no request timeout.
				// The refusals, which all take about a second, would hide a long tail of the receipts.
				receiptP50, receiptP99 := computePercentiles([]*modelPartition{{latencies: m.receiptLatencies}})
				assert.Less(t, receiptP99, min(6*time.Second, 5*receiptP50), "the median is %v", receiptP50)
				assert.Equal(t, []Code{CodeOverloaded}, slices.Collect(maps.Keys(m.errorCounts)))
				assert.Greater(t, goodput, modelCapacity*97/100)
			})
		}
	}
}

func TestOverloadedPartitionDelaysNoPartitionWithSpareCapacity(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{0, 65 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			alone, beside := newModelCluster(t, 4, roundTrip), newModelCluster(t, 4, roundTrip)
			alone.offerLoad(t, modelCapacity/2, []int{0, 1, 1, 1}, 5*time.Second)
			beside.partitions[0].processorIdleTime = new(time.Duration)
			beside.offerLoad(t, 2*modelCapacity, []int{9, 1, 1, 1}, 5*time.Second)
			overloadedP50, _ := computePercentiles(beside.partitions[:1])
			assert.GreaterOrEqual(t, overloadedP50, time.Second)
			_, expectedP99 := computePercentiles(alone.partitions[1:])
			_, p99 := computePercentiles(beside.partitions[1:])
			assert.LessOrEqual(t, p99, expectedP99+modelStep)
		})
	}
}

func TestSlowPartitionWithSpareCapacityDoesNotWaitForAnOverloadedOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const slowRoundTrip = 80 * time.Millisecond
		m := newModelCluster(t, 2, 0)
		m.partitions[0].processorIdleTime = new(time.Duration)
		m.offerLoad(t, 100, []int{1, 1}, time.Second)
		m.roundTrip = slowRoundTrip
		m.offerLoad(t, 2*modelCapacity, []int{99, 1}, 5*time.Second)
		_, p99 := computePercentiles(m.partitions[1:])
		assert.Less(t, p99, 2*slowRoundTrip+10*modelStep)
	})
}

func TestFailoverAtPeakOnlyDelaysCalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newModelCluster(t, 1, 25*time.Millisecond)
		m.leaderStartTime = time.Second
		m.offerLoad(t, modelCapacity*8/10, []int{1}, 10*time.Second)
		assert.Empty(t, m.errorCounts)
	})
}

func TestCallsOfALongOutageOutlastTheOverloadTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newModelCluster(t, 1, 25*time.Millisecond)
		m.leaderStartTime = 10 * time.Second
		m.offerLoad(t, modelCapacity/2, []int{1}, 9*time.Second)
		assert.Empty(t, m.errorCounts)
	})
}
