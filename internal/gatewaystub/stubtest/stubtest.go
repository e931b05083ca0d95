// Package stubtest runs the gateway stub inside a test's process.
package stubtest

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/gatewaystub"
)

// Stub is a running gateway stub.
type Stub struct {
	URL         string
	CallLogPath string
	// Stop waits for the stub to exit. It also runs when the test ends.
	Stop func()
}

// Start runs a stub on a free loopback port.
func Start(t testing.TB, dataDirectory string) *Stub {
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	urls, exitErrors := make(chan string, 1), make(chan error, 1)
	go func() {
		exitErrors <- gatewaystub.Run(ctx, gatewaystub.Options{
			Address: "127.0.0.1:0", DataDirectory: dataDirectory, Logger: slog.New(slog.DiscardHandler),
			OnListen: func(url string) { urls <- url },
		})
	}()
	stub := &Stub{CallLogPath: filepath.Join(dataDirectory, gatewaystub.CallLogName)}
	select {
	case stub.URL = <-urls:
	case err := <-exitErrors:
		t.Fatalf("start the gateway stub: %v", err)
	}
	stub.Stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-exitErrors)
	})
	t.Cleanup(stub.Stop)
	return stub
}
