package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// bytesPerCPU is the memory that a job may use for each CPU that it reserves.
const bytesPerCPU = 2 << 30

// listUsableCPUs returns the CPUs of the affinity mask, or as many of them as the CPU quota and the memory allow.
func listUsableCPUs() ([]uint64, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, fmt.Errorf("the scheduler requires Linux: %w", err)
	}
	process, processErr := fileSystem.Self()
	status, statusErr := process.NewStatus()
	memory, memoryErr := fileSystem.Meminfo()
	if err := errors.Join(processErr, statusErr, memoryErr); err != nil {
		return nil, err
	}
	memoryBytes := *memory.MemAvailableBytes
	// Without a limit, the file is absent or holds "max".
	limitText, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	if limitBytes, err := strconv.ParseUint(strings.TrimSpace(string(limitText)), 10, 64); err == nil {
		memoryBytes = min(memoryBytes, limitBytes)
	}
	return limitCPUs(status.CpusAllowedList, runtime.GOMAXPROCS(0), memoryBytes), nil
}

func limitCPUs(cpus []uint64, cpuQuota int, memoryBytes uint64) []uint64 {
	return cpus[:min(len(cpus), cpuQuota, max(int(memoryBytes/bytesPerCPU), testCPUCount))]
}
