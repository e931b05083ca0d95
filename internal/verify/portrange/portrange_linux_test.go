package portrange

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInheritedProbeSocketBlocksNoListener(t *testing.T) {
	reservation, err := ReservePorts(1)
	require.NoError(t, err)
	defer reservation.Release()
	descriptor, err := bindPort(reservation.BasePort)
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Close(descriptor)) }()

	require.NoError(t, CheckPortsFree(reservation.BasePort, 1))
	listeners, err := listenOnPorts(reservation.BasePort, 1)
	require.NoError(t, err)
	defer closeListeners(listeners)
	require.ErrorIs(t, CheckPortsFree(reservation.BasePort-1, 2), syscall.EADDRINUSE)
}
