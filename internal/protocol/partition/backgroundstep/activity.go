package backgroundstep

import (
	"maps"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// activityWindow exceeds the time between two steps of a pass, which can each wait 2 s for a request's entry.
const activityWindow = 4 * time.Second

// Activity counts the replicas of a node that are applying steps of one kind, as leaders or as followers. Only those divide
// the node's steps, so a partition with a backlog gets the share of the idle ones. It is safe for concurrent use, and its zero value is ready.
type Activity struct {
	mutex sync.Mutex
	// lastStepTimes are monotonic.
	lastStepTimes map[group.ID]time.Duration
}

// RecordStep follows an entry in which the replica of partition has applied a step.
func (a *Activity) RecordStep(partition group.ID, isPassRunning bool, now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.lastStepTimes == nil {
		a.lastStepTimes = map[group.ID]time.Duration{}
	}
	if a.lastStepTimes[partition] = now; !isPassRunning {
		delete(a.lastStepTimes, partition)
	}
}

// CountReplicas returns how many have recently applied a step that has not ended their pass.
// The window grows with the interval that their count causes.
func (a *Activity) CountReplicas(now time.Duration) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	window := activityWindow + nodeStepInterval*time.Duration(len(a.lastStepTimes))
	maps.DeleteFunc(a.lastStepTimes, func(_ group.ID, stepTime time.Duration) bool { return now-stepTime > window })
	return len(a.lastStepTimes)
}
