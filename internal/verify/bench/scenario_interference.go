package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// floodConcurrency is the number of batch-priority requests that the flood keeps in flight.
const floodConcurrency = 8192

// Interference measures the standard load alone, beside a flood of batch-priority claims, and beside the largest claims.
type Interference struct {
	Rate int
	// LargeClaimRate is the number of claims of model.MaxLineCount lines a second.
	LargeClaimRate int
}

type interferenceSummary struct {
	Alone *Trial             `json:"alone"`
	Flood interferenceResult `json:"batch_flood"`
	Large interferenceResult `json:"large_claims"`
}

type interferenceResult struct {
	Foreground *Trial `json:"foreground"`
	// BackgroundRate is the receipts a second of the other traffic.
	BackgroundRate float64 `json:"background_receipts_per_second"`
}

// backgroundSender sends on run until end, and returns once all is answered.
type backgroundSender func(ctx context.Context, run *workload.Run, end time.Time, observe func(workload.Completion)) error

// batchBackend gives every command batch priority.
type batchBackend struct{ workload.Backend }

// Send implements workload.Backend.
func (b batchBackend) Send(ctx context.Context, request workload.Request, done func(workload.Answer, error)) {
	b.Backend.Send(workload.WithBatchPriority(ctx), request, done)
}

// Configure selects the scenario in options.
func (s Interference) Configure(options *Options) error {
	options.Scenario = s.runTrials
	return requirePositive("large claim rate", s.LargeClaimRate)
}

func (s Interference) runTrials(ctx context.Context, h *Harness) (*Trial, error) {
	// The other traffic has its own client, as it would in production.
	backend, closeClient, err := h.openBackend(ctx, false)
	if err != nil {
		return nil, err
	}
	defer closeClient()
	summary := &interferenceSummary{}
	if summary.Alone, err = h.RunTrial(ctx, TrialOptions{Rate: s.Rate}); err != nil {
		return nil, err
	}
	parameters := h.options.Workload
	sendFlood := func(ctx context.Context, run *workload.Run, end time.Time, observe func(workload.Completion)) error {
		return run.SendClosedLoop(ctx, floodConcurrency, func(int) bool { return time.Now().Before(end) }, observe)
	}
	if summary.Flood, err = s.runBeside(ctx, h, batchBackend{backend}, parameters, sendFlood); err != nil {
		return nil, fmt.Errorf("batch flood: %w", err)
	}
	parameters.MinLineCount, parameters.MaxLineCount = model.MaxLineCount, model.MaxLineCount
	sendLargeClaims := func(ctx context.Context, run *workload.Run, end time.Time, observe func(workload.Completion)) error {
		generateArrivals(ctx, parameters.Seed, s.LargeClaimRate, time.Now(), end, func(intendedTime time.Time) { run.SendNext(ctx, intendedTime, observe) })
		run.WaitForAnswers()
		return nil
	}
	if summary.Large, err = s.runBeside(ctx, h, backend, parameters, sendLargeClaims); err != nil {
		return nil, fmt.Errorf("large claims: %w", err)
	}
	h.summary = summary
	return summary.Large.Foreground, nil
}

// runBeside runs a trial while send loads other entities, and verifies the answers to send.
func (s Interference) runBeside(ctx context.Context, h *Harness, backend workload.Backend, parameters workload.Parameters, send backgroundSender) (result interferenceResult, err error) {
	run, err := workload.NewRun(backend, parameters)
	if err != nil {
		return result, err
	}
	if err := run.SetUp(ctx); err != nil {
		return result, err
	}
	if err := h.waitForPayouts(ctx); err != nil {
		return result, err
	}
	duration := h.options.Warmup + h.options.Duration
	end, sent := time.Now().Add(duration), make(chan error)
	var receiptCount atomic.Int64
	go func() {
		sent <- send(ctx, run, end, func(completion workload.Completion) {
			if completion.Err == nil && completion.AnswerTime.Before(end) {
				receiptCount.Add(1)
			}
		})
	}()
	result.Foreground, err = h.RunTrial(ctx, TrialOptions{Rate: s.Rate, KeepsBacklog: true})
	if err = errors.Join(err, <-sent); err != nil {
		return result, err
	}
	result.BackgroundRate = float64(receiptCount.Load()) / duration.Seconds()
	_, err = run.Verify(ctx, h.getVerifyOptions())
	return result, err
}

func (s *interferenceSummary) writeRows(writeRow rowWriter) {
	alone := s.Alone.Commands
	writeRow("Alone", "%d/s offered: p50 / p99 %.1f / %.1f ms", s.Alone.OfferedRate, alone.P50, alone.P99)
	for index, result := range []interferenceResult{s.Flood, s.Large} {
		latency := result.Foreground.Commands
		writeRow([]string{"Batch flood", "Large claims"}[index], "beside %.0f/s: p50 / p99 %.1f / %.1f ms (%.2fx); failed attempts %s", result.BackgroundRate,
			latency.P50, latency.P99, computeRatio(latency.P99, alone.P99), formatCodeCounts(result.Foreground.FailedAttemptCounts))
	}
}
