package daemon

// A restored cluster has a new ID and new credentials, so the old cluster's nodes cannot
// reach it. They can still reach each other, their clients and the gateway.
// Each restored node therefore records its restore in the archive, and a node
// that finds a later restore than its own stops.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/delay"
)

const (
	restoreMarkerPrefix   = "restores/"
	successorPollInterval = 5 * time.Second
	// successorCheckTimeout bounds one check, and so the delay of a start while the archive is unreachable.
	successorCheckTimeout = 3 * time.Second
)

// ErrSuperseded means that the node's cluster has been restored on other nodes.
var ErrSuperseded = errors.New("a restored cluster has replaced this one")

type successorWatch struct {
	store     *blobstore.Store
	clusterID string
	logger    *slog.Logger
}

// check returns only ErrSuperseded. A node must run while its archive is unreachable.
func (w *successorWatch) check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, successorCheckTimeout)
	defer cancel()
	originalID, ownTime := splitClusterID(w.clusterID)
	names, err := w.store.List(ctx, restoreMarkerPrefix+originalID+"-")
	var newestTime int64
	for _, name := range names {
		_, restoreTime := splitClusterID(path.Base(name))
		newestTime = max(newestTime, restoreTime)
	}
	if newestTime > ownTime {
		return fmt.Errorf("%w: the archive records a restore at %s", ErrSuperseded, time.UnixMicro(newestTime).UTC().Format(time.RFC3339))
	}
	if err == nil && newestTime < ownTime {
		err = w.store.Write(ctx, restoreMarkerPrefix+w.clusterID, []byte(w.clusterID))
	}
	if err != nil {
		w.logger.Debug("cannot check the archive for a restore", "error", err)
	}
	return nil
}

// watchForSuccessor returns ErrSuperseded, or else goes on to watch until stop is called.
func (i *instance) watchForSuccessor(ctx context.Context) (stop func(), err error) {
	store, err := blobstore.Open(ctx, i.config.Archive.BlobStore)
	if err != nil {
		return nil, fmt.Errorf("open the archive: %w", err)
	}
	watch := &successorWatch{store: store, clusterID: i.config.Cluster.ID, logger: i.logger}
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	stop = func() {
		cancel()
		poller.Wait()
		_ = store.Close() // The store buffers nothing.
	}
	if err := watch.check(ctx); err != nil {
		stop()
		return nil, err
	}
	poller.Go(func() { watch.poll(ctx, i.reportFault) })
	return stop, nil
}

// poll reports ErrSuperseded to onFault, unless ctx ends first.
func (w *successorWatch) poll(ctx context.Context, onFault func(error)) {
	for {
		if !delay.SleepFor(ctx, successorPollInterval) {
			return
		}
		if err := w.check(ctx); err != nil {
			onFault(err)
			return
		}
	}
}
