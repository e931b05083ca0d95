package connlimit

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/fairshare"
)

func TestOldestUnauthenticatedConnectionIsEvicted(t *testing.T) {
	inner, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	limited := NewListener(inner, 8)
	defer limited.Close()
	var accepted []net.Conn
	acceptConnections := func(count int, role Role) {
		for range count {
			dialed, err := net.Dial("tcp", inner.Addr().String())
			require.NoError(t, err)
			t.Cleanup(func() { _ = dialed.Close() })
			served, err := limited.Accept()
			require.NoError(t, err)
			if accepted = append(accepted, served); role != roleNone {
				MarkAuthenticated(AddConnection(t.Context(), served), role)
			}
		}
	}
	listOpenIndexes := func() (indexes []int) {
		for index, served := range accepted {
			if _, err := served.Write([]byte{0}); err == nil {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	acceptConnections(8, RoleClient)
	acceptConnections(1, RolePeer)
	acceptConnections(10, roleNone)
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 8, 18}, listOpenIndexes())

	require.NoError(t, accepted[0].Close())
	acceptConnections(1, RoleClient)
	acceptConnections(1, roleNone)
	require.Equal(t, []int{1, 2, 3, 4, 5, 8, 19, 20}, listOpenIndexes())
}

func TestTenantProtectsOnlyItsShareOfTheConnections(t *testing.T) {
	inner, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	limited := NewListener(inner, 32)
	defer limited.Close()
	acceptConnection := func(tenant string) net.Conn {
		dialed, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		served, err := limited.Accept()
		require.NoError(t, err)
		MarkClient(AddConnection(t.Context(), served), fairshare.Caller{Class: fairshare.ClassTenant, Name: tenant})
		return served
	}
	var other net.Conn
	for index := range 64 {
		if acceptConnection("flooding"); index == 30 {
			other = acceptConnection("other")
		}
	}
	_, err = other.Write([]byte{0})
	require.NoError(t, err)
}
