package transport

import (
	"net"
	"sync"
	"syscall"
)

// spillingConnection lies below TLS. While isNonBlocking is set, Write keeps in memory whatever
// the socket does not take at once.
type spillingConnection struct {
	net.Conn
	// raw is nil if Conn is no socket. Nothing can then be written without blocking.
	raw syscall.RawConn

	// mutex guards the fields below, and is held during a blocking write. The sender's writeMutex
	// is not enough: TLS writes an alert from the goroutine that reads.
	mutex         sync.Mutex
	isNonBlocking bool
	spilled       []byte
	// unwritten is the argument of writeOnce, which is bound once so that Write does not allocate.
	unwritten []byte
	writeOnce func(descriptor uintptr) bool
}

func newSpillingConnection(connection net.Conn) *spillingConnection {
	c := &spillingConnection{Conn: connection}
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		c.raw, _ = socket.SyscallConn() // Fails only after Close.
	}
	c.writeOnce = func(descriptor uintptr) bool {
		// An error leaves the bytes to the blocking write, which reports it.
		count, _ := syscall.Write(int(descriptor), c.unwritten)
		c.unwritten = c.unwritten[max(count, 0):]
		return true
	}
	return c
}

// beginNonBlocking sets isNonBlocking, unless a write is in progress or bytes are spilled. It never blocks.
func (c *spillingConnection) beginNonBlocking() bool {
	if !c.mutex.TryLock() {
		return false
	}
	defer c.mutex.Unlock()
	c.isNonBlocking = len(c.spilled) == 0
	return c.isNonBlocking
}

func (c *spillingConnection) endNonBlocking() (hasSpilled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isNonBlocking = false
	return len(c.spilled) > 0
}

func (c *spillingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isNonBlocking {
		if err := c.writeSpilledLocked(); err != nil {
			return 0, err
		}
		return c.Conn.Write(data)
	}
	if c.unwritten = data; c.raw != nil && len(c.spilled) == 0 {
		_ = c.raw.Write(c.writeOnce) // As in writeOnce.
	}
	c.spilled, c.unwritten = append(c.spilled, c.unwritten...), nil
	return len(data), nil
}

// writeSpilled blocks until the socket has taken what Write has kept.
func (c *spillingConnection) writeSpilled() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeSpilledLocked()
}

func (c *spillingConnection) writeSpilledLocked() (err error) {
	if len(c.spilled) > 0 {
		_, err = c.Conn.Write(c.spilled)
		c.spilled = nil
	}
	return err
}

// getSpillingConnection takes a result of dialPeer.
func getSpillingConnection(connection net.Conn) *spillingConnection {
	if secured, usesTLS := connection.(abortingConnection); usesTLS {
		connection = secured.NetConn()
	}
	return connection.(*spillingConnection)
}
