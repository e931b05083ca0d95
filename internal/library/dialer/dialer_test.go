package dialer

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func setHostAddresses(t *testing.T, hosts ...string) {
	original := lookUpHost
	t.Cleanup(func() { lookUpHost = original })
	lookUpHost = func(context.Context, string) ([]string, error) { return hosts, nil }
}

// dropConnectionAttempts fills the accept queue of a listener on 127.0.0.9, so that the kernel drops further attempts.
func dropConnectionAttempts(t *testing.T, port int) {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(descriptor) })
	require.NoError(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 9}}))
	require.NoError(t, syscall.Listen(descriptor, 0))
	for {
		connection, err := net.DialTimeout("tcp", "127.0.0.9:"+strconv.Itoa(port), 200*time.Millisecond)
		if err != nil {
			return
		}
		t.Cleanup(func() { _ = connection.Close() })
	}
}

func TestDialReachesTheLastAddressWhileEarlierOnesDropOrRefuse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	dropConnectionAttempts(t, port)
	setHostAddresses(t, "127.0.0.9", "127.0.0.8", "127.0.0.1")

	// The kernel repeats a dropped attempt for two minutes.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	connection, err := DialContext(ctx, "tcp", "node.test:"+strconv.Itoa(port))
	require.NoError(t, err)
	require.Equal(t, listener.Addr().String(), connection.RemoteAddr().String())
	require.NoError(t, connection.Close())

	setHostAddresses(t, "127.0.0.8", "127.0.0.7")
	_, err = DialContext(ctx, "tcp", "node.test:"+strconv.Itoa(port))
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}

func TestOneTimeoutClosesAllSilentConnections(t *testing.T) {
	const connectionCount = 4
	type generationKey struct{}
	var generation atomic.Int64
	var firstRequests sync.WaitGroup
	firstRequests.Add(connectionCount)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if current := generation.Load(); current == 0 {
			firstRequests.Done()
			firstRequests.Wait()
		} else if request.Context().Value(generationKey{}) != current {
			<-request.Context().Done()
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, generationKey{}, generation.Load())
	}
	server.Start()
	defer server.Close()
	pool := Pool{&http.Transport{MaxIdleConnsPerHost: connectionCount}}
	sendRequest := func(timeout time.Duration) error {
		response, err := (&http.Client{Transport: pool, Timeout: timeout}).Get(server.URL)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	var senders sync.WaitGroup
	for range connectionCount {
		senders.Go(func() { assert.NoError(t, sendRequest(time.Minute)) })
	}
	senders.Wait()

	generation.Add(1)
	require.Error(t, sendRequest(2*minSilence))
	require.NoError(t, sendRequest(10*time.Second))
}

func TestSecondAttemptUsesTheOtherAddressFamily(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	dropConnectionAttempts(t, port)
	// In their order, these IPv6 forms of the silent address would take longer than the timeout.
	const timeout = 10 * time.Second
	setHostAddresses(t, append(slices.Repeat([]string{"::ffff:127.0.0.9"}, int(2*timeout/attemptDelay)), "127.0.0.1")...)

	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	connection, err := DialContext(ctx, "tcp", "node.test:"+strconv.Itoa(port))
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}
