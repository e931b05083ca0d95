package query

// A query that scans an index reads at one cut of all partitions; package indexquery describes the protocol. Only a leader
// serves its requests, so that all reach the replica that keeps the replaced rows. None is logged, since no other replica has those.

import (
	"bytes"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/sdk/limits"
)

const (
	// cutRetention exceeds indexquery.Timeout.
	cutRetention = 2 * time.Second
	// slowCutQueryAge is the age of a query's time from which its leader keeps its reads for a retry.
	slowCutQueryAge = 500 * time.Millisecond
)

var stepAwaitOutcomes = probe.NewStep("partition.index_scan_awaits_outcomes")

// continueCutRead requires a leader that has reached the session of r, and so its position in the cut.
func (q *Runner) continueCutRead(r *request.Request, cut *wire.CutRead) {
	switch {
	case cut.Position == nil && cut.IsStrong && q.HoldAtBarrier(r):
	case cut.Position == nil && cut.IsStrong && q.confirmLeader(r):
	case cut.Position == nil:
		if reason := q.GetUnreadableReason(); reason != "" {
			q.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "%s", reason)
			return
		}
		result := core.NewCutReader(q.GetMachine()).RetainPosition(int64(q.Loop.GetElapsed() + cutRetention))
		if q.CheckMachine() {
			summary := q.GetMachine().Summarize()
			if unixNanos, isTrusted := q.ReadTrustedClock(); isTrusted && cut.IsStrong { // The query must not precede this partition's earlier reads.
				summary.RunUnixNanos = max(summary.RunUnixNanos, min(q.Floor.GetUnixNanos(), q.Floor.AdjustReading(unixNanos)))
			}
			q.HoldAnswer(r, q.Requests.MakeResponse(r, result, &summary))
		}
	case len(cut.TreeSizes) == 0: // Another partition has seen that entry released, so the answer need not wait.
		result := core.NewCutReader(q.GetMachine()).FindPosition(cut.Position)
		q.Requests.Answer(r, &wire.Response{Result: result.Record.Result, MissingIndexScan: result.MissingIndexScan})
	default:
		if response := q.runQuery(r); response != nil {
			q.HoldAnswer(r, response)
		}
	}
}

// awaitCutOutcomes waits only for the attempts that had locked an entity with entityPrefix
// at the cut. Any other is decided after it, so no load starves r.
func (q *Runner) awaitCutOutcomes(r *request.Request, entityPrefix string) {
	table := q.GetMachine().GetHolds()
	undecided := table.ListCommandHolds(entityPrefix, r.GetQuery().GetCutRead().Position.LogIndex)
	if entityPrefix == "" || undecided.HaveEnded(table) {
		q.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "partition %d has not adopted the protocol version of the cluster", q.ID)
		return
	}
	stepAwaitOutcomes.Record()
	r.AwaitedOutcomesTerm = q.Status.Term
	q.addScanWait(scanWait{r, undecided})
}

// addDiscoveredReads lets the retries of a query finish whose undeclared reads, one in each round, outlast its timeout.
// A run that misses a row also asks for those that a slow try has needed, unless it has as many bytes as it may read.
func (q *Runner) addDiscoveredReads(inputs *wire.IndexInputs, missing *wire.MissingIndexScan, unixNanos int64) {
	if len(missing.Reads) == 0 {
		return
	}
	run, now := inputs.CutRead.Run, q.Loop.GetElapsed()
	discovered, isSlow := q.cutReads.findReads(run.Module, run.Handler, run.Payload, now), unixNanos-inputs.UnixNanos > int64(slowCutQueryAge)
	if len(discovered) == 0 && !isSlow {
		return
	}
	known, byteCount := slices.Clone(missing.Reads), 0
	for _, fetched := range run.Reads {
		known, byteCount = append(known, removeRows(fetched)), byteCount+len(fetched.Encoded)
	}
	remaining := slices.DeleteFunc(slices.Clone(discovered), func(read *wire.RowRead) bool {
		return slices.ContainsFunc(known, func(other *wire.RowRead) bool { return bytes.Equal(read.Encoded, other.Encoded) })
	})
	if isSlow { // A full cache drops the first reads, and so those that no try has asked for lately.
		q.cutReads.recordReads(run.Module, run.Handler, run.Payload, slices.Concat(remaining, known[len(missing.Reads):], missing.Reads), now)
	}
	if byteCount < limits.MaxReadBytes {
		missing.Reads = append(missing.Reads, remaining...)
	}
}

// removeRows takes a read that a run has decoded.
func removeRows(fetched *wire.RowRead) *wire.RowRead {
	read := &corepb.Read{}
	_ = read.UnmarshalVTUnsafe(fetched.Encoded)
	read.Rows = nil
	return &wire.RowRead{Partition: fetched.Partition, Encoded: wire.Marshal(read)}
}
