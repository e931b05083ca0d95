package partition

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

func (p *Partition) serveStatus(r *request, operation *wire.PartitionStatusRequest) {
	if operation.ConfirmLeadership {
		p.runWhenCurrent(r, func() { p.answerStatus(r, operation) })
	} else {
		p.answerStatus(r, operation)
	}
}

func (p *Partition) answerStatus(r *request, operation *wire.PartitionStatusRequest) {
	if p.leader == nil && !operation.Local {
		p.requests.redirect(r)
		return
	}
	machine := p.getCommittedMachine()
	if machine == nil {
		return
	}
	status := machine.GetStatus()
	status.ReportsArchivedIndex = true
	status.HaltReason = cmp.Or(status.HaltReason, p.getArchiveHaltReason())
	status.ArchivedEpoch = ledger.FindArchivingEpoch(machine.GetLineage().ListEpochs(), status.ArchivedIndex)
	p.paymentHolds.addToStatus(status)
	if p.leader != nil {
		p.leader.addFrontierToStatus(status)
		p.leader.completeHolds(status.Outboxes)
	}
	status.Serving = p.leader != nil && p.IsReady() && p.getUnavailableReason() == ""
	if p.leader != nil && p.leader.executor != nil {
		status.GatewayErrors = listGatewayErrors(p.leader.executor, status.Outboxes)
	}
	if operation.IncludeActivity {
		status.Activity = p.describeActivity(machine)
	}
	for _, node := range p.status.CurrentNodes {
		status.CurrentNodes = append(status.CurrentNodes, uint32(node))
	}
	p.requests.answer(r, &wire.Response{Detail: &wire.Response_PartitionStatus{PartitionStatus: status}})
}

func (p *Partition) describeActivity(machine *core.Machine) *wire.PartitionActivity {
	counters := &p.requests.counters
	holders, holderCount := machine.GetHolds().ListLockHolders()
	return &wire.PartitionActivity{
		Node: uint32(p.config.NodeID), LatencyCounts: slices.Clone(counters.latencyCounts[:]), ErrorCount: counters.errorCount.Load(),
		LockHolders: holders, LockHolderCount: uint64(holderCount),
	}
}
