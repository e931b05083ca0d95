package daemon

// A restored cluster has a new ID and new credentials, so the old cluster's nodes cannot
// reach it. They can still reach each other, their clients and the gateway.
// Each restored node therefore records its restore in the archive, and starts its replicas
// only once the old nodes have had the time to find the record. A node that finds a later
// restore than its own stops, and never starts again. One that has not tried for that long, as after
// a pause, answers nothing until it has. Payments need more: a check that has succeeded.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/predecessor"
)

const (
	successorPollInterval = 5 * time.Second
	// successorCheckTimeout bounds the delay of a start or of a request while the archive is unreachable.
	// With the interval, it must stay well below config.PredecessorStopTime.
	successorCheckTimeout = 3 * time.Second

	// supersededSuffix extends the config's path. The file holds the ID of a cluster that must not run again.
	supersededSuffix = ".superseded"
	// restoredFileName holds a restoredFile, in a data directory, until its node has waited for the old cluster to stop.
	restoredFileName = "RESTORED"
)

// ErrSuperseded means that the node's cluster has been restored on other nodes.
var ErrSuperseded = ledger.ErrSuperseded

type successorWatch struct {
	archive    *ledger.Archive
	node       *config.Node
	configPath string
	logger     *slog.Logger
	getUptime  func() time.Duration
	// lastCheckStart is that of the newest check that has ended, or has exceeded successorCheckTimeout.
	lastCheckStart, leaseExpiry, nextLogTime latestUptime
	// isUnserved is true until recordServing has succeeded.
	isUnserved atomic.Bool
}

// latestUptime never decreases, since checks end in any order. It is safe for concurrent use.
type latestUptime struct{ nanos atomic.Int64 }

func (l *latestUptime) getUptime() time.Duration { return time.Duration(l.nanos.Load()) }

func (l *latestUptime) advanceTo(uptime time.Duration) {
	for current := l.getUptime(); current < uptime; current = l.getUptime() {
		l.nanos.CompareAndSwap(int64(current), int64(uptime))
	}
}

func (w *successorWatch) getSupersededPath() string { return w.configPath + supersededSuffix }

func (w *successorWatch) isAwaitingCheck() bool {
	return w.isUnserved.Load() || w.getUptime()-w.lastCheckStart.getUptime() >= config.PredecessorStopTime
}

func (w *successorWatch) isRenewalOverdue() bool {
	return w.leaseExpiry.getUptime()-w.getUptime() < config.ArchiveLeaseDuration/2
}

func getRestoredFilePath(node *config.Node) string {
	return filepath.Join(node.DataDirectory, restoredFileName)
}

