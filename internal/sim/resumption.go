package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/replica/recovery"
)

// resumption is what a group's replicas have reported since an uneven rollback. It is independent of tokens and
// leaves: a replica that answers from a restored disk before its cold start also names the old epoch in its token.
type resumption struct {
	// nodeIDs are the nodes that have been members in the epoch of the rollback.
	nodeIDs []group.NodeID
	// coldStartTime is when a replica was first seen in a later epoch, or 0.
	coldStartTime time.Duration
}

// recordResumptions updates rollback.resumptions. It schedules no event and draws no random number.
func (s *simulation) recordResumptions() {
	if s.mode != ModeUnevenRollback || s.nemesis.rollback.restoreTime == 0 {
		return
	}
	record := &s.nemesis.rollback
	for _, m := range s.machines {
		if m.node == nil {
			continue
		}
		for _, report := range m.node.ListReplicas() {
			state, oldEpoch := record.resumptions[report.Group], record.epochs[report.Group]
			// Details.Epoch can be one tick old, and a resumed leader can serve and end within that time.
			switch epoch := recovery.GetEpochID(report.Status.Term); {
			case epoch > oldEpoch && state.coldStartTime == 0:
				state.coldStartTime = s.GetElapsed()
			case epoch == oldEpoch && !slices.Contains(state.nodeIDs, m.id):
				state.nodeIDs = append(state.nodeIDs, m.id)
			}
			record.resumptions[report.Group] = state
		}
	}
}

// mayServeInOldEpoch reports whether a majority of partition resumed, and startTime precedes its next cold start.
func (s *simulation) mayServeInOldEpoch(partition group.ID, startTime time.Duration) bool {
	state := s.nemesis.rollback.resumptions[partition]
	return len(state.nodeIDs) > len(s.cluster.PartitionReplicas[partition])/2 &&
		(state.coldStartTime == 0 || startTime < state.coldStartTime)
}
