package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// overloadSampleCount is the number of memory samples in the overload.
	overloadSampleCount = 4
	// resendConcurrency bounds the deferred requests in flight after the overload.
	resendConcurrency = 2048
)

// Overload offers Capacity, and then Factor times as much. In the overload each
// request has one attempt, because retries would change the offered rate.
type Overload struct {
	Capacity int
	Factor   int
}

type overloadSummary struct {
	// Peak is the trial at capacity.
	Peak        *Trial `json:"peak"`
	OfferedRate int    `json:"offered_per_second"`
	// SentRate is below OfferedRate if the generator fell behind.
	SentRate float64 `json:"sent_per_second"`
	// Goodput is the claims a second that got a receipt.
	Goodput float64 `json:"goodput_claims_per_second"`
	// Admitted and Refused run from the send call, not from the intended time.
	Admitted Latency `json:"admitted"`
	Refused  Latency `json:"refused"`
	// FailureCounts counts the attempts without a result, refusals included, by code.
	FailureCounts map[client.Code]int `json:"failed_attempts"`
	// ResidentBytes is the largest node's memory at equal intervals.
	ResidentBytes [overloadSampleCount]int64 `json:"max_node_resident_bytes"`
}

// deferringBackend keeps the requests that fail during the overload until it
// has ended. The verifier needs a final answer to each of them.
type deferringBackend struct {
	workload.Backend
	// singleAttempt does not retry. It is set before isDeferring.
	singleAttempt workload.Backend
	isDeferring   atomic.Bool

	mutex sync.Mutex
	// isMeasuring selects the attempts that the figures below cover.
	isMeasuring       bool
	admitted, refused latencyHistogram
	sentCount         int
	failureCounts     map[client.Code]int
	deferred          []deferredRequest
}

type deferredRequest struct {
	request workload.Request
	done    func(workload.Answer, error)
}

func newDeferringBackend() *deferringBackend {
	return &deferringBackend{admitted: newLatencyHistogram(), refused: newLatencyHistogram(), failureCounts: map[client.Code]int{}}
}

// Send implements workload.Backend.
func (b *deferringBackend) Send(ctx context.Context, request workload.Request, done func(workload.Answer, error)) {
	request.IDStore = nil // The caller does not learn of a deferred attempt, which may have run under request.ID.
	if !b.isDeferring.Load() {
		b.Backend.Send(ctx, request, done)
		return
	}
	b.mutex.Lock()
	isMeasured := b.isMeasuring
	b.mutex.Unlock()
	sendTime := time.Now()
	b.singleAttempt.Send(ctx, request, func(answer workload.Answer, err error) {
		latency, code := time.Since(sendTime), client.GetCode(err)
		b.mutex.Lock()
		if isMeasured {
			b.recordAttempt(latency, code)
		}
		isDeferred := code.IsRetryable() && b.isDeferring.Load()
		if isDeferred {
			b.deferred = append(b.deferred, deferredRequest{request, done})
		}
		b.mutex.Unlock()
		if !isDeferred {
			done(answer, err)
		}
	})
}

// recordAttempt requires the mutex.
func (b *deferringBackend) recordAttempt(latency time.Duration, code client.Code) {
	b.sentCount++
	switch code {
	case "":
		b.admitted.recordLatency(latency)
		return
	case client.CodeOverloaded, client.CodeUnavailable:
		b.refused.recordLatency(latency)
	}
	b.failureCounts[code]++
}

func (b *deferringBackend) startMeasuring() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isMeasuring = true
}

// resendDeferred ends the overload, and sends the deferred requests with retries. It returns once the last is sent.
func (b *deferringBackend) resendDeferred(ctx context.Context) {
	b.mutex.Lock()
	b.isDeferring.Store(false)
	deferred := b.deferred
	b.deferred = nil
	b.mutex.Unlock()
	semaphore := make(chan struct{}, resendConcurrency)
	for _, entry := range deferred {
		semaphore <- struct{}{}
		b.Backend.Send(ctx, entry.request, func(answer workload.Answer, err error) {
			<-semaphore
			entry.done(answer, err)
		})
	}
}

// Configure selects the scenario in options.
func (s Overload) Configure(options *Options) error {
	backend := newDeferringBackend()
	options.wrapBackend = func(inner workload.Backend) workload.Backend {
		backend.Backend = inner
		return backend
	}
	options.Scenario = func(ctx context.Context, h *Harness) (*Trial, error) { return s.runTrials(ctx, h, backend) }
	if maxFactor := MaxRate / max(s.Capacity, 1); s.Factor < 1 || s.Factor > maxFactor {
		return fmt.Errorf("overload factor is %d, expected 1 to %d", s.Factor, maxFactor)
	}
	return nil
}

func (s Overload) runTrials(ctx context.Context, h *Harness, backend *deferringBackend) (*Trial, error) {
	singleAttempt, closeClient, err := h.openBackend(ctx, true)
	if err != nil {
		return nil, err
	}
	defer closeClient()
	backend.singleAttempt = singleAttempt
	summary := &overloadSummary{OfferedRate: s.Capacity * s.Factor}
	if summary.Peak, err = h.RunTrial(ctx, TrialOptions{Rate: s.Capacity}); err != nil {
		return nil, err
	}
	measureOverload := func(ctx context.Context, windowStart time.Time) (err error) {
		backend.startMeasuring()
		for index := range summary.ResidentBytes {
			sampleTime := windowStart.Add(h.options.Duration * time.Duration(index+1) / overloadSampleCount)
			err = errors.Join(err, sleepFor(ctx, time.Until(sampleTime)))
			summary.ResidentBytes[index] = h.sampleUsage().maxNodeResidentBytes
		}
		h.options.ReportProgress("Sending the refused requests again")
		backend.resendDeferred(ctx)
		return err
	}
	backend.isDeferring.Store(true)
	trial, err := h.RunTrial(ctx, TrialOptions{Rate: summary.OfferedRate, RunConcurrently: measureOverload})
	if err != nil {
		return nil, err
	}
	summary.Goodput, summary.SentRate = trial.ClaimsPerSecond, float64(backend.sentCount)/trial.DurationSeconds
	summary.Admitted, summary.Refused = backend.admitted.summarizeLatency(), backend.refused.summarizeLatency()
	summary.FailureCounts, h.summary = backend.failureCounts, summary
	return trial, nil
}

func (s *overloadSummary) writeRows(writeRow rowWriter) {
	peak := s.Peak
	writeRow("Capacity", "%d/s offered: %.0f claims/s, p99 %.1f ms, largest node %d MiB",
		peak.OfferedRate, peak.ClaimsPerSecond, peak.Commands.P99, peak.MaxNodeResidentBytes>>20)
	writeRow("Overload", "%d/s offered, %.0f/s sent: goodput %.0f claims/s, %.1f%% of that at capacity",
		s.OfferedRate, s.SentRate, s.Goodput, 100*computeRatio(s.Goodput, peak.ClaimsPerSecond))
	for index, latency := range []Latency{s.Admitted, s.Refused} {
		writeRow([]string{"Admitted", "Refused"}[index], "%d, p50 / p99 / max %.1f / %.1f / %.1f ms", latency.Count, latency.P50, latency.P99, latency.Max)
	}
	writeRow("By code", "%s", formatCodeCounts(s.FailureCounts))
	var resident string
	for _, residentBytes := range s.ResidentBytes {
		resident += fmt.Sprintf(" %d", residentBytes>>20)
	}
	writeRow("Memory", "largest node after each quarter:%s MiB", resident)
}