// checkStoredVerdict ignores the file of another cluster: a restored node may take over the path of an old config.
func (w *successorWatch) checkStoredVerdict() error {
	content, err := os.ReadFile(w.getSupersededPath())
	if strings.TrimSpace(string(content)) == w.node.Cluster.ID {
		return fmt.Errorf("%w, as %s records", ErrSuperseded, w.getSupersededPath())
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// storeVerdict returns verdict, which is ErrSuperseded.
func (w *successorWatch) storeVerdict(verdict error) error {
	if err := config.WriteFileAtomically(w.getSupersededPath(), []byte(w.node.Cluster.ID+"\n")); err != nil {
		w.logger.Error("cannot record that the cluster is superseded; do not start this node again", "error", err)
	}
	return verdict
}

// check renews the lease, and returns only ErrSuperseded. A node must run while its archive is unreachable.
func (w *successorWatch) check(ctx context.Context) error {
	start := w.getUptime()
	endCheck := func() { w.lastCheckStart.advanceTo(start) }
	defer time.AfterFunc(successorCheckTimeout, endCheck).Stop()
	switch err := w.archive.ConfirmCurrent(ctx, &w.node.Cluster); {
	case errors.Is(err, ErrSuperseded):
		return w.storeVerdict(err)
	case err == nil:
		w.leaseExpiry.advanceTo(start + config.ArchiveLeaseDuration)
	case !errors.Is(err, context.Canceled) && w.getUptime() >= w.nextLogTime.getUptime():
		w.nextLogTime.advanceTo(w.getUptime() + config.ArchiveLeaseDuration)
		w.logger.Warn("cannot renew the archive lease; the cluster stops sending effects unless another node can",
			"lease_duration", config.ArchiveLeaseDuration, "error", err)
	}
	endCheck()
	return nil
}

// fencePredecessors returns at once unless this is the first start of a restored data directory.
func (w *successorWatch) fencePredecessors(ctx context.Context) error {
	path := getRestoredFilePath(w.node)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var restored restoredFile
	if err := cmp.Or(err, json.Unmarshal(content, &restored)); err != nil {
		return fmt.Errorf("read %s, which another node's copy can replace: %w", path, err)
	}
	err = w.retryRecord(ctx, func() error {
		if err := w.archive.ClaimRestoreID(ctx, &w.node.Cluster, restored.Nonce); err != nil {
			return err
		}
		return w.archive.RecordRestore(ctx, &w.node.Cluster, restored.Restore)
	})
	if err != nil {
		return err
	}
	w.logger.Info("recorded the restore; waiting for the old cluster to stop", "duration", config.PredecessorStopTime)
	err = w.waitForPredecessors(ctx, func() map[string]string {
		return predecessor.FindRunning(ctx, restored.PredecessorURLs, w.node.Cluster.ID)
	})
	if err == nil {
		err = w.retryRecord(ctx, func() error { return w.archive.VerifyRestore(ctx, &w.node.Cluster, restored.Observation) })
	}
	if err != nil {
		return err
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return config.SyncDirectory(w.node.DataDirectory)
}

// retryRecord repeats record until it succeeds, or finds that the cluster must not start.
func (w *successorWatch) retryRecord(ctx context.Context, record func() error) error {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := record()
		if err == nil || errors.Is(err, ledger.ErrStaleRestore) || errors.Is(err, blobstore.ErrStaleListing) {
			return err
		} else if errors.Is(err, ErrSuperseded) {
			return w.storeVerdict(err)
		}
		if isFirstAttempt && ctx.Err() == nil {
			w.logger.Error("cannot record the restore in the archive; the node waits until it can",
				"archive", w.node.Archive.URL, "error", err)
		}
		if !delay.SleepFor(ctx, archiveRetryInterval) {
			return ctx.Err()
		}
	}
}

// permitStart returns nil once the node may start its replicas.
func (w *successorWatch) permitStart(ctx context.Context) error {
	if err := w.checkStoredVerdict(); err != nil {
		return err
	}
	if err := w.fencePredecessors(ctx); err != nil {
		return err
	}
	w.isUnserved.Store(needsServingRecord(w.configPath, &w.node.Cluster))
	ctx, cancel := context.WithTimeout(ctx, successorCheckTimeout)
	defer cancel()
	return w.check(ctx)
}

// watchForSuccessor returns ErrSuperseded, or else goes on to watch until stop is called.
func (i *instance) watchForSuccessor(ctx context.Context) (stop func(), err error) {
	store, err := blobstore.Open(ctx, i.config.Archive.BlobStore)
	if err != nil {
		return nil, fmt.Errorf("open the archive: %w", err)
	}
	watch := &successorWatch{
		archive: ledger.NewArchive(store), node: i.config, configPath: i.configPath, logger: i.logger, getUptime: readUptime,
	}
	i.successors = watch
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	stop = func() {
		cancel()
		poller.Wait()
		_ = store.Close() // The store buffers nothing.
	}
	if err := watch.permitStart(ctx); err != nil {
		stop()
		return nil, err
	}
	poller.Go(func() { watch.poll(ctx, i.reportFault) })
	return stop, nil
}

// poll reports ErrSuperseded to onFault until ctx ends. Its checks have only the store's timeout, so that
// a slow archive still stops the node. They overlap, so that one without an answer does not delay the next.
func (w *successorWatch) poll(ctx context.Context, onFault func(error)) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for lastStart := w.lastCheckStart.getUptime(); delay.SleepFor(ctx, archiveRetryInterval); {
		if w.getUptime()-lastStart < successorPollInterval && !w.isRenewalOverdue() {
			continue
		}
		lastStart = w.getUptime()
		checks.Go(func() {
			if err := w.check(ctx); err != nil {
				onFault(err)
			}
		})
	}
}
