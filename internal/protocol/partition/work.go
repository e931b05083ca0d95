package partition

import (
	"sync/atomic"
	"time"
)

// itemOverhead is about what an item costs a replica outside the apply loop: in the log, the network and the store.
const itemOverhead = 50 * time.Microsecond

// workMeter sums the time of a replica's commands and queries. It is safe for concurrent use.
type workMeter struct{ nanos atomic.Int64 }

func (m *workMeter) addItems(itemCount int, executionTime time.Duration) {
	m.nanos.Add(int64(executionTime + time.Duration(itemCount)*itemOverhead))
}

// TakeWorkTime estimates the processor time of the replica since the last call. Placement
// divides a node's measured load among its replicas by it. It is safe for concurrent use.
func (p *Partition) TakeWorkTime() time.Duration { return time.Duration(p.workers.work.nanos.Swap(0)) }
