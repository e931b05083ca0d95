package restore

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/worker"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// requestConcurrency is the number of requests that a restore sends to the archive, and to each worker, at a time.
const requestConcurrency = 64

// useScratch sets options.Scratch to a store in a temporary directory under parentDirectory, for action.
// Its key is never stored, so whatever a killed process leaves behind is unreadable.
func useScratch(parentDirectory string, options *backup.CutOptions, action func() error) error {
	directory, err := os.MkdirTemp(parentDirectory, ".quorate-restore-")
	if err != nil {
		return fmt.Errorf("create the scratch directory: %w", err)
	}
	defer os.RemoveAll(directory)
	loader := sandbox.NewLoader(sandbox.Options{CacheDirectory: filepath.Join(directory, "cache"), Logger: slog.Default()})
	defer loader.Close()
	return useOfflineStore(directory, osdisk.Options{IsScratch: true}, func(scratch *storage.Store) error {
		options.Scratch, options.Loader, options.Concurrency = scratch, loader, requestConcurrency
		return action()
	})
}

// buildCutInScratch restores one replica of every partition on this machine.
func buildCutInScratch(ctx context.Context, options backup.CutOptions) (*backup.Cut, error) {
	local := worker.New(worker.Config{
		Store: options.Scratch, Backups: options.Store, Archive: options.Archive, Loader: options.Loader, LoadConcurrency: runtime.GOMAXPROCS(0),
	})
	defer local.Close()
	options.Targets = []*backup.Target{{Worker: local, Groups: options.ListPartitions()}}
	return backup.BuildCut(ctx, options)
}

// VerifyBackup loads a backup under workDirectory and runs its entries, as a restore without an archive does.
// options needs only Store, Manifest and Meter.
func VerifyBackup(ctx context.Context, workDirectory string, options backup.CutOptions) error {
	return useScratch(workDirectory, &options, func() error {
		_, err := buildCutInScratch(ctx, options)
		return err
	})
}
