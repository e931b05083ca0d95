// Package portrange reserves loopback ports for child processes.
package portrange

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// The reservable ports lie below every common ephemeral range, so that no
// outgoing connection takes the port of a node while that node is down.
const (
	firstReservablePort    = 12_000
	lastReservablePort     = 32_000
	portBlockSize          = 16
	maxReservationAttempts = 200
)

// PortReservation is a range of free loopback ports. It listens on one extra
// port in each block that it covers, which keeps other reservations, also
// those of other processes, out of the range until Release.
type PortReservation struct {
	// BasePort is the first node's port. The gateway stub's is BasePort-1.
	BasePort int
	guards   []net.Listener
}

// ReservePorts reserves the ports of a cluster of nodeCount nodes.
func ReservePorts(nodeCount int) (*PortReservation, error) {
	// The guards are a separate range of one port a block, so that the node ports are consecutive.
	const blockCount = (lastReservablePort - firstReservablePort) / (portBlockSize + 1)
	const firstGuardPort = firstReservablePort + blockCount*portBlockSize
	requiredBlockCount := nodeCount/portBlockSize + 1
	var err error
	for range maxReservationAttempts {
		firstBlock := rand.IntN(max(1, blockCount-requiredBlockCount))
		reservation := &PortReservation{BasePort: firstReservablePort + firstBlock*portBlockSize + 1}
		if reservation.guards, err = listenOnPorts(firstGuardPort+firstBlock, requiredBlockCount); err != nil {
			continue
		}
		if err = CheckPortsFree(reservation.BasePort-1, nodeCount+1); err == nil {
			return reservation, nil
		}
		reservation.Release()
	}
	return nil, fmt.Errorf("find %d consecutive free ports: %w", nodeCount+1, err)
}

// Release ends the reservation.
func (r *PortReservation) Release() { closeListeners(r.guards) }

// CheckPortsFree returns an error if one of the ports is in use.
func CheckPortsFree(firstPort, portCount int) error {
	// A child forked meanwhile would keep a port bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for port := firstPort; port < firstPort+portCount; port++ {
		descriptor, err := bindPort(port)
		if err != nil {
			return fmt.Errorf("port %d is not available: bind 127.0.0.1:%[1]d: %w", port, err)
		}
		_ = syscall.Close(descriptor)
	}
	return nil
}

// bindPort returns a socket that is bound to port and does not listen. On Linux, such a socket conflicts with a listener
// but keeps none from starting. That matters because Go's first exec clones the process once without ForkLock, and the
// clone keeps a copy of each descriptor until it has exited.
func bindPort(port int) (descriptor int, err error) {
	if descriptor, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0); err != nil {
		return 0, err
	}
	if err = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	}
	if err != nil {
		_ = syscall.Close(descriptor)
		return 0, err
	}
	return descriptor, nil
}

func listenOnPorts(firstPort, portCount int) ([]net.Listener, error) {
	var listeners []net.Listener
	for port := firstPort; port < firstPort+portCount; port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
		if err != nil {
			closeListeners(listeners)
			return nil, fmt.Errorf("port %d is not available: %w", port, err)
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

func closeListeners(listeners []net.Listener) {
	for _, listener := range listeners {
		_ = listener.Close()
	}
}
