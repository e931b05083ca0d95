package daemon

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const (
	// maxIndirectFactor bounds the machine's use that the process causes, in the kernel and in tunnels too, over its own.
	maxIndirectFactor = 2
	// maxForeignShare is the most that other programs take of a CPU, since the kernel shares it fairly.
	maxForeignShare = 0.5
	// minAvailableShare keeps a sample in which the host has stopped the machine above 0.
	minAvailableShare = 0.05
)

// cpuSample holds cumulative seconds.
type cpuSample struct {
	time time.Time
	// idleSeconds and stolenSeconds are those of the CPUs on which the process may run, of which there are cpuCount.
	idleSeconds, stolenSeconds, processSeconds float64
	cpuCount                                   int
}

// readCPUSample leaves cpuCount at 0 if /proc cannot be read.
func readCPUSample() cpuSample {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	processTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	sample := cpuSample{time: time.Now(), processSeconds: processTime.Seconds()}
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return sample
	}
	statistics, _ := files.Stat()
	for cpu, times := range statistics.CPU {
		if allowed.IsSet(int(cpu)) {
			sample.idleSeconds += times.Idle + times.Iowait
			sample.stolenSeconds += times.Steal
			sample.cpuCount++
		}
	}
	return sample
}

// readCPUQuota returns the least quota, in cores, of the control group groupPath and its ancestors, or +Inf. cgroups is their mount
// point. GOMAXPROCS also follows that quota, but is rounded up, and to at least 2.
func readCPUQuota(cgroups fs.FS, groupPath string) float64 {
	readText := func(elements ...string) string {
		content, _ := fs.ReadFile(cgroups, path.Join(elements...)) // A missing file means no quota.
		return string(content) + " "
	}
	cores := math.Inf(1)
	for directory := path.Join("/", groupPath); ; directory = path.Dir(directory) {
		// Version 2 has both numbers in one file. No quota is "max" there, and -1 in version 1.
		text := readText(".", directory, "cpu.max") + readText("cpu", directory, "cpu.cfs_quota_us") + readText("cpu", directory, "cpu.cfs_period_us")
		var quota, period float64
		if _, err := fmt.Sscan(text, &quota, &period); err == nil && quota > 0 && period > 0 {
			cores = min(cores, quota/period)
		}
		if directory == "/" {
			return cores
		}
	}
}

// findCPUGroup returns the path of the control group that limits the process's CPU time, or "".
func findCPUGroup() (groupPath string) {
	process, _ := procfs.Self()
	groups, _ := process.Cgroups()
	for _, group := range groups {
		if slices.Contains(group.Controllers, "cpu") {
			return group.Path
		} else if group.HierarchyID == 0 {
			groupPath = group.Path
		}
	}
	return groupPath
}

// computeCPUUsage describes the time between two samples, for a process that may use cores.
func computeCPUUsage(first, last cpuSample, cores float64) topology.CPUUsage {
	seconds, processSeconds := last.time.Sub(first.time).Seconds(), last.processSeconds-first.processSeconds
	usage := topology.CPUUsage{Cores: cores, AvailableCores: cores, ProcessShare: processSeconds / (seconds * cores)}
	usage.BusyShare = usage.ProcessShare
	// Some sandboxes show only zeros in /proc/stat.
	if last.idleSeconds == 0 || last.cpuCount != first.cpuCount {
		return usage
	}
	cpuSeconds := seconds * float64(last.cpuCount)
	machineShare, stolenShare := 1-(last.idleSeconds-first.idleSeconds)/cpuSeconds, (last.stolenSeconds-first.stolenSeconds)/cpuSeconds
	foreignShare := min(max(machineShare-stolenShare-maxIndirectFactor*processSeconds/cpuSeconds, 0), maxForeignShare*(1-stolenShare))
	usage.BusyShare = max(usage.BusyShare, machineShare)
	usage.AvailableCores = min(cores, float64(last.cpuCount)*max(1-stolenShare-foreignShare, minAvailableShare))
	return usage
}

// newCPUUsageReader returns node.Config.ReadCPUUsage.
func newCPUUsageReader() func() topology.CPUUsage {
	last, cgroups, groupPath := readCPUSample(), os.DirFS("/sys/fs/cgroup"), findCPUGroup()
	return func() topology.CPUUsage {
		first := last
		last = readCPUSample()
		return computeCPUUsage(first, last, min(float64(runtime.GOMAXPROCS(0)), readCPUQuota(cgroups, groupPath)))
	}
}

// newIdleShareReader returns node.Config.ReadIdleShare.
func newIdleShareReader() func() float64 {
	readUsage := newCPUUsageReader()
	return func() float64 { return 1 - readUsage().BusyShare }
}
