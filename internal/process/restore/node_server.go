package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/worker"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/restore/link"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

const (
	readHeaderTimeout = 30 * time.Second
	shutdownTimeout   = 30 * time.Second
)

// NodeOptions is the argument of ServeNode.
type NodeOptions struct {
	// DataDirectory is new or empty, or holds a restore whose node has never started.
	DataDirectory string
	Listener      net.Listener
	Backups       *blobstore.Store
	// Archive is only read. Its paths must be absolute.
	Archive config.Archive
}

// nodeServer implements backup.Worker over a data directory.
type nodeServer struct {
	NodeOptions
	directory nodeDirectory
	loader    *sandbox.Loader

	// mutex is held exclusively to change the fields below. Those before isFinished are nil between two attempts.
	mutex        sync.RWMutex
	store        *offlineStore
	archiveStore *quorumstore.Store
	worker       *worker.Worker
	isFinished   bool
}

// ServeNode restores a new node's replicas as CreateFromBackup directs, until that has ended or ctx ends.
// It reports whether the node can start. After a rehearsal it cannot, and its data is deleted.
func ServeNode(ctx context.Context, options NodeOptions) (isRestored bool, err error) {
	disk, err := osdisk.Open(options.DataDirectory, osdisk.Options{Logger: slog.Default()})
	if err != nil {
		return false, err
	}
	defer disk.Close()
	s := &nodeServer{NodeOptions: options, directory: nodeDirectory{options.DataDirectory, disk}}
	if err := s.directory.claimDirectory(); err != nil {
		return false, err
	}
	cacheDirectory := filepath.Join(options.DataDirectory, "cache")
	s.loader = sandbox.NewLoader(sandbox.Options{CacheDirectory: cacheDirectory, Logger: slog.Default()})
	defer s.loader.Close()

	hasEnded, err := s.serveSteps(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err = errors.Join(err, s.endAttempt()); err == nil && hasEnded && !s.isFinished {
		err = errors.Join(s.directory.deleteStore(), os.RemoveAll(cacheDirectory))
	}
	return s.isFinished, err
}

// serveSteps reports whether the restore has ended.
func (s *nodeServer) serveSteps(ctx context.Context) (bool, error) {
	serveContext, stopServing := context.WithCancelCause(ctx)
	defer stopServing(nil)
	var hasEnded atomic.Bool
	server := &http.Server{
		ReadHeaderTimeout: readHeaderTimeout, BaseContext: func(net.Listener) context.Context { return ctx },
		Handler: &link.Handler{Backups: s.Backups, Worker: s, OnStop: func() {
			hasEnded.Store(true)
			stopServing(nil)
		}},
	}
	defer server.Close()
	go func() { stopServing(server.Serve(s.Listener)) }()
	if <-serveContext.Done(); !hasEnded.Load() {
		return false, context.Cause(serveContext)
	}
	shutdownContext, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownContext) // It only lets the last response leave.
	return true, nil
}

// RunStep implements backup.Worker.
func (s *nodeServer) RunStep(ctx context.Context, request *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error) {
	if request.GetBegin() != nil || request.GetFinish() != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
	} else {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
	}
	if step := request.GetBegin(); step != nil {
		if err := s.beginAttempt(ctx, step); err != nil {
			return nil, err
		}
	}
	if s.worker == nil {
		return nil, errors.New("no restore has begun on this node")
	}
	response, err := s.worker.RunStep(ctx, request)
	if step := request.GetFinish(); step != nil && err == nil {
		err = s.finishAttempt(step)
	}
	return response, err
}

func (s *nodeServer) beginAttempt(ctx context.Context, step *backuppb.BeginStep) (err error) {
	if err := s.endAttempt(); err != nil {
		slog.Warn("the previous attempt has left its store with a fault", "error", err)
	}
	manifest, err := backup.ParseManifest(step.Manifest)
	if err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	if s.archiveStore, err = openArchiveStore(context.WithoutCancel(ctx), s.Archive, manifest.Cluster); err != nil {
		return err
	}
	archive := ledger.NewArchive(s.archiveStore)
	if len(step.ArchiveVersion) > 0 {
		observation, err := archive.ReadObservation(ctx, manifest.Cluster)
		if err != nil {
			return fmt.Errorf("%w: list the archive: %w", backup.ErrArchive, err)
		}
		// The command cannot tell the end of an older copy from the end of the history.
		if !bytes.Equal(computeArchiveVersion(observation), step.ArchiveVersion) {
			return errors.New("its archive differs from this command's: give both the same --archive, and stop the old cluster")
		}
	}
	s.isFinished = false
	if s.store, err = s.directory.openStore(step); err != nil {
		return err
	}
	slog.Info("restoring", "backup", manifest.Name, "group_count", len(step.Groups))
	s.worker = worker.New(worker.Config{Store: s.store.Store, Backups: s.Backups, Archive: archive, Loader: s.loader, LoadConcurrency: runtime.GOMAXPROCS(0)})
	return nil
}

func (s *nodeServer) finishAttempt(step *backuppb.FinishStep) error {
	s.store.SetNodeValue(provision.PlacementValueName, []byte(step.PlacementDigest), nil)
	if err := s.endAttempt(); err != nil {
		return err
	}
	err := writeNodeFiles(s.DataDirectory, step)
	s.isFinished = err == nil
	return err
}

// endAttempt makes the store durable.
func (s *nodeServer) endAttempt() (err error) {
	if s.worker != nil {
		s.worker.Close()
	}
	if s.store != nil {
		err = s.store.closeStore()
	}
	if s.archiveStore != nil {
		err = cmp.Or(err, s.archiveStore.Close())
	}
	s.worker, s.store, s.archiveStore = nil, nil, nil
	return err
}
