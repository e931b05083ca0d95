package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// idleArchiveDuration lets an idle cluster archive everything, so that its next entry gets a segment of its own.
	idleArchiveDuration  = 5 * time.Second
	majorityLossDuration = 8 * time.Second
	idleDecisionCount    = 2
)

// killMajorityWithUnarchivedTail leaves one minority of a partition's voters, which must archive for the other partitions.
func (n *nemesis) killMajorityWithUnarchivedTail(*machine) bool {
	voters := slices.Clone(n.getVoters(n.drawPartition()))
	n.random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	n.archive.outageCount++
	n.runFor(n.drawDuration(time.Second))
	majority := voters[:len(voters)/2+1]
	for _, id := range majority {
		n.machines[id-1].killProcess()
	}
	n.archive.outageCount--
	n.runFor(n.drawDuration(majorityLossDuration))
	n.outputs.probeLatestCut()
	for _, id := range majority {
		n.scheduleRepair(n.machines[id-1].startProcess)
	}
	return true
}

// decideAfterAcknowledgements makes decisions whose only unarchived cause may be a logged acknowledgement.
// It needs an idle cluster: under load, the next message soon carries the same dependency.
func (o *operator) decideAfterAcknowledgements() {
	for range idleDecisionCount {
		o.runFor(idleArchiveDuration)
		created, isDone := o.workload.createClaimFor(member(o.random.IntN(memberCount)), 0), false
		o.workload.sendClaim(created, &client{}, func(*wire.Response) { isDone = true })
		if o.runUntil(recoveryTimeout, func() bool { return isDone }); created.receipt != nil {
			o.runFor(o.drawDuration(2 * time.Second))
			o.sendRedundantResume(group.ID(created.receipt.Partition))
			o.outputs.probeLatestCut()
		}
	}
}
