package partition

import (
	"sync/atomic"
	"time"
)

// itemOverhead is about what an item costs a replica outside the apply loop: in the log, the network and the store.
const itemOverhead = 50 * time.Microsecond

// Work is the processor time of a replica, by which its partition's leader is placed.
type Work struct {
	// EntryTime is ExecutionTime, which is measured, and itemOverhead for each item.
	EntryTime, ExecutionTime time.Duration
	// QueryTime is that of the queries that are not logged, with itemOverhead for each.
	QueryTime time.Duration
}

// workMeter sums the time of a replica's commands and queries. It is safe for concurrent use.
type workMeter struct{ itemCount, executionNanos, queryNanos atomic.Int64 }

func (m *workMeter) addItems(itemCount int, executionTime time.Duration) {
	m.itemCount.Add(int64(itemCount))
	m.executionNanos.Add(int64(executionTime))
}

func (m *workMeter) addQuery(executionTime time.Duration) {
	m.queryNanos.Add(int64(executionTime + itemOverhead))
}

// TakeWork returns the work since its last call. It is safe for concurrent use.
func (p *Partition) TakeWork() Work {
	meter := &p.workers.work
	executionTime := time.Duration(meter.executionNanos.Swap(0))
	return Work{
		EntryTime:     executionTime + time.Duration(meter.itemCount.Swap(0))*itemOverhead,
		ExecutionTime: executionTime, QueryTime: time.Duration(meter.queryNanos.Swap(0)),
	}
}
