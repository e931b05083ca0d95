package httpgateway_test

import (
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
)

const burstCallCount = 200

func startBurst(client *httpgateway.Client, url string) <-chan executor.Reply {
	replies := make(chan executor.Reply, burstCallCount)
	for index := range burstCallCount {
		client.StartCall(newSend(url, strconv.Itoa(index)), func(reply executor.Reply) { replies <- reply })
	}
	return replies
}

// listenWithoutHandshake returns a listener that answers no TLS handshake, so a dial lasts until it is closed.
func listenWithoutHandshake(t *testing.T) (listener *net.TCPListener, url string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, "https://" + listener.Addr().String()
}

func TestBurstOpensABoundedNumberOfConnectionsAtOnce(t *testing.T) {
	listener, url := listenWithoutHandshake(t)
	requireBoundedDials(t, newClient(t, url), listener, url)
}

func TestDialsAfterFailedConnectionsAreBounded(t *testing.T) {
	listener, url := listenWithoutHandshake(t)
	client := newClient(t, url)
	replies := startBurst(client, url)
	for range burstCallCount {
		connection, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		require.True(t, (<-replies).NotSent)
	}
	requireBoundedDials(t, client, listener, url)
}

func requireBoundedDials(t *testing.T, client *httpgateway.Client, listener *net.TCPListener, url string) {
	const expectedDialCount = 32
	replies := startBurst(client, url)
	for range expectedDialCount {
		connection, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
	}
	require.NoError(t, listener.SetDeadline(time.Now().Add(200*time.Millisecond)))
	_, err := listener.Accept()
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

func TestSlowGatewayGetsAtMostMaxConnectionCount(t *testing.T) {
	const maxConnectionCount = 8
	var remoteAddresses sync.Map
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Idempotency-Key", request.Header.Get("Idempotency-Key"))
		remoteAddresses.Store(request.RemoteAddr, nil)
		time.Sleep(5 * time.Millisecond)
	})
	client := httpgateway.New()
	t.Cleanup(client.Close)
	client.MaxConnectionCount = maxConnectionCount
	require.NoError(t, client.AddGateways([]config.Gateway{{URL: url}}, slog.New(slog.DiscardHandler)))
	replies := startBurst(client, url)
	for range burstCallCount {
		require.Equal(t, http.StatusOK, (<-replies).Status)
	}
	connectionCount := 0
	for range remoteAddresses.Range {
		connectionCount++
	}
	require.LessOrEqual(t, connectionCount, maxConnectionCount)
}
