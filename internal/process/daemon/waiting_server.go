package daemon

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/server"
)

const (
	waitingShutdownTimeout = 100 * time.Millisecond
	// slowStepDelay keeps the port closed during an ordinary start, so that clients know that their requests were not sent.
	slowStepDelay = time.Second

	archiveReason   = "a start with a bootstrap marker waits until it can read the archive; the log has the error"
	successorReason = "the start checks the archive; after a restore, it waits until that is recorded there and the old cluster has stopped"
	storeReason     = "the start verifies the data directory"
	diskSpaceReason = "the node waits for free space in the data directory"
)

// runSlowStep runs step, which has no time limit and precedes the node's own listener. From slowStepDelay
// until step returns, the port reports reason, so that a liveness probe does not kill the process.
func (i *instance) runSlowStep(reason string, step func() error) error {
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	serving.Go(func() {
		// The port may still belong to a node of the old cluster. Any lasting error recurs at the node's own listener.
		for delay.SleepFor(ctx, slowStepDelay) {
			if closePort, err := i.serveWhileWaiting(reason, nil); err == nil {
				<-ctx.Done()
				closePort()
			}
		}
	})
	return step()
}

// serveWhileWaiting opens the node's port, for monitoring and for a tool that starts one node at a time.
// With a nil onRequest, it refuses a bootstrap request as unavailable.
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
	if onRequest == nil {
		bootstrap = nil
	}
	httpServer := &http.Server{
		Handler: server.NewWaitingHandler(server.WaitingConfig{
			NodeID: i.config.ID, NodeURL: self.URL, Reason: reason, Credentials: credentials.registry,
			Metrics: newWaitingMetricsHandler(), Bootstrap: bootstrap,
		}),
		ErrorLog: newHTTPErrorLog(i.logger),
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
