package partition

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

func (p *Partition) serveStatus(r *request.Request, operation *wire.PartitionStatusRequest) {
	if operation.ConfirmLeadership {
		p.view.RunWhenCurrent(r, func() { p.answerStatus(r, operation) })
	} else {
		p.answerStatus(r, operation)
	}
}

func (p *Partition) answerStatus(r *request.Request, operation *wire.PartitionStatusRequest) {
	if p.leader == nil && !operation.Local {
		p.requests.Redirect(r)
		return
	}
	machine := p.getCommittedMachine()
	if machine == nil {
		return
	}
	status := machine.GetStatus()
	status.ReportsArchivedIndex = true
	status.HaltReason = cmp.Or(status.HaltReason, p.coldStartCheck.GetArchiveHaltReason())
	status.ArchivedEpoch = ledger.FindArchivingEpoch(machine.GetLineage().ListEpochs(), status.ArchivedIndex)
	p.paymentHolds.AddToStatus(status)
	if p.leader != nil {
		p.leader.effects.AddToStatus(status)
	}
	if p.leader != nil {
		reason := p.readiness.GetUnavailableReason()
		if status.Serving = p.IsReady() && reason == ""; status.HaltReason == "" {
			status.UnavailableReason = reason
		}
	}
	status.Load = p.activity.DescribeLoad(p.loop.GetElapsed())
	if operation.IncludeStoredBytes && p.config.EstimateStoredBytes != nil {
		status.StoredBytes = p.config.EstimateStoredBytes()
	}
	if operation.IncludeActivity {
		status.Activity = p.describeActivity(machine)
	}
	status.CurrentNonVoter = uint32(p.status.CurrentNonVoter)
	for _, node := range p.status.CurrentNodes {
		status.CurrentNodes = append(status.CurrentNodes, uint32(node))
	}
	response := &wire.Response{Detail: &wire.Response_PartitionStatus{PartitionStatus: status}}
	if operation.IncludeSessionToken {
		response.SessionToken = new(machine.Summarize()).EncodePositions()
	}
	p.requests.Answer(r, response)
}

func (p *Partition) describeActivity(machine *core.Machine) *wire.PartitionActivity {
	latencyCounts, errorCount := p.requests.GetCommandCounts()
	holders, holderCount := machine.GetHolds().ListLockHolders()
	return &wire.PartitionActivity{
		Node: uint32(p.config.NodeID), LatencyCounts: latencyCounts, ErrorCount: errorCount,
		LockHolders: holders, LockHolderCount: uint64(holderCount),
	}
}
