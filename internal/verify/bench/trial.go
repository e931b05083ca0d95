package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// MaxRate bounds the offered operations a second.
const MaxRate = 5_000_000

const (
	// overloadDelay is the backlog, in time at the offered rate, at which AbortOnOverload ends a trial.
	overloadDelay = 2 * time.Second
	// progressTimeout bounds the time in which no operation gets a final answer, or no payout a result.
	progressTimeout     = 2 * time.Minute
	backlogPollInterval = 200 * time.Millisecond
)

// TrialOptions describe one period of load.
type TrialOptions struct {
	// Rate is the offered operations a second.
	Rate int
	// AbortOnOverload stops sending once the cluster is clearly behind.
	AbortOnOverload bool
	// AbortAboveP99, if not 0, stops sending after a minute with a higher p99.
	AbortAboveP99 time.Duration
	// Duration, if not 0, replaces Options.Duration.
	Duration time.Duration
	// ContinuesLoad starts at once: without a warmup, and without waiting for earlier payouts.
	ContinuesLoad bool
	// KeepsBacklog starts the warmup without waiting for earlier payouts.
	KeepsBacklog bool
	// DefersRefused ends an operation that the client refuses for excess load, since repeating it would raise the offered
	// rate without a bound. The verification needs its answer, so it is sent again after the trial.
	DefersRefused bool
	// Observe, if set, receives every completion, from any goroutine. It must not block.
	Observe func(workload.Completion)
	// RunConcurrently, if set, is called at the start of the measured period, or once ctx has ended.
	// The trial waits for it, and fails if it does.
	RunConcurrently func(ctx context.Context, windowStart time.Time) error
}

// Trial is the measurement of one period of load.
type Trial struct {
	OfferedRate     int     `json:"offered_per_second"`
	DurationSeconds float64 `json:"duration_seconds"`
	// Aborted is true if sending stopped early because of overload.
	Aborted           bool    `json:"aborted"`
	ReceiptsPerSecond float64 `json:"receipts_per_second"`
	// ClaimsPerSecond leaves out retries and reversals.
	ClaimsPerSecond float64 `json:"claims_per_second"`
	// Commands is SinglePartition and CrossPartition together.
	Commands        Latency `json:"commands"`
	SinglePartition Latency `json:"single_partition"`
	CrossPartition  Latency `json:"cross_partition"`
	Reads           Latency `json:"reads"`
	// Refused has the operations of TrialOptions.DefersRefused. The figures above include them, up to their refusal.
	Refused Latency `json:"refused"`
	// WorstMinute is Commands in the minute with the highest of MinuteP99s. The minutes divide
	// the duration evenly, so each is at least 60 s long unless the whole trial is shorter.
	WorstMinute Latency   `json:"worst_minute"`
	MinuteP99s  []float64 `json:"p99_ms_by_minute"`
	// LongestGaps is each partition's longest time between receipts.
	LongestGaps []float64 `json:"longest_gap_ms_by_partition"`
	// FailedAttemptCounts counts the attempts that were repeated or ended in an error, by code.
	FailedAttemptCounts map[client.Code]int `json:"failed_attempts"`
	// ErrorCount counts the operations whose final answer was an error.
	ErrorCount int `json:"errors"`
	// PayoutBacklog is the number of payouts without a result at the end of the measured period.
	PayoutBacklog uint64 `json:"payout_backlog"`
	// PayoutDelay is the time from a claim's receipt to its payout's first call, for an even sample of the claims.
	PayoutDelay Latency `json:"payout_delay"`
	// ServerCPUPerClaim is the CPU time of all nodes for each claim; 0 if they cannot be measured.
	ServerCPUPerClaim    float64 `json:"server_cpu_microseconds_per_claim"`
	ServerCores          float64 `json:"server_cores"`
	GeneratorCores       float64 `json:"generator_cores"`
	MaxNodeResidentBytes int64   `json:"max_node_resident_bytes"`

	payoutDelays *payoutDelayRecorder
}

// usageSample is the resource use of the nodes and of this process. Processes that cannot be read count as zero.
type usageSample struct {
	serverCPUTime, generatorCPUTime time.Duration
	maxNodeResidentBytes            int64
}

