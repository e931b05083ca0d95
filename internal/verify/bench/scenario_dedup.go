package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// dedupPeriodCount divides the trial. Records accumulate in the first half, and are collected in the second.
	dedupPeriodCount = 8
	// probeInterval is the time between two probe commands. Each is followed by a retry of a random earlier one.
	probeInterval = 20 * time.Millisecond
	// ageTolerance allows for the difference between a command ID's timestamp and the generator's clock.
	ageTolerance = 100 * time.Millisecond
)

// Dedup sets the retention in which Rate issues LiveIDCount command IDs, and offers load for twice that time.
type Dedup struct {
	Rate        int
	LiveIDCount int
}

type dedupSummary struct {
	OfferedRate      int                           `json:"offered_per_second"`
	RetentionSeconds float64                       `json:"retention_seconds"`
	Periods          [dedupPeriodCount]dedupPeriod `json:"periods"`
	// Filling and Collecting are the latencies of the two halves of the trial.
	Filling    Latency `json:"filling"`
	Collecting Latency `json:"collecting"`
	// The remaining fields describe the retries of probes.
	ReceiptCount         int     `json:"retries_with_receipt"`
	TooOldCount          int     `json:"retries_too_old"`
	MaxReceiptAgeSeconds float64 `json:"max_receipt_age_seconds"`
	MinTooOldAgeSeconds  float64 `json:"min_too_old_age_seconds"`
}

// dedupPeriod holds the latency in one period, and the sizes at its end.
type dedupPeriod struct {
	Commands             Latency `json:"commands"`
	RecordCount          uint64  `json:"dedup_records"`
	MaxNodeResidentBytes int64   `json:"max_node_resident_bytes"`
	FirstNodeDiskBytes   int64   `json:"first_node_disk_bytes"`
}

// probe is an acknowledged command outside the workload.
type probe struct {
	command   client.Command
	stampTime time.Time
	receipt   client.Receipt
}

// Configure selects the scenario in options, and sets the dedup retention.
func (s Dedup) Configure(options *Options) error {
	if retention := options.LocalCluster.DedupRetention; retention != 0 {
		return fmt.Errorf("dedup retention is %s, expected none: the scenario derives it from the rate and the live ID count", retention)
	}
	idRate := float64(s.Rate) * (1 - options.Workload.RetryShare - options.Workload.ReadShare)
	options.Scenario = s.runTrial
	options.LocalCluster.DedupRetention = time.Duration(math.Ceil(float64(s.LiveIDCount)/max(idRate, 1))) * time.Second
	return errors.Join(requireLocalCluster(options), requirePositive("live ID count", s.LiveIDCount), requirePositive("rate of new IDs", int(idRate)))
}

func (s Dedup) runTrial(ctx context.Context, h *Harness) (*Trial, error) {
	retention := h.options.LocalCluster.DedupRetention
	periodDuration := 2 * retention / dedupPeriodCount
	summary := &dedupSummary{OfferedRate: s.Rate, RetentionSeconds: retention.Seconds()}
	var mutex sync.Mutex // Guards start and histograms.
	var start time.Time
	var histograms [dedupPeriodCount]latencyHistogram
	for index := range histograms {
		histograms[index] = newLatencyHistogram()
	}
	observe := func(completion workload.Completion) {
		mutex.Lock()
		defer mutex.Unlock()
		if !start.IsZero() && !completion.IntendedTime.Before(start) && !completion.Operation.Kind.IsRead() {
			index := min(completion.IntendedTime.Sub(start)/periodDuration, dedupPeriodCount-1)
			histograms[index].recordLatency(completion.AnswerTime.Sub(completion.IntendedTime))
		}
	}
	measureDedup := func(ctx context.Context, windowStart time.Time) error {
		mutex.Lock()
		start = windowStart
		mutex.Unlock()
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.Go(func() error { return h.retryProbes(ctx, summary, windowStart.Add(2*retention)) })
		tasks.Go(func() error { return h.sampleDedupSizes(ctx, summary, windowStart, periodDuration) })
		return tasks.Wait()
	}
	h.options.ReportProgress(fmt.Sprintf("Offering load for twice the retention of %s", retention))
	trial, err := h.RunTrial(ctx, TrialOptions{Rate: s.Rate, Duration: 2 * retention, Observe: observe, RunConcurrently: measureDedup})
	halves := [2]latencyHistogram{newLatencyHistogram(), newLatencyHistogram()}
	for index, histogram := range histograms {
		summary.Periods[index].Commands = histogram.summarizeLatency()
		halves[2*index/dedupPeriodCount].Merge(histogram.Histogram)
	}
	summary.Filling, summary.Collecting = halves[0].summarizeLatency(), halves[1].summarizeLatency()
	h.summary = summary
	return trial, err
}

