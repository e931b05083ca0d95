package daemon

// Restored bootstrap markers on machines without the archive's mount look like a new cluster to each node. But each
// then has its own empty mount point, so a node founds its groups only once its location has the votes of most
// nodes. A node whose mount is missing at a true first start learns that from a peer instead.
//
// Machines that share one empty location differ from a new cluster only in the time. So a marker founds a
// cluster by itself only for bootstrapMarkerLifetime after the cluster's creation, and later on an operator's request.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/server"
	"github.com/nivara-health/quorate/internal/process/transport"
)

const (
	// newClusterPath answers with the cluster's ID for newClusterPeriod after the node has found a chosen
	// location without a history. Later, the asking node could have run before and lost its disk.
	newClusterPath   = transport.Path + "/new-cluster"
	newClusterPeriod = time.Minute
	// Nodes that start together agree within quietVotePeriod, before any logs an error or asks a peer.
	quietVotePeriod, quietVoteInterval = time.Second, 25 * time.Millisecond
	peerQueryTimeout                   = time.Second

	bootstrapMarkerLifetime = 24 * time.Hour
	waitingShutdownTimeout  = 100 * time.Millisecond

	expiredMarkerReason = "the bootstrap marker is over 24 hours old, and the archive has no history; if the cluster has never run, " +
		"run 'quorate cluster bootstrap'; otherwise stop the node, delete its marker, and check archive.url"
	waitingReason = "a first start waits until most nodes have reached the same archive; " +
		"start the other nodes, and check the mount at archive.url"
)

// waitForChosenLocation returns once the node has no bootstrap marker, or may use it.
func (i *instance) waitForChosenLocation(ctx context.Context) error {
	if hasMarker, err := hasBootstrapMarker(i.configPath, i.config); !hasMarker {
		return err
	}
	store, err := blobstore.Open(ctx, i.config.Archive.BlobStore)
	if err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	defer store.Close()
	archive := ledger.NewArchive(store)
	reason := waitingReason
	var isExpired atomic.Bool
	if time.Since(i.config.Cluster.CreatedAt).Abs() > bootstrapMarkerLifetime {
		reason = expiredMarkerReason
		isExpired.Store(true)
	}
	var voteErr error
	vote := func() (isDone bool, _ error) {
		var state ledger.LocationState
		switch state, voteErr = archive.VoteAtFirstStart(ctx, &i.config.Cluster, i.config.ID); state {
		case ledger.LocationUnchosen:
			return false, refuseUnusableArchive(i.config, voteErr)
		case ledger.LocationShowsEarlierStart:
			return true, discardRestoredMarker(i.configPath, i.logger)
		case ledger.LocationWithoutHistory:
			if isExpired.Load() {
				return false, nil
			}
			i.newClusterExpiry = readUptime() + newClusterPeriod
		}
		return true, nil
	}
	quietContext, cancel := context.WithTimeout(ctx, quietVotePeriod)
	defer cancel()
	if isDone, err := repeatUntilDone(quietContext, quietVoteInterval, vote); isDone || err != nil {
		return err
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}

	i.logger.Warn(reason, "archive", i.config.Archive.URL, "error", voteErr)
	closePort, err := i.serveWhileWaiting(reason, func(action *wire.OperatorAction) error {
		if err := i.newActionSpool().BeginAction(action, server.ActionPriorityRecovery); err != nil {
			return err
		}
		isExpired.Store(false)
		i.logger.Warn("an operator has requested the bootstrap; " + waitingReason)
		return nil
	})
	if err != nil {
		return err
	}
	defer closePort()
	var isConfirmedByPeer atomic.Bool
	var asking sync.WaitGroup
	askContext, stopAsking := context.WithCancel(ctx)
	defer asking.Wait()
	defer stopAsking()
	asking.Go(func() { isConfirmedByPeer.Store(i.waitForPeerOfNewCluster(askContext)) })
	_, err = repeatUntilDone(ctx, archiveRetryInterval, func() (bool, error) {
		isDone, err := vote()
		return isDone || isConfirmedByPeer.Load(), err
	})
	return cmp.Or(err, ctx.Err())
}

// repeatUntilDone calls attempt until it is done or fails, or ctx ends.
func repeatUntilDone(ctx context.Context, interval time.Duration, attempt func() (bool, error)) (isDone bool, err error) {
	for {
		if isDone, err = attempt(); isDone || err != nil || !delay.SleepFor(ctx, interval) {
			return isDone, err
		}
	}
}

// serveWhileWaiting opens the node's port, for monitoring and for a tool that starts one node at a time.
func (i *instance) serveWhileWaiting(reason string, bootstrap func(*wire.OperatorAction) error) (closePort func(), _ error) {
	credentials, err := i.openCredentials()
	if err != nil {
		return nil, err
	}
	self, _ := i.config.Cluster.GetPeer(i.config.ID)
	listener, err := i.openListener(self)
	if err != nil {
		return nil, err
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

// serveNewCluster needs no token: it reveals only the ID that a peer's handshake names too.
func (i *instance) serveNewCluster(w http.ResponseWriter, r *http.Request) {
	if readUptime() >= i.newClusterExpiry {
		http.NotFound(w, r)
		return
	}
	_, _ = io.WriteString(w, i.config.Cluster.ID) // The peer asks again.
}

// waitForPeerOfNewCluster returns false if ctx ends first.
func (i *instance) waitForPeerOfNewCluster(ctx context.Context) bool {
	isConfirmed, _ := repeatUntilDone(ctx, archiveRetryInterval, func() (bool, error) {
		for _, peer := range i.config.Cluster.Nodes {
			if peer.ID != i.config.ID && i.fetchNewClusterID(ctx, peer) == i.config.Cluster.ID {
				return true, nil
			}
		}
		return false, nil
	})
	return isConfirmed
}

// fetchNewClusterID returns "" unless peer answers newClusterPath.
func (i *instance) fetchNewClusterID(ctx context.Context, peer config.Peer) string {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	scheme, connections := "http://", &http.Transport{DisableKeepAlives: true}
	if i.certificates != nil {
		scheme, connections.TLSClientConfig = "https://", i.certificates.NewPeerConfig(peer.ID)
	}
	address := i.listAddresses([]config.Peer{peer})[peer.ID]
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+address+newClusterPath, nil)
	if err != nil {
		return ""
	}
	response, err := connections.RoundTrip(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, int64(len(i.config.Cluster.ID))+1))
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(body)
}
