package httpgateway_test

import (
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/executor"
	"github.com/nivara-health/quorate/internal/executor/httpgateway"
)

const burstCallCount = 200

func startBurst(client *httpgateway.Client, url string) <-chan executor.Reply {
	replies := make(chan executor.Reply, burstCallCount)
	for range burstCallCount {
		client.StartCall(newSend(url, "key"), func(reply executor.Reply) { replies <- reply })
	}
	return replies
}

func TestBurstOpensABoundedNumberOfConnectionsAtOnce(t *testing.T) {
	const expectedDialCount = 32
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	url := "https://" + listener.Addr().String() // No handshake is answered, so no dial ends.
	client := newClient(t, url)
	replies := startBurst(client, url)
	for range expectedDialCount {
		connection, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
	}
	require.NoError(t, listener.SetDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = listener.Accept()
	require.Error(t, err)

	client.Close()
	for range burstCallCount {
		require.True(t, (<-replies).NotSent)
	}
}

func TestPoolGrowsUntilAllCallsOfASlowGatewayAreInFlight(t *testing.T) {
	var unreceived sync.WaitGroup
	unreceived.Add(burstCallCount)
	url := startServer(t, func(http.ResponseWriter, *http.Request) {
		unreceived.Done()
		unreceived.Wait()
	})
	replies := startBurst(newClient(t, url), url)
	for range burstCallCount {
		require.Equal(t, http.StatusOK, (<-replies).Status)
	}
}
