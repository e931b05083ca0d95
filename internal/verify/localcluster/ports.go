package localcluster

import (
	"strconv"

	"github.com/nivara-health/quorate/internal/verify/portrange"
)

// PortReservation is a range of free loopback ports.
type PortReservation = portrange.PortReservation

// ReservePorts reserves the ports of a cluster of nodeCount nodes.
func ReservePorts(nodeCount int) (*PortReservation, error) { return portrange.ReservePorts(nodeCount) }

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
