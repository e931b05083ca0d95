package snapshot

// A snapshot's comparison does not wait for silent voters indefinitely, because the group's quorum may
// need the receiver. Such a voter counts as absent, as in a cold start. A wrong state then passes
// only if every other witness has diverged to it, and those and the absent machines are a majority.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// absentWitnessTicks is the silence after which a snapshot no longer waits for a voter.
	absentWitnessTicks = 50
	// minAgreeingCount keeps a diverged leader from copying its state into a majority.
	minAgreeingCount = 2
)

var stepConfirmWithAbsentWitness = probe.NewStep("replica.confirm_snapshot_with_absent_witness")

// isConfirmedWithAbsentWitnesses reports whether no replica contradicts this one's digest, at least
// minAgreeingCount have it, and each other voter needs a snapshot or has been silent for absentWitnessTicks.
func (r *Comparer) isConfirmedWithAbsentWitnesses(c *comparison, needsSnapshot func(group.NodeID) bool) bool {
	if c.ageTicks < absentWitnessTicks || c.isOutvoted {
		return false
	}
	agreeingCount := 0
	for _, node := range r.config.Host.GetVoters() {
		report, _ := r.getReport(c, node)
		isAbsent := report.raftID == 0 || r.config.Host.GetTickCount()-report.tick >= absentWitnessTicks
		switch {
		case report.differsFrom(c.own):
			return false
		case needsSnapshot(node):
		case report.agreesWith(c.own):
			agreeingCount++
		case !isAbsent:
			return false
		}
	}
	return agreeingCount >= minAgreeingCount
}
