// Package stubtest runs the gateway stub inside a test's process.
package stubtest

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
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
	return StartWithOptions(t, gatewaystub.Options{Address: "127.0.0.1:0", DataDirectory: dataDirectory})
}

// StartWithOptions runs a stub. It sets the Logger and OnListen of options.
func StartWithOptions(t testing.TB, options gatewaystub.Options) *Stub {
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	urls, exitErrors := make(chan string, 1), make(chan error, 1)
	options.Logger, options.OnListen = slog.New(slog.DiscardHandler), func(url string) { urls <- url }
	go func() { exitErrors <- gatewaystub.Run(ctx, options) }()
	stub := &Stub{CallLogPath: filepath.Join(options.DataDirectory, gatewaystub.CallLogName)}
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
