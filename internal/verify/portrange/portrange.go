// Package portrange reserves loopback ports for child processes.
package portrange

import (
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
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
	// A child forked meanwhile would keep the ports bound until its exec. On other systems net.Listen takes this lock.
	if runtime.GOOS == "linux" {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	listeners, err := listenOnPorts(firstPort, portCount)
	closeListeners(listeners)
	return err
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
