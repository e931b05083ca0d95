package bench

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// Summary holds the figures of a fault or scale scenario. It is also encoded as JSON.
type Summary interface {
	writeRows(writeRow rowWriter)
}

// rowWriter writes one labelled line of a result.
type rowWriter func(label, format string, arguments ...any)

func newRowWriter(text *strings.Builder) rowWriter {
	return func(label, format string, arguments ...any) {
		fmt.Fprintf(text, "%-13s %s\n", label, fmt.Sprintf(format, arguments...))
	}
}

// Result is the outcome of a run.
type Result struct {
	Environment   Environment         `json:"environment"`
	Workload      workload.Parameters `json:"workload"`
	PayoutsPaused bool                `json:"payouts_paused"`
	// PreloadedCount operations were run before the first trial.
	PreloadedCount int `json:"preloaded_operations,omitzero"`
	// Best is the trial that the scenario selected; nil if no trial met its limits.
	Best         *Trial          `json:"result"`
	Trials       []*Trial        `json:"trials"`
	Summary      Summary         `json:"scenario,omitempty"`
	Checks       workload.Report `json:"checks"`
	ChecksPassed bool            `json:"checks_passed"`
}

// FormatText returns the result for a person to read.
func (r *Result) FormatText() string {
	var text strings.Builder
	writeRow := newRowWriter(&text)
	environment, parameters := r.Environment, r.Workload
	nodeCPUs := "nodes not pinned"
	if len(environment.NodeCPUs) > 0 {
		nodeCPUs = fmt.Sprintf("nodes pinned to %d", len(environment.NodeCPUs))
	}
	writeRow("Machine", "%s, %s; generator on %d CPUs, %s", environment.CPUModel, environment.Platform, environment.GeneratorCPUCount, nodeCPUs)
	writeRow("", "fsync p50/p99 %.2f/%.2f ms; HTTP round trip p50/p99 %.2f/%.2f ms",
		environment.Fsync.P50, environment.Fsync.P99, environment.RoundTrip.P50, environment.RoundTrip.P99)
	payouts := "delivered"
	if r.PayoutsPaused {
		payouts = "queued but not delivered"
	}
	writeRow("Cluster", "%d nodes, %d partitions, %d replicas; payouts %s", environment.NodeCount, environment.PartitionCount, environment.ReplicaCount, payouts)
	writeRow("Build", "%s", environment.Build)
	writeRow("Workload", "%d providers (Zipf %g), %d members (Zipf %g), %d to %d lines, seed %d", parameters.ProviderCount,
		parameters.ProviderSkew, parameters.MemberCount, parameters.MemberSkew, parameters.MinLineCount, parameters.MaxLineCount, parameters.Seed)
	writeRow("", "%.3g%% cross-partition, %.3g%% retries, %.3g%% reversals, %.3g%% reads",
		100*parameters.CrossPartitionShare, 100*parameters.RetryShare, 100*parameters.ReversalShare, 100*parameters.ReadShare)
	if parameters.HotProviderPeriod > 0 {
		writeRow("", "%.3g%% for a hot provider, which changes every %d operations", 100*parameters.HotProviderShare, parameters.HotProviderPeriod)
	} else if parameters.HotProviderShare > 0 {
		writeRow("", "%.3g%% for one hot provider", 100*parameters.HotProviderShare)
	}
	if parameters.SharedProviderName != "" {
		writeRow("", "the ledgers of the providers that are shared as %s are checked only for including this run", parameters.SharedProviderName)
	}
	if r.PreloadedCount > 0 {
		writeRow("", "%d operations loaded before the trials", r.PreloadedCount)
	}
	switch {
	case r.Summary != nil:
		text.WriteString("\n")
		r.Summary.writeRows(writeRow)
	case r.Best == nil:
		writeRow("Result", "no rate met the limits")
	default:
		r.Best.writeRows(writeRow)
	}
	if !r.ChecksPassed {
		writeRow("Checks", "FAILED")
		return text.String()
	}
	checks := r.Checks
	writeRow("Checks", "passed: %d claims, %d reversals, %d retries, %d reads, %d ledgers, %d proofs, %d replica roots, %d payouts",
		checks.ClaimCount, checks.ReversalCount, checks.IdenticalRetryCount, checks.ReadCount,
		checks.LedgerCount, checks.ProofCount, checks.ReplicaCount, checks.AppliedPayoutCount)
	return text.String()
}

func (t *Trial) writeRows(writeRow rowWriter) {
	writeRow("Throughput", "%d/s offered for %g s: %.0f receipts/s, %.0f claims/s", t.OfferedRate, t.DurationSeconds, t.ReceiptsPerSecond, t.ClaimsPerSecond)
	writeRow("Latency (ms)", "%-17s %9s %8s %8s %8s %8s %8s", "", "count", "p50", "p90", "p99", "p99.9", "max")
	names := []string{"all commands", "single-partition", "cross-partition", "strong reads", "of these, refused", "worst minute"}
	latencies := []Latency{t.Commands, t.SinglePartition, t.CrossPartition, t.Reads, t.Refused}
	if len(t.MinuteP99s) > 1 {
		latencies = append(latencies, t.WorstMinute)
	}
	for index, latency := range latencies {
		if latency.Count > 0 {
			writeRow("", "%-17s %9d %8.2f %8.2f %8.2f %8.2f %8.2f", names[index], latency.Count, latency.P50, latency.P90, latency.P99, latency.P999, latency.Max)
		}
	}
	longestGap := slices.Max(t.LongestGaps)
	writeRow("Longest gap", "%.1f ms between receipts, on partition %d", longestGap, slices.Index(t.LongestGaps, longestGap))
	if t.ServerCores > 0 {
		writeRow("CPU", "%.0f µs a claim on all nodes together (%.1f cores); generator %.1f cores", t.ServerCPUPerClaim, t.ServerCores, t.GeneratorCores)
		writeRow("Memory", "%d MiB resident on the largest node", t.MaxNodeResidentBytes>>20)
	}
	writeRow("Payouts", "%d without a result at the end", t.PayoutBacklog)
	if delay := t.PayoutDelay; delay.Count > 0 {
		writeRow("", "from receipt to gateway call p50/p99/max %.0f/%.0f/%.0f ms", delay.P50, delay.P99, delay.Max)
	}
	if len(t.FailedAttemptCounts) > 0 {
		writeRow("Errors", "%d final; failed attempts: %s", t.ErrorCount, formatCodeCounts(t.FailedAttemptCounts))
	}
}

func formatCodeCounts(counts map[client.Code]int) string {
	return strings.TrimPrefix(fmt.Sprint(counts), "map")
}

func (t *Trial) formatLine() string {
	if t.Aborted {
		return fmt.Sprintf("%7d/s offered: overloaded, stopped early", t.OfferedRate)
	}
	var details string
	if t.Refused.Count > 0 {
		details = fmt.Sprintf("; %d refused", t.Refused.Count)
	}
	if len(t.MinuteP99s) > 1 {
		details += fmt.Sprintf("; p99 by minute %.1f", t.MinuteP99s)
	}
	return fmt.Sprintf("%7d/s offered: %.0f receipts/s, p50 %.1f ms, p99 %.1f ms, %.0f µs CPU a claim, payout backlog %d%s",
		t.OfferedRate, t.ReceiptsPerSecond, t.Commands.P50, t.Commands.P99, t.ServerCPUPerClaim, t.PayoutBacklog, details)
}
