package memorybudget

// A node that has a machine to itself should use it, and one that shares a machine must not end its neighbours. The config
// shows the neighbours of the same cluster. Others, such as containers without a limit, show only as a lack of free memory.

import (
	"errors"
	"log/slog"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"

	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	// 1/systemDivisor of the memory is left to the page cache, the compiler of modules and the system.
	systemDivisor = 4
	// A budget above baseBudgetBytes shrinks so that 1/freeDivisor of the machine's memory stays available.
	freeDivisor = 16
)

// machineMemory has 0 for each size that is unknown.
type machineMemory struct{ totalBytes, availableBytes int64 }

func readMachineMemory() machineMemory {
	if files, err := procfs.NewDefaultFS(); err == nil {
		if info, err := files.Meminfo(); err == nil && info.MemTotalBytes != nil && info.MemAvailableBytes != nil {
			return machineMemory{int64(*info.MemTotalBytes), int64(*info.MemAvailableBytes)}
		}
	}
	return machineMemory{}
}

// SelectCacheScale returns the node's cache_scale if that is set. The default is 1 on a loopback address, and if IsCollectorTuned,
// since nothing then shrinks the caches. Otherwise it divides three quarters of the machine's memory, or of the cgroup's limit, among the cluster's nodes on this host.
func SelectCacheScale(node *config.Node, logger *slog.Logger) int {
	scale := node.CacheScale
	if scale == 0 {
		usableBytes := readMachineMemory().totalBytes
		if limitBytes, err := memlimit.FromCgroup(); err == nil {
			usableBytes = int64(min(uint64(usableBytes), limitBytes))
		} else if !errors.Is(err, memlimit.ErrNoLimit) && !errors.Is(err, memlimit.ErrNoCgroup) {
			usableBytes = 0 // There may be a limit.
		}
		scale = computeCacheScale(node, usableBytes)
	}
	logger.Info("memory budget", "cache_scale", scale, "mib", getBudgetBytes(scale)>>20)
	return scale
}

func computeCacheScale(node *config.Node, usableBytes int64) int {
	nodeCount, isLoopback := node.CountNodesOnHost()
	if isLoopback || IsCollectorTuned() {
		return 1
	}
	shareBytes := (usableBytes - usableBytes/systemDivisor) / int64(nodeCount)
	return int(min(1+max(shareBytes-baseBudgetBytes, 0)/scaledCacheBytes, config.MaxCacheScale))
}

// getAffordableBytes returns the budget of cacheScale, or as much of it as the machine has room for now.
func getAffordableBytes(cacheScale int) int64 {
	if cacheScale == 1 {
		return baseBudgetBytes
	}
	return readMachineMemory().limitBudget(getBudgetBytes(cacheScale), readAnonymousBytes())
}

// limitBudget takes the memory that the process has now.
func (m machineMemory) limitBudget(budgetBytes, residentBytes int64) int64 {
	if m.totalBytes == 0 {
		return budgetBytes
	}
	return min(budgetBytes, max(residentBytes+m.availableBytes-m.totalBytes/freeDivisor, baseBudgetBytes))
}