func (h *Harness) sampleDedupSizes(ctx context.Context, summary *dedupSummary, start time.Time, periodDuration time.Duration) error {
	for index := range summary.Periods {
		if err := sleepFor(ctx, time.Until(start.Add(time.Duration(index+1)*periodDuration))); err != nil {
			return err
		}
		status, err := h.Client.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("count the dedup records: %w", err)
		}
		period := &summary.Periods[index]
		for _, partition := range status.Partitions {
			period.RecordCount += partition.DedupRecordCount
		}
		period.MaxNodeResidentBytes = h.sampleUsage().maxNodeResidentBytes
		period.FirstNodeDiskBytes = measureDirectoryBytes(h.LocalCluster.Nodes[0].DataDirectory)
		h.options.ReportProgress(fmt.Sprintf("Period %d of %d: %d dedup records, %d MiB resident",
			index+1, dedupPeriodCount, period.RecordCount, period.MaxNodeResidentBytes>>20))
	}
	return nil
}

// measureDirectoryBytes skips the files that a running node deletes meanwhile.
func measureDirectoryBytes(directory string) (totalBytes int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			totalBytes += info.Size()
		}
		return nil
	})
	return totalBytes
}

// retryProbes covers every age, which the workload's retries do not: they repeat only recent claims.
func (h *Harness) retryProbes(ctx context.Context, summary *dedupSummary, end time.Time) (err error) {
	random := rand.New(rand.NewPCG(h.options.Workload.Seed, 0))
	var probes []probe
	for index := 0; err == nil && time.Now().Before(end); index, err = index+1, sleepFor(ctx, probeInterval) {
		added := probe{stampTime: time.Now(), command: client.Command{ID: h.Client.NewCommandID(), Module: workload.ModuleName, Name: "register_provider"}}
		added.command.Request = map[string]string{"provider_id": "probe-" + added.command.ID.String(), "bank_account": "ACCT-0"}
		result, err := h.submitUntilFinal(ctx, added.command)
		if err != nil {
			return fmt.Errorf("submit probe %d: %w", index, err)
		}
		added.receipt = result.Receipt
		probes = append(probes, added)
		retried := probes[random.IntN(len(probes))]
		result, err = h.submitUntilFinal(ctx, retried.command)
		if err := summary.checkRetry(retried.receipt, time.Since(retried.stampTime), result, err); err != nil {
			return err
		}
	}
	return err
}

// submitUntilFinal repeats command as the workload does, because a refusal under overload says nothing about dedup.
func (h *Harness) submitUntilFinal(ctx context.Context, command client.Command) (*client.Result, error) {
	for {
		result, err := h.Client.Submit(ctx, command)
		if !client.GetCode(err).IsRetryable() || sleepFor(ctx, probeInterval) != nil {
			return result, err
		}
	}
}

// checkRetry accepts the first receipt at any age, and too_old only past the retention.
func (s *dedupSummary) checkRetry(expected client.Receipt, age time.Duration, result *client.Result, err error) error {
	switch {
	case err == nil && result.Receipt == expected:
		s.ReceiptCount++
		s.MaxReceiptAgeSeconds = max(s.MaxReceiptAgeSeconds, age.Seconds())
	case err == nil:
		return fmt.Errorf("a retry at age %s returned the receipt %+v, expected %+v", age, result.Receipt, expected)
	case client.GetCode(err) == client.CodeTooOld && (age+ageTolerance).Seconds() >= s.RetentionSeconds:
		if s.TooOldCount++; s.TooOldCount == 1 || age.Seconds() < s.MinTooOldAgeSeconds {
			s.MinTooOldAgeSeconds = age.Seconds()
		}
	default:
		return fmt.Errorf("a retry at age %s failed, expected its receipt within the retention of %g s: %w", age, s.RetentionSeconds, err)
	}
	return nil
}

func (s *dedupSummary) writeRows(writeRow rowWriter) {
	writeRow("Dedup", "%d/s offered for twice the retention of %g s, in %d periods", s.OfferedRate, s.RetentionSeconds, dedupPeriodCount)
	var records, resident, disk, latencies string
	for _, period := range s.Periods {
		records += fmt.Sprintf("%9d", period.RecordCount)
		resident += fmt.Sprintf("%9d", period.MaxNodeResidentBytes>>20)
		disk += fmt.Sprintf("%9d", period.FirstNodeDiskBytes>>20)
		latencies += fmt.Sprintf("%9.1f", period.Commands.P99)
	}
	writeRow("Records", "%s", records)
	writeRow("Memory (MiB)", "%s", resident)
	writeRow("Disk (MiB)", "%s", disk)
	writeRow("p99 (ms)", "%s", latencies)
	writeRow("Collection", "p99 %.1f ms, against %.1f ms while filling (%.2fx)", s.Collecting.P99, s.Filling.P99, computeRatio(s.Collecting.P99, s.Filling.P99))
	writeRow("Retries", "%d got their receipt, at ages up to %.1f s; %d got too_old, from %.1f s",
		s.ReceiptCount, s.MaxReceiptAgeSeconds, s.TooOldCount, s.MinTooOldAgeSeconds)
}
