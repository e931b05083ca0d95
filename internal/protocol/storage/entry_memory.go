package storage

// An entry's output is bounded for one partition, but a node has many, and only execution shows the output.
// An entry therefore starts freely, and waits for one of the node's few permits when it turns out to be large.
// Small entries never wait, so a slow handler delays only large ones.
//
// While a group waits for a permit, it keeps evicting the rows that its checkpoints have written. An entry keeps its permit until it has been executed.
//
// A distant quorum keeps a round trip of a group's writes uncommitted. They are charged to the node until their commit or
// rollback, and a charged group begins further uncommitted entries only while half of the node's limit is free.
//
// A group may be unable to commit for any length of time. So while the charges are at their limit, no group of the node
// begins an uncommitted entry, and the entries that wait for a permit ignore the limit after releaseTimeout.
//
// A logged command can no longer be refused. So while many entries wait for a permit, the groups whose handlers
// have lately had large outputs admit no command. See journal/bugs/large_writes_time_out.md.

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// largeEntryBytes is the size of an entry's writes above which it needs a permit.
	largeEntryBytes = 1 << 20
	// Only maxMediumCount entries at a time may exceed mediumEntryBytes without one. A group's uncommitted writes are charged above that size.
	mediumEntryBytes = 64 << 10
	maxMediumCount   = 128
	maxPermitCount   = 4
	// maxUncommittedBytes is the sum of a node's charges at which no permit is granted.
	maxUncommittedBytes = 128 << 20
	// releaseTimeout is how long maxUncommittedBytes withholds permits after each change of the charges.
	releaseTimeout = time.Second
	// maxWaiterCount is the number of entries that wait for a permit at which the node is overloaded.
	maxWaiterCount = 2 * maxPermitCount
	// largeRunExpiry is how long a group is expected to have further large runs after one.
	largeRunExpiry = 5 * time.Second
)

var errMemoryClosed = errors.New("the node has stopped while an entry waited for memory")

// EntryMemory grants a node's permits in order of arrival. It blocks apply loops, so a simulation cannot use one.
type EntryMemory struct {
	mutex   sync.Mutex
	changed sync.Cond
	// nextTicket exceeds servedTicket by the number of waiters.
	nextTicket, servedTicket      uint64
	permitCount, uncommittedBytes int
	isClosed                      bool
	// isFull is whether uncommittedBytes is at its limit. That withholds permits until releaseDeadline.
	isFull, isHalfFull atomic.Bool
	releaseDeadline    time.Time
	// mediumCount counts the MemoryCharges with isMedium.
	mediumCount atomic.Int64
	// waiterCount is nextTicket minus servedTicket.
	waiterCount atomic.Int64
}

// NewEntryMemory returns an EntryMemory for one Store.
func NewEntryMemory() *EntryMemory {
	m := &EntryMemory{}
	m.changed.L = &m.mutex
	return m
}

// Close ends every wait. Call it once the loops take no more tasks, since they then release nothing.
func (m *EntryMemory) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	m.changed.Broadcast()
}

// acquirePermit waits only if onWake is set. It calls that before each wait, without the mutex.
func (m *EntryMemory) acquirePermit(onWake func()) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ticket := m.nextTicket
	isGranted := func() bool {
		return ticket == m.servedTicket && m.permitCount < maxPermitCount &&
			(!m.isFull.Load() || !time.Now().Before(m.releaseDeadline))
	}
	if onWake == nil && !isGranted() {
		return false
	}
	m.waiterCount.Add(1)
	defer m.waiterCount.Add(-1)
	for m.nextTicket++; !isGranted(); {
		if m.isClosed {
			return false
		}
		m.mutex.Unlock()
		onWake()
		if m.mutex.Lock(); !isGranted() && !m.isClosed {
			m.changed.Wait()
		}
	}
	m.servedTicket++
	m.permitCount++
	m.changed.Broadcast()
	return true
}

