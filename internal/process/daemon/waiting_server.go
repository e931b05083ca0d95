package daemon

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server"
)

const waitingShutdownTimeout = 100 * time.Millisecond

// serveWhileWaiting opens the node's port, for monitoring and for a tool that starts one node at a time.
func (i *instance) serveWhileWaiting(reason string, onRequest func()) (closePort func(), _ error) {
	credentials, err := i.openCredentials()
	if err != nil {
		return nil, err
	}
	self, _ := i.config.Cluster.GetPeer(i.config.ID)
	listener, err := i.openListener(self)
	if err != nil {
		return nil, err
	}
	bootstrap := func(action *wire.OperatorAction) error {
		err := i.newActionSpool().BeginAction(action, server.ActionPriorityRecovery)
		if err == nil {
			onRequest()
		}
		return err
	}
	httpServer := &http.Server{
		Handler: server.NewWaitingHandler(server.WaitingConfig{
			NodeID: i.config.ID, Reason: reason, Credentials: credentials.registry, Metrics: newWaitingMetricsHandler(), Bootstrap: bootstrap,
		}),
		ErrorLog: slog.NewLogLogger(i.logger.Handler(), slog.LevelWarn),
	}
	server.ConfigureHTTPServer(httpServer)
	var serving sync.WaitGroup
	serving.Go(func() { _ = httpServer.Serve(listener) }) // It ends with Close.
	return func() {
		// The answer to a bootstrap request may be in flight.
		ctx, cancel := context.WithTimeout(context.Background(), waitingShutdownTimeout)
		defer cancel()
		_, _ = httpServer.Shutdown(ctx), httpServer.Close()
		serving.Wait()
	}, nil
}
