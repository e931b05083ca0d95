// Package successor keeps a cluster and one that was restored from it from serving at the same time.
package successor

// A restored cluster has a new ID and new credentials, so the old cluster's nodes cannot
// reach it. They can still reach each other, their clients and the gateway.
// Each restored node therefore records its restore in the archive, and starts its replicas
// only once the old nodes have had the time to find the record. A node that finds a later
// restore than its own stops, and never starts again. One that has not tried for that long, as after
// a pause, answers nothing until it has. Payments need more: a check that has succeeded.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	successorPollInterval = 5 * time.Second
	// successorCheckTimeout bounds the delay of a start or of a request while the archive is unreachable.
	// With the interval, it must stay well below config.PredecessorStopTime.
	successorCheckTimeout = 3 * time.Second

	// supersededSuffix extends the config's path. The file holds the ID of a cluster that must not run again.
	supersededSuffix = ".superseded"
	// restoredFileName holds a RestoredFile, in a data directory, until its node has waited for the old cluster to stop.
	restoredFileName = "RESTORED"
)

// ErrSuperseded means that the node's cluster has been restored on other nodes.
var ErrSuperseded = ledger.ErrSuperseded

// Watch holds the archive lease of a node, and finds a later restore of its cluster. It is safe for concurrent use.
type Watch struct {
	archive    *ledger.Archive
	node       *config.Node
	configPath string
	logger     *slog.Logger
	getUptime  func() time.Duration
	// lastCheckStart is that of the newest check that has ended, or has exceeded successorCheckTimeout.
	lastCheckStart, leaseExpiry, nextLogTime latestUptime
	// isUnserved is true until RecordServing has succeeded.
	isUnserved atomic.Bool
	// checkNanos is the duration of the last successful check.
	checkNanos atomic.Int64
}

// latestUptime never decreases, since checks end in any order. It is safe for concurrent use.
type latestUptime struct{ nanos atomic.Int64 }

func (l *latestUptime) getUptime() time.Duration { return time.Duration(l.nanos.Load()) }

func (l *latestUptime) advanceTo(uptime time.Duration) {
	for current := l.getUptime(); current < uptime; current = l.getUptime() {
		l.nanos.CompareAndSwap(int64(current), int64(uptime))
	}
}

func (w *Watch) getSupersededPath() string { return w.configPath + supersededSuffix }

// GetLeaseExpiry returns the uptime at which the archive lease ends.
func (w *Watch) GetLeaseExpiry() time.Duration { return w.leaseExpiry.getUptime() }

// GetCheckDuration returns how long the last renewal of the lease took, or 0.
func (w *Watch) GetCheckDuration() time.Duration { return time.Duration(w.checkNanos.Load()) }

// IsAwaitingCheck reports whether the node must answer nothing.
func (w *Watch) IsAwaitingCheck() bool {
	return w.isUnserved.Load() || w.getUptime()-w.lastCheckStart.getUptime() >= config.PredecessorStopTime
}

func (w *Watch) isRenewalOverdue() bool {
	return w.leaseExpiry.getUptime()-w.getUptime() < config.ArchiveLeaseDuration/2
}

// checkStoredVerdict ignores the file of another cluster: a restored node may take over the path of an old config.
func (w *Watch) checkStoredVerdict() error {
	content, err := os.ReadFile(w.getSupersededPath())
	if strings.TrimSpace(string(content)) == w.node.Cluster.ID {
		return fmt.Errorf("%w, as %s records", ErrSuperseded, w.getSupersededPath())
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// storeVerdict returns verdict, which is ErrSuperseded.
func (w *Watch) storeVerdict(verdict error) error {
	if err := config.WriteFileAtomically(w.getSupersededPath(), []byte(w.node.Cluster.ID+"\n")); err != nil {
		w.logger.Error("cannot record that the cluster is superseded; do not start this node again", "error", err)
	}
	return verdict
}

// confirmCurrent writes a missing marker only once the cluster has served: its archive has then moved without the markers,
// or an older release has restored it. Until then the marker needs the cut, which only a restored data directory has.
func (w *Watch) confirmCurrent(ctx context.Context) error {
	hasServed := w.HasServingRecord()
	err := w.archive.ConfirmCurrent(ctx, &w.node.Cluster)
	if hasServed && errors.Is(err, ledger.ErrNoMarker) {
		return w.archive.RecordRestore(ctx, &w.node.Cluster, ledger.Restore{})
	}
	return err
}

// check renews the lease, and returns only ErrSuperseded. A node must run while its archive is unreachable.
func (w *Watch) check(ctx context.Context) error {
	start := w.getUptime()
	endCheck := func() { w.lastCheckStart.advanceTo(start) }
	defer time.AfterFunc(successorCheckTimeout, endCheck).Stop()
	switch err := w.confirmCurrent(ctx); {
	case errors.Is(err, ErrSuperseded):
		return w.storeVerdict(err)
	case err == nil:
		w.checkNanos.Store(int64(w.getUptime() - start))
		w.leaseExpiry.advanceTo(start + config.ArchiveLeaseDuration)
	case !errors.Is(err, context.Canceled) && w.getUptime() >= w.nextLogTime.getUptime():
		w.nextLogTime.advanceTo(w.getUptime() + config.ArchiveLeaseDuration)
		w.logger.Warn("cannot renew the archive lease; the cluster stops sending effects unless another node can",
			"lease_duration", config.ArchiveLeaseDuration, "error", err)
	}
	endCheck()
	return nil
}

// retryRecord repeats record until it succeeds, or finds that the cluster must not start.
func (w *Watch) retryRecord(ctx context.Context, record func() error) error {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := record()
		if err == nil || errors.Is(err, ledger.ErrStaleRestore) || errors.Is(err, quorumstore.ErrStaleListing) {
			return err
		} else if errors.Is(err, ErrSuperseded) {
			return w.storeVerdict(err)
		}
		if isFirstAttempt && ctx.Err() == nil {
			w.logger.Error("cannot record the restore in the archive; the node waits until it can",
				"archive", w.node.Archive.URL, "error", err)
		}
		if !delay.SleepFor(ctx, ledger.RetryInterval) {
			return ctx.Err()
		}
	}
}

// permitStart returns nil once the node may start its replicas.
func (w *Watch) permitStart(ctx context.Context) error {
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

// WatchConfig is the argument of StartWatch.
type WatchConfig struct {
	Archive    *ledger.Archive
	Node       *config.Node
	ConfigPath string
	Logger     *slog.Logger
	// GetUptime includes the time for which the machine was suspended.
	GetUptime func() time.Duration
	// OnFault receives ErrSuperseded.
	OnFault func(error)
}

// StartWatch returns ErrSuperseded, or else goes on to watch until stop is called.
func StartWatch(ctx context.Context, options WatchConfig) (_ *Watch, stop func(), err error) {
	watch := &Watch{
		archive: options.Archive, node: options.Node, configPath: options.ConfigPath,
		logger: options.Logger, getUptime: options.GetUptime,
	}
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	stop = func() {
		cancel()
		poller.Wait()
	}
	if err := watch.permitStart(ctx); err != nil {
		stop()
		return nil, nil, err
	}
	poller.Go(func() { watch.poll(ctx, options.OnFault) })
	return watch, stop, nil
}

// poll reports ErrSuperseded to onFault until ctx ends. Its checks have only the store's timeout, so that
// a slow archive still stops the node. They overlap, so that one without an answer does not delay the next.
func (w *Watch) poll(ctx context.Context, onFault func(error)) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for lastStart := w.lastCheckStart.getUptime(); delay.SleepFor(ctx, ledger.RetryInterval); {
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
