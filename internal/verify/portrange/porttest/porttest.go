// Package porttest reserves loopback ports for the duration of a test.
package porttest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/portrange"
)

// ReservePorts avoids ephemeral ports, which any process can take while the test does not listen on them.
func ReservePorts(t testing.TB, portCount int) (ports []int) {
	reservation, err := portrange.ReservePorts(portCount)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	for index := range portCount {
		ports = append(ports, reservation.BasePort+index)
	}
	return ports
}

// ReserveAddresses is ReservePorts with each result in the form host:port.
func ReserveAddresses(t testing.TB, addressCount int) (addresses []string) {
	for _, port := range ReservePorts(t, addressCount) {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", port))
	}
	return addresses
}
