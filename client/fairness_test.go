package client

import (
	"slices"
	"sync/atomic"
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
	latencies         []time.Duration
}

// modelCluster answers a Client's attempts in the time of a synctest bubble, without streams.
type modelCluster struct {
	client     *Client
	leader     *node
	partitions []*modelPartition
	roundTrip  time.Duration
	startTime  time.Time
	errorCount atomic.Int64
}

func newModelCluster(t *testing.T, partitionCount int, roundTrip time.Duration) *modelCluster {
	m := &modelCluster{roundTrip: roundTrip, startTime: time.Now()}
	m.client = &Client{lifetime: t.Context(), slots: make(chan struct{}, 1<<20), nodes: map[string]*node{}}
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
		if verdict := m.partitions[attempt.partition].Admit(modelRequest{attempt}, flow.PriorityNormal, 0, now); !verdict.IsAdmitted {
			attempt.handleResponse(&wire.Response{Code: wire.Code_CODE_OVERLOADED, AtCapacity: true, RetryDelayMillis: uint32(verdict.RetryDelay.Milliseconds())})
		}
	}
	for _, p := range m.partitions {
		for ; len(p.inFlight) > 0 && p.inFlight[0].releaseTime <= now; p.inFlight = p.inFlight[1:] {
			p.RecordRelease(now - p.inFlight[0].proposeTime)
			for _, r := range p.inFlight[0].requests {
				p.RecordAnswer(0)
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
func (m *modelCluster) offerLoad(t *testing.T, rate int, weights []int, duration, timeout time.Duration) (goodput int) {
	offeredCounts, weightSum, receiptCount := make([]int, len(weights)), 0, 0
	for _, weight := range weights {
		weightSum += weight
	}
	for loadStart := time.Now(); time.Since(loadStart) < duration; m.runStep() {
		for index, p := range m.partitions {
			for ; offeredCounts[index] < int(time.Since(loadStart).Seconds()*float64(rate*weights[index]))/weightSum; offeredCounts[index]++ {
				m.client.slots <- struct{}{}
				pending := &call{client: m.client, partition: index, request: &wire.Request{}}
				pending.done = func(_ *Result, err error) {
					if err != nil {
						m.errorCount.Add(1)
						return
					}
					p.latencies, receiptCount = append(p.latencies, time.Since(pending.startTime)), receiptCount+1
				}
				pending.start(t.Context(), timeout)
			}
		}
	}
	goodput = int(float64(receiptCount) / duration.Seconds())
	for len(m.client.slots) > 0 {
		m.runStep()
	}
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

func TestPartitionsThatShareABottleneckShareTheWait(t *testing.T) {
	t.Parallel()
	manyWeights := append([]int{97, 54, 39, 32, 27, 24}, slices.Repeat([]int{13}, 58)...)
	for roundTrip, weights := range map[time.Duration][]int{0: manyWeights, 45 * time.Millisecond: zipfWeights} {
		synctest.Test(t, func(t *testing.T) {
			m := newModelCluster(t, len(weights), roundTrip)
			goodput := m.offerLoad(t, modelCapacity*12/10, weights, 20*time.Second, DefaultRequestTimeout)
			p50, p99 := computePercentiles(m.partitions)
			t.Logf("%d partitions, round trip %v: p50 %v, p99 %v, %d receipts/s, %d errors", len(weights), roundTrip, p50, p99, goodput, m.errorCount.Load())
			// In order of arrival, the last command would wait for 4 s.
			assert.Less(t, p99, 6*time.Second)
			assert.Less(t, p99, 5*p50)
			assert.Zero(t, m.errorCount.Load())
			assert.Greater(t, goodput, modelCapacity*97/100)
		})
	}
}

func TestOverloadedPartitionDelaysNoPartitionWithSpareCapacity(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{0, 65 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			alone, beside := newModelCluster(t, 4, roundTrip), newModelCluster(t, 4, roundTrip)
			alone.offerLoad(t, modelCapacity/2, []int{0, 1, 1, 1}, 5*time.Second, DefaultRequestTimeout)
			beside.partitions[0].processorIdleTime = new(time.Duration)
			beside.offerLoad(t, 2*modelCapacity, []int{9, 1, 1, 1}, 5*time.Second, DefaultRequestTimeout)
			overloadedP50, _ := computePercentiles(beside.partitions[:1])
			assert.Greater(t, overloadedP50, time.Second)
			_, expectedP99 := computePercentiles(alone.partitions[1:])
			_, p99 := computePercentiles(beside.partitions[1:])
			assert.LessOrEqual(t, p99, expectedP99+maxQueueingDelay)
		})
	}
}

func TestLastingOverloadKeepsGoodput(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newModelCluster(t, len(zipfWeights), 0)
		goodput := m.offerLoad(t, 3*modelCapacity, zipfWeights, 8*time.Second, 3*time.Second)
		p50, p99 := computePercentiles(m.partitions)
		t.Logf("p50 %v, p99 %v, %d receipts/s, %d errors", p50, p99, goodput, m.errorCount.Load())
		assert.Greater(t, goodput, modelCapacity*95/100)
		assert.Less(t, p99, 5*p50)
	})
}
