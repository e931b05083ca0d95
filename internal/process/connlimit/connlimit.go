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

	"github.com/nivara-health/quorate/internal/process/fairshare"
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

// tenantPercent of the clients' connections may be those of tenants.
const tenantPercent = 75

type listener struct {
	*net.TCPListener
	limit int
	// clientSlots counts the connections with RoleClient.
	clientSlots *fairshare.Budget

	mutex     sync.Mutex
	openCount int
	// evictable holds each open *connection with roleNone, oldest first.
	evictable                                 list.List
	smallHeaders, largeHeaders, clientHeaders headerBudget
}

type connection struct {
	*net.TCPConn
	listener               *listener
	isRequestAuthenticated atomic.Bool
	// The other fields belong to listener.mutex.
	charge  headerCharge
	element *list.Element
	role    Role
	// clientSlot is nil without RoleClient.
	clientSlot *fairshare.Account
	isClosed   bool
	// budgetWait is how long the current request has waited for a headerBudget.
	budgetWait time.Duration
}

// NewListener returns a listener that keeps at most limit connections open.
func NewListener(inner *net.TCPListener, limit int) net.Listener {
	return &listener{
		TCPListener: inner, limit: limit, clientSlots: fairshare.NewBudget(tenantPercent),
		clientHeaders: headerBudget{maxBytes: clientHeaderBudgetBytes},
		smallHeaders:  headerBudget{maxBytes: smallHeaderBudgetBytes}, largeHeaders: headerBudget{maxBytes: largeHeaderBudgetBytes},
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
	if c.listener.openCount--; c.clientSlot != nil {
		c.clientSlot.Close(1)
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
	markConnection(ctx, role, fairshare.Caller{Class: fairshare.ClassOperator})
}

// MarkClient is MarkAuthenticated with RoleClient, for as many connections as the share of caller has.
func MarkClient(ctx context.Context, caller fairshare.Caller) {
	markConnection(ctx, RoleClient, caller)
}

func markConnection(ctx context.Context, role Role, caller fairshare.Caller) {
	c, isLimited := ctx.Value(contextKey{}).(*connection)
	if !isLimited {
		return
	}
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.isRequestAuthenticated.Store(true)
	c.releaseCharge()
	if c.isClosed || c.role != roleNone {
		return
	}
	if role == RoleClient {
		if c.clientSlot = l.clientSlots.ReserveSlot(caller, int64(l.limit*3/4)); c.clientSlot == nil {
			return
		}
	}
	l.evictable.Remove(c.element)
	c.role = role
}
