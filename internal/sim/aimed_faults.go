package sim

// These faults aim at protocol steps that independent random faults rarely reach.

import (
	"slices"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/internal/loop/simloop"
)

// coldStartDuration covers the grace period for an election and the wait for a missing machine.
const coldStartDuration = 6 * time.Second

// loopKey names one loop of one process.
type loopKey struct {
	process *simloop.Process
	name    string
}

// stallApplyLoop blocks the apply loop of one replica, while its raft loop keeps running.
func (s *simulation) stallApplyLoop(m *machine) bool {
	partition := s.drawPartition()
	if m.node == nil || !slices.Contains(s.getVoters(partition), m.id) {
		return false
	}
	s.nemesis.loopToStall = loopKey{m.process, "apply-" + strconv.Itoa(int(partition))}
	return true
}

// coldStartWithoutNode restarts every other node while m is cut off, so that m returns as a member of an ended epoch.
func (s *simulation) coldStartWithoutNode(m *machine) bool {
	const minReplicaCount = 5 // A smaller group needs every machine for a cold start.
	if m.node == nil || len(s.cluster.ControlReplicas) < minReplicaCount {
		return false
	}
	repair := s.isolateMachines([]*machine{m})
	for _, other := range s.machines {
		if other != m {
			other.killProcess()
			other.dropRestartMarker()
			other.startProcess()
		}
	}
	s.runFor(s.drawDuration(coldStartDuration))
	s.scheduleRepair(repair)
	return true
}
