package daemon

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cpuSample holds cumulative seconds.
type cpuSample struct {
	time time.Time
	// idleSeconds is that of the CPUs on which the process may run, of which there are cpuCount.
	idleSeconds, processSeconds float64
	cpuCount                    int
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
			sample.cpuCount++
		}
	}
	return sample
}

func getProcessShare(first, last cpuSample, processorCount int) float64 {
	return (last.processSeconds - first.processSeconds) / (last.time.Sub(first.time).Seconds() * float64(processorCount))
}

// getIdleShare returns the lesser of what other processes leave of the CPUs, and of what
// this one leaves of its processorCount, which follows a CPU quota.
func getIdleShare(first, last cpuSample, processorCount int) float64 {
	seconds := last.time.Sub(first.time).Seconds()
	share := 1 - getProcessShare(first, last, processorCount)
	// Some sandboxes show only zeros in /proc/stat.
	if last.idleSeconds > 0 && last.cpuCount == first.cpuCount {
		share = min(share, (last.idleSeconds-first.idleSeconds)/(seconds*float64(last.cpuCount)))
	}
	return share
}

// newCPUSharesReader returns node.Config.ReadCPUShares.
func newCPUSharesReader() func() (busyShare, processShare float64) {
	last := readCPUSample()
	return func() (busyShare, processShare float64) {
		first, processorCount := last, runtime.GOMAXPROCS(0)
		last = readCPUSample()
		return 1 - getIdleShare(first, last, processorCount), getProcessShare(first, last, processorCount)
	}
}

// newIdleShareReader returns node.Config.ReadIdleShare.
func newIdleShareReader() func() float64 {
	readShares := newCPUSharesReader()
	return func() float64 {
		busyShare, _ := readShares()
		return 1 - busyShare
	}
}
