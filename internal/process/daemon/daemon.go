// Package daemon runs a node as a process with real sockets, disks and clocks.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/library/yield"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/handlerlog"
	"github.com/nivara-health/quorate/internal/process/bootstrap"
	"github.com/nivara-health/quorate/internal/process/memorybudget"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	storagedisk "github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/faultdisk"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

const (
	// A disk that is corrupt more than maxQuarantineCount times in quarantineWindow needs an operator.
	maxQuarantineCount = 3
	quarantineWindow   = time.Hour
)

// Options configures Run.
type Options struct {
	// ConfigPath names a config file that CreateCluster wrote.
	ConfigPath string
	// Executable is the path of the binary that an operator's restart executes. Without it, restarts are refused.
	Executable string
	// CompilerArguments are those of sandbox.Options.
	CompilerArguments []string
	// AllowFaultInjection must be true if the config names a fault injector.
	AllowFaultInjection bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// WriteHandlerLog, if set, receives the messages and panics of handlers.
	WriteHandlerLog func(handlerlog.Record)
}

// Run serves a node until ctx ends, then hands leadership over and returns nil.
// It sets corrupt data aside and starts again empty, and waits out a full disk.
// After any other fault of the host, it returns an error and leaves the data as it is.
func Run(ctx context.Context, options Options) error {
	nodeConfig, err := config.LoadNode(options.ConfigPath)
	if err != nil {
		return err
	}
	if fieldNames := nodeConfig.ListFaultInjectors(); len(fieldNames) > 0 && !options.AllowFaultInjection {
		return fmt.Errorf("node config %s sets %s, which only fault tests may use: remove that from the config, "+
			"or pass --allow-fault-injection on a test cluster", options.ConfigPath, strings.Join(fieldNames, " and "))
	}
	logger := cmp.Or(options.Logger, slog.Default()).With("node", nodeConfig.ID.String())
	if err := checkStateDirectory(nodeConfig, options.ConfigPath, logger); err != nil {
		return err
	}
	nodeConfig.CacheScale = memorybudget.SelectCacheScale(nodeConfig, logger)
	heapContext, stopHeapTuning := context.WithCancel(ctx)
	defer stopHeapTuning()
	if !memorybudget.IsCollectorTuned() {
		go limitGarbage(heapContext)
	}
	yield.Enable()
	if nodeConfig.UseHugePages {
		startHugeHeap(heapContext, func() bool { return memorybudget.HasSpareMemory(nodeConfig.CacheScale) })
	}
	certificates, err := loadCertificates(nodeConfig)
	if err != nil {
		return err
	}
	if certificates != nil {
		watchContext, stopWatching := context.WithCancel(ctx)
		defer stopWatching()
		go certificates.Watch(watchContext, logger)
	}
	disk, err := osdisk.Open(nodeConfig.DataDirectory, osdisk.Options{
		Logger: logger, BlockCacheBytes: int64(min(nodeConfig.CacheScale, storage.MaxRecentScale)) * osdisk.DefaultBlockCacheBytes,
	})
	if err != nil {
		return err
	}
	defer disk.Close()
	var nodeDisk storagedisk.Disk = disk
	if nodeConfig.DiskFaultFile != "" {
		faultyDisk := faultdisk.Wrap(disk, nodeConfig.DiskFaultFile, logger)
		defer faultyDisk.Close()
		nodeDisk = faultyDisk
	}
	space := spaceWaiter{directory: nodeConfig.DataDirectory, disk: disk, logger: logger}

	var quarantineTimes []time.Time
	for {
		next := &instance{
			configPath: options.ConfigPath, executable: options.Executable, compilerArguments: options.CompilerArguments,
			config: nodeConfig, disk: nodeDisk, logger: logger, certificates: certificates, writeHandlerLog: options.WriteHandlerLog,
		}
		next.firstStart = &bootstrap.FirstStart{
			Node: nodeConfig, ConfigPath: next.getStatePath(), Logger: logger, Certificates: certificates, GetUptime: systemUptime.getUptime,
			PeerAddresses: next.listAddresses(nodeConfig.Cluster.Nodes), ServeWhileWaiting: next.serveWhileWaiting,
		}
		err := provision.CheckIdentity(nodeConfig, disk)
		if err == nil {
			err = next.runSlowStep(archiveReason, func() error {
				return bootstrap.RemoveRestoredMarker(ctx, next.getStatePath(), nodeConfig, logger)
			})
		}
		if err == nil {
			err = next.firstStart.WaitForChosenLocation(ctx)
		}
		if errors.Is(err, context.Canceled) {
			return nil
		}
		if err == nil {
			err = next.run(ctx)
		}
		if isDiskFull(err) {
			if err := next.runSlowStep(diskSpaceReason, func() error { return space.waitForSpace(ctx, err) }); err != nil || ctx.Err() != nil {
				return err
			}
			continue
		}
		if !errors.Is(err, storage.ErrCorrupt) {
			return err
		}
		quarantineTimes = slices.DeleteFunc(quarantineTimes, func(at time.Time) bool { return time.Since(at) > quarantineWindow })
		if len(quarantineTimes) == maxQuarantineCount {
			return fmt.Errorf("the data was corrupt %d times within %s; replace the disk: %w", maxQuarantineCount+1, quarantineWindow, err)
		}
		quarantineTimes = append(quarantineTimes, time.Now())
		logger.Error("the data is corrupt; setting it aside to rebuild it from the peers", "data_directory", nodeConfig.DataDirectory, "error", err)
		if err := disk.Quarantine(); err != nil {
			return fmt.Errorf("set the corrupt data aside: %w", err)
		}
		if err := provision.WriteIdentity(nodeConfig); err != nil || ctx.Err() != nil {
			return err
		}
	}
}
