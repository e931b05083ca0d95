package connlimit

// Unfinished headers need no token, and many short ones take about 40 times their size in memory. So the bytes that
// connections have received before a request is authenticated are bounded too, and the oldest are closed beyond that.
//
// Those bytes may be a valid request's body, which HTTP/2 and TLS read before its handler runs. So a read that exceeds
// a budget first waits, without handing its bytes to the parser, until a handler has released a charge.

import (
	"container/list"
	"net"
	"net/http"
	"time"
)

const (
	// Connections with up to maxSmallHeaderBytes, a TLS handshake included, have a budget of their own, and so have
	// those that have authenticated an earlier request. Otherwise a few large headers could close any of them.
	smallHeaderBudgetBytes  = 6 << 20
	largeHeaderBudgetBytes  = 2 << 20
	clientHeaderBudgetBytes = 16 << 20
	maxSmallHeaderBytes     = 4 << 10
	// maxChargedBytes is above the server's limit for headers. Further bytes belong to a body.
	maxChargedBytes = 160 << 10
	// budgetTimeout bounds the waits of one request's reads together.
	budgetTimeout      = time.Second
	budgetPollInterval = 10 * time.Millisecond
)

// headerBudget belongs to listener.mutex.
type headerBudget struct {
	byteCount, maxBytes int
	// connections holds each *connection that is charged, oldest first.
	connections list.List
}

// headerCharge is one connection's share of a headerBudget. budget is nil if it has none.
type headerCharge struct {
	byteCount int
	budget    *headerBudget
	element   *list.Element
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	if count > 0 && !c.isRequestAuthenticated.Load() {
		evicted, mustWait := c.chargeBytes(count)
		for ; mustWait; evicted, mustWait = c.chargeBytes(count) {
			time.Sleep(budgetPollInterval)
		}
		for _, oldest := range evicted {
			_ = oldest.TCPConn.Close()
		}
	}
	return count, err
}

// chargeBytes returns the connections to close. With mustWait, it has charged nothing.
func (c *connection) chargeBytes(count int) (evicted []*connection, mustWait bool) {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.isClosed || c.isRequestAuthenticated.Load() {
		return nil, false
	}
	byteCount, budget := min(c.charge.byteCount+count, maxChargedBytes), &l.largeHeaders
	switch isSmall := byteCount <= maxSmallHeaderBytes; {
	case isSmall && c.role != roleNone:
		c.charge.byteCount = byteCount
		return nil, false
	case isSmall:
		budget = &l.smallHeaders
	case c.role != roleNone:
		budget = &l.clientHeaders
	}
	addedBytes := byteCount
	if c.charge.budget == budget {
		addedBytes -= c.charge.byteCount
	}
	if budget.byteCount+addedBytes > budget.maxBytes && c.budgetWait < budgetTimeout {
		c.budgetWait += budgetPollInterval
		return nil, true
	}
	if c.charge.budget != budget {
		c.releaseCharge()
		c.charge = headerCharge{budget: budget, element: budget.connections.PushBack(c)}
	}
	budget.byteCount, c.charge.byteCount = budget.byteCount+addedBytes, byteCount
	for budget.byteCount > budget.maxBytes {
		oldest := budget.connections.Front().Value.(*connection)
		oldest.removeFromCounts()
		evicted = append(evicted, oldest)
	}
	return evicted, false
}

// releaseCharge requires listener.mutex.
func (c *connection) releaseCharge() {
	if budget := c.charge.budget; budget != nil {
		budget.byteCount -= c.charge.byteCount
		budget.connections.Remove(c.charge.element)
	}
	c.charge = headerCharge{}
}

// RecordState is an http.Server's ConnState. It makes the headers of a connection's next request count.
func RecordState(accepted net.Conn, state http.ConnState) {
	if c, isLimited := unwrapTLS(accepted).(*connection); isLimited && state == http.StateIdle {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.releaseCharge()
		c.budgetWait = 0
		c.isRequestAuthenticated.Store(false)
	}
}
