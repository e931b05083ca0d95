package storage

// An entry's output is bounded for one partition, but a node has many, and only execution shows the output.
// An entry therefore starts freely, and waits for one of the node's few permits when it turns out to be large.
// Small entries never wait, so a slow handler delays only large ones.
//
// No holder of memory waits for a permit. An entry keeps its permit until it has been executed. If it is not
// committed then, its bytes stay charged, and its replica executes nothing until the commit or the rollback.
//
// A group may be unable to commit for any length of time. So while the charges are at their limit, no group of the node
// begins an uncommitted entry, and the entries that wait for a permit ignore the limit after releaseTimeout.

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// largeEntryBytes is the size of a group's unfinished writes above which they need a permit.
	largeEntryBytes = 1 << 20
	maxPermitCount  = 4
	// maxUncommittedBytes is the size of a node's executed, uncommitted large entries at which no permit is granted.
	maxUncommittedBytes = 128 << 20
	// releaseTimeout is how long maxUncommittedBytes withholds permits after each change of the charges.
	releaseTimeout = time.Second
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
	isFull          atomic.Bool
	releaseDeadline time.Time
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

func (m *EntryMemory) acquirePermit(mayWait bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ticket := m.nextTicket
	isGranted := func() bool {
		return ticket == m.servedTicket && m.permitCount < maxPermitCount &&
			(!m.isFull.Load() || !time.Now().Before(m.releaseDeadline))
	}
	if !mayWait && !isGranted() {
		return false
	}
	for m.nextTicket++; !isGranted(); m.changed.Wait() {
		if m.isClosed {
			return false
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
	memory    *EntryMemory
	hasPermit bool
	// writtenBytes counts the writes of the current entry and of the uncommitted ones.
	writtenBytes, uncommittedBytes int
}

// GetMemoryCharge returns the State's only MemoryCharge.
func (s *State) GetMemoryCharge() *MemoryCharge { return &s.charge }

// TryAcquirePermit gives the current entry a permit if that needs no wait, and reports whether it has one.
func (c *MemoryCharge) TryAcquirePermit() bool { return c.acquirePermit(false) }

// AcquirePermit waits until the current entry has a permit. It fails only after EntryMemory.Close.
func (c *MemoryCharge) AcquirePermit() error {
	if !c.acquirePermit(true) {
		return errMemoryClosed
	}
	return nil
}

func (c *MemoryCharge) acquirePermit(mayWait bool) bool {
	if c.memory == nil {
		return true
	}
	c.hasPermit = c.hasPermit || c.memory.acquirePermit(mayWait)
	return c.hasPermit
}

func (c *MemoryCharge) chargeWrite(byteCount int) {
	if c.writtenBytes += byteCount; c.writtenBytes > largeEntryBytes {
		_ = c.AcquirePermit() // A stopping node finishes the entry without one.
	}
}

// releasePermit also replaces the charge for the uncommitted entries.
func (c *MemoryCharge) releasePermit(uncommittedBytes int) {
	if c.hasPermit {
		c.memory.addCharge(-1, uncommittedBytes-c.uncommittedBytes)
		c.hasPermit, c.uncommittedBytes = false, uncommittedBytes
	}
}

// releaseAll requires that the group has no unfinished entry.
func (c *MemoryCharge) releaseAll() {
	if c.releasePermit(0); c.uncommittedBytes > 0 {
		c.memory.addCharge(0, -c.uncommittedBytes)
	}
	c.writtenBytes, c.uncommittedBytes = 0, 0
}