func (m *EntryMemory) addCharge(permitCount, uncommittedBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.permitCount += permitCount
	m.uncommittedBytes += uncommittedBytes
	m.isHalfFull.Store(m.uncommittedBytes >= maxUncommittedBytes/2)
	isFull := m.uncommittedBytes >= maxUncommittedBytes
	if wasFull := m.isFull.Swap(isFull); isFull && (!wasFull || uncommittedBytes != 0) {
		m.releaseDeadline = time.Now().Add(releaseTimeout)
		time.AfterFunc(releaseTimeout, func() { m.addCharge(0, 0) }) // Wakes the waiters.
	}
	m.changed.Broadcast()
}

// MemoryCharge is one group's share of the EntryMemory. It belongs to the apply loop.
type MemoryCharge struct {
	// memory is nil if nothing is bounded.
	memory              *EntryMemory
	state               *State
	hasPermit, isMedium bool
	// writtenBytes counts the writes of the current entry, and uncommittedBytes is the group's charge.
	writtenBytes, uncommittedBytes int
	// largeRunTime is nil, or the time of the last RecordLargeRun. Any goroutine may read it.
	largeRunTime atomic.Pointer[time.Time]
}

// GetMemoryCharge returns the State's only MemoryCharge.
func (s *State) GetMemoryCharge() *MemoryCharge { return &s.charge }

// TryAcquirePermit gives the current entry a permit if that needs no wait, and reports whether it has one.
func (c *MemoryCharge) TryAcquirePermit() bool { return c.acquirePermit(nil) }

// RecordLargeRun follows a run of a handler whose writes alone need a permit.
func (c *MemoryCharge) RecordLargeRun() {
	if c.memory != nil {
		c.largeRunTime.Store(new(time.Now()))
	}
}

// IsOverloaded reports whether a new command of the group is likely to wait for a permit behind maxWaiterCount others. It is safe for concurrent use.
func (c *MemoryCharge) IsOverloaded() bool {
	runTime := c.largeRunTime.Load()
	return runTime != nil && c.memory.waiterCount.Load() >= maxWaiterCount && time.Since(*runTime) < largeRunExpiry
}

// AcquirePermit waits until the current entry has a permit. It fails only after EntryMemory.Close.
func (c *MemoryCharge) AcquirePermit() error {
	if !c.acquirePermit(c.state.releaseWrittenRows) {
		return errMemoryClosed
	}
	return nil
}

func (c *MemoryCharge) acquirePermit(onWake func()) bool {
	if c.memory == nil {
		return true
	}
	c.hasPermit = c.hasPermit || c.memory.acquirePermit(onWake)
	return c.hasPermit
}

// ChargeOutput counts memory that the current entry keeps until its commit, like a write.
func (c *MemoryCharge) ChargeOutput(byteCount int) { c.state.overlay.chargeWrite(byteCount) }

func (c *MemoryCharge) chargeWrite(byteCount int) {
	c.writtenBytes += byteCount
	if c.writtenBytes > largeEntryBytes || c.writtenBytes > mediumEntryBytes && !c.hasPermit && !c.tryCountAsMedium() {
		_ = c.AcquirePermit() // A stopping node finishes the entry without one.
	}
}

func (c *MemoryCharge) tryCountAsMedium() bool {
	if !c.isMedium && c.memory != nil {
		if c.isMedium = c.memory.mediumCount.Add(1) <= maxMediumCount; !c.isMedium {
			c.memory.mediumCount.Add(-1)
		}
	}
	return c.isMedium
}

// setUncommittedBytes follows each execution, commit and rollback. It ends the current entry, and replaces the group's charge.
func (c *MemoryCharge) setUncommittedBytes(uncommittedBytes int) {
	if uncommittedBytes <= mediumEntryBytes || c.memory == nil {
		uncommittedBytes = 0
	}
	if c.hasPermit {
		c.memory.addCharge(-1, uncommittedBytes-c.uncommittedBytes)
	} else if uncommittedBytes != c.uncommittedBytes {
		c.memory.addCharge(0, uncommittedBytes-c.uncommittedBytes)
	}
	if c.isMedium {
		c.memory.mediumCount.Add(-1)
	}
	c.writtenBytes, c.uncommittedBytes, c.hasPermit, c.isMedium = 0, uncommittedBytes, false, false
}
