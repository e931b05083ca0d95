package query

// A query that scans an index reads at one cut of all partitions; package indexquery describes the protocol. Only a leader
// serves its requests, so that all reach the replica that keeps the replaced rows. None is logged, since no other replica has those.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// cutRetention exceeds indexquery.Timeout.
const cutRetention = 2 * time.Second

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