// RunTrial offers load for the warmup and the duration, and waits for every answer.
func (h *Harness) RunTrial(ctx context.Context, options TrialOptions) (*Trial, error) {
	if options.Rate < 1 || options.Rate > MaxRate {
		return nil, fmt.Errorf("rate is %d, expected 1 to %d", options.Rate, MaxRate)
	}
	warmup, duration := h.options.Warmup, cmp.Or(options.Duration, h.options.Duration)
	if options.ContinuesLoad {
		warmup = 0
	} else if !options.KeepsBacklog {
		if err := h.waitForPayouts(ctx); err != nil {
			return nil, err
		}
	}
	h.takeFailedAttemptCounts()
	trial := &Trial{OfferedRate: options.Rate, DurationSeconds: duration.Seconds()}
	start := time.Now()
	windowStart := start.Add(warmup)
	recorder := newRecorder(h.run.GetGenerator().GetPartitionCount(), windowStart, windowStart.Add(duration))
	trial.payoutDelays = newPayoutDelayRecorder(windowStart, int(float64(options.Rate)*duration.Seconds()))

	// requestContext bounds the requests, and sendContext the generation of new ones.
	requestContext, cancelRequests := context.WithCancelCause(ctx)
	defer cancelRequests(nil)
	sendContext, stopSending := context.WithCancel(requestContext)
	defer stopSending()
	var sentCount, answeredCount atomic.Int64
	go watchProgress(requestContext, &sentCount, &answeredCount, cancelRequests)
	if options.AbortAboveP99 > 0 {
		go recorder.watchMinutes(sendContext, options.AbortAboveP99, stopSending)
	}
	measured := make(chan error)
	go func() { measured <- h.measureWindow(sendContext, recorder, trial) }()
	var concurrentTask sync.WaitGroup
	if options.RunConcurrently != nil {
		concurrentTask.Go(func() {
			sleepUntil(requestContext, windowStart)
			if err := options.RunConcurrently(requestContext, windowStart); err != nil {
				cancelRequests(err)
			}
		})
	}

	observe := func(completion workload.Completion) {
		recorder.recordCompletion(completion)
		trial.payoutDelays.recordCompletion(completion)
		if options.Observe != nil {
			options.Observe(completion)
		}
		answeredCount.Add(1)
	}
	sendNext := h.run.SendNext
	if options.DefersRefused {
		sendNext = h.run.OfferNext
	}
	overloadCount := min(int64(float64(options.Rate)*overloadDelay.Seconds()), maxInFlight-1)
	generateArrivals(sendContext, h.options.Workload.Seed+uint64(len(h.trials)), options.Rate, start, recorder.windowEnd, func(intendedTime time.Time) {
		if sentCount.Add(1)-answeredCount.Load() > overloadCount && options.AbortOnOverload {
			stopSending()
		}
		sendNext(requestContext, intendedTime, observe)
	})
	err := <-measured
	concurrentTask.Wait()
	h.run.WaitForAnswers()
	if err := errors.Join(err, context.Cause(requestContext)); err != nil {
		return nil, err
	}
	trial.Aborted, trial.FailedAttemptCounts = sendContext.Err() != nil, h.takeFailedAttemptCounts()
	recorder.fillTrial(trial)
	if trial.ClaimsPerSecond > 0 {
		trial.ServerCPUPerClaim = trial.ServerCores * 1e6 / trial.ClaimsPerSecond
	}
	h.trials = append(h.trials, trial)
	h.options.ReportProgress(trial.formatLine())
	return trial, h.run.ResendRefused(ctx)
}

// watchProgress cancels the requests if some are in flight and none is answered for progressTimeout.
func watchProgress(ctx context.Context, sentCount, answeredCount *atomic.Int64, cancel context.CancelCauseFunc) {
	for previousCount := int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progressTimeout):
		}
		count := answeredCount.Load()
		if count == previousCount && sentCount.Load() > count {
			cancel(fmt.Errorf("no operation got a final answer for %s", progressTimeout))
		}
		previousCount = count
	}
}

// measureWindow records the resource use over the measured period, unless ctx ends first.
func (h *Harness) measureWindow(ctx context.Context, recorder *recorder, trial *Trial) (err error) {
	if !sleepUntil(ctx, recorder.windowStart) {
		return nil
	}
	first := h.sampleUsage()
	if !sleepUntil(ctx, recorder.windowEnd) {
		return nil
	}
	last := h.sampleUsage()
	trial.ServerCores = (last.serverCPUTime - first.serverCPUTime).Seconds() / trial.DurationSeconds
	trial.GeneratorCores = (last.generatorCPUTime - first.generatorCPUTime).Seconds() / trial.DurationSeconds
	trial.MaxNodeResidentBytes = last.maxNodeResidentBytes
	trial.PayoutBacklog, err = h.countPendingPayouts(context.WithoutCancel(ctx))
	return err
}

func (h *Harness) sampleUsage() (sample usageSample) {
	generatorUsage, _ := localcluster.ReadUsage(os.Getpid())
	sample.generatorCPUTime = generatorUsage.CPUTime
	if h.peer != nil {
		sample.serverCPUTime = h.peer.ReadCPUTime()
		return sample
	}
	for index, node := range h.ClusterFile.Nodes {
		var usage localcluster.Usage
		if h.LocalCluster != nil {
			usage, _ = h.LocalCluster.Nodes[index].GetUsage()
		} else {
			usage, _ = localcluster.ReadUsage(node.PID)
		}
		sample.serverCPUTime += usage.CPUTime
		sample.maxNodeResidentBytes = max(sample.maxNodeResidentBytes, usage.ResidentBytes)
	}
	return sample
}

func (h *Harness) countPendingPayouts(ctx context.Context) (count uint64, err error) {
	if h.peer != nil {
		return h.peer.CountPendingPayouts(ctx)
	}
	status, err := h.Client.GetStatus(ctx)
	if err != nil {
		return 0, fmt.Errorf("get the cluster's status: %w", err)
	}
	count, _ = countBacklog(status.Partitions)
	return count, nil
}

// waitForPayouts keeps the backlog of one trial out of the next.
func (h *Harness) waitForPayouts(ctx context.Context) error {
	if h.options.PayoutsPaused {
		return nil
	}
	var previousCount uint64
	for progressTime := time.Now(); ; time.Sleep(backlogPollInterval) {
		count, err := h.countPendingPayouts(ctx)
		if err != nil || count == 0 {
			return err
		}
		if previousCount == 0 {
			h.options.ReportProgress(fmt.Sprintf("Waiting for the delivery of %d payouts", count))
		}
		if count < previousCount {
			progressTime = time.Now()
		}
		if previousCount = count; time.Since(progressTime) > progressTimeout {
			return fmt.Errorf("the backlog of %d payouts did not shrink for %s; check `quorate status`", count, progressTimeout)
		}
	}
}
