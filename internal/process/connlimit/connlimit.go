// Package connlimit bounds a listener's connections, so that they cannot use up the process's file descriptors.
// At the limit, a new connection replaces the oldest that has not authenticated: refusing
// the new one instead would let idle connections lock out peers and clients.
package connlimit

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Role is what a connection has authenticated as.
type Role int

// Clients keep at most three quarters of the connections, so that a peer can always connect.
// Peers are bounded by the cluster's size.
const (
	roleNone Role = iota
	RoleClient
	RolePeer
)

type listener struct {
	*net.TCPListener
	limit int

	mutex                  sync.Mutex
	openCount, clientCount int
	// evictable holds each open *connection with roleNone, oldest first.
	evictable                                 list.List
	smallHeaders, largeHeaders, clientHeaders headerBudget
}

type connection struct {
	*net.TCPConn
	listener               *listener
	isRequestAuthenticated atomic.Bool
	// The other fields belong to listener.mutex.
	charge   headerCharge
	element  *list.Element
	role     Role
	isClosed bool
	// budgetWait is how long the current request has waited for a headerBudget.
	budgetWait time.Duration
}

// NewListener returns a listener that keeps at most limit connections open.
func NewListener(inner *net.TCPListener, limit int) net.Listener {
	return &listener{
		TCPListener: inner, limit: limit, clientHeaders: headerBudget{maxBytes: clientHeaderBudgetBytes},
		smallHeaders: headerBudget{maxBytes: smallHeaderBudgetBytes}, largeHeaders: headerBudget{maxBytes: largeHeaderBudgetBytes},
	}
}

// Accept implements net.Listener. If all others have authenticated, it returns the new connection closed.
func (l *listener) Accept() (net.Conn, error) {
	inner, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	accepted := &connection{TCPConn: inner, listener: l}
	var evicted *connection
	l.mutex.Lock()
	accepted.element = l.evictable.PushBack(accepted)
	if l.openCount++; l.openCount > l.limit {
		evicted = l.evictable.Front().Value.(*connection)
		evicted.removeFromCounts()
	}
	l.mutex.Unlock()
	if evicted != nil {
		_ = evicted.TCPConn.Close()
	}
	return accepted, nil
}

// Close implements net.Conn.
func (c *connection) Close() error {
	c.listener.mutex.Lock()
	c.removeFromCounts()
	c.listener.mutex.Unlock()
	return c.TCPConn.Close()
}

// removeFromCounts requires listener.mutex.
func (c *connection) removeFromCounts() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.releaseCharge()
	c.listener.evictable.Remove(c.element)
	if c.listener.openCount--; c.role == RoleClient {
		c.listener.clientCount--
	}
}

type contextKey struct{}

// AddConnection is an http.Server's ConnContext. It makes the connection known to MarkAuthenticated.
func AddConnection(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, contextKey{}, unwrapTLS(accepted))
}

func unwrapTLS(accepted net.Conn) net.Conn {
	if secured, usesTLS := accepted.(*tls.Conn); usesTLS {
		return secured.NetConn()
	}
	return accepted
}

// MarkAuthenticated protects the connection of a request's ctx from eviction.
func MarkAuthenticated(ctx context.Context, role Role) {
	c, isLimited := ctx.Value(contextKey{}).(*connection)
	if !isLimited {
		return
	}
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.isRequestAuthenticated.Store(true)
	c.releaseCharge()
	if c.isClosed || c.role != roleNone || role == RoleClient && l.clientCount >= l.limit*3/4 {
		return
	}
	l.evictable.Remove(c.element)
	if c.role = role; role == RoleClient {
		l.clientCount++
	}
}
