package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/backup"
)

const backupProgressInterval = 5 * time.Second

// printPeriodically prints the lines that describe returns, unless they are empty, until stop is called.
func printPeriodically(describe func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var printer sync.WaitGroup
	printer.Go(func() {
		for delay.SleepFor(ctx, backupProgressInterval) {
			if line := describe(); line != "" {
				fmt.Fprintln(os.Stderr, line)
			}
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}

// restoreMonitor prints the progress of a restore.
type restoreMonitor struct {
	meter        backup.RestoreMeter
	startTime    time.Time
	stopPrinting func()
}

// restoreTiming describes a finished restore. Its load includes the checks of the archive before it.
type restoreTiming struct {
	StartTime          time.Time `json:"start_time"`
	LoadedBytes        uint64    `json:"loaded_bytes"`
	LoadSeconds        float64   `json:"load_seconds"`
	RollForwardSeconds float64   `json:"roll_forward_seconds"`
	TotalSeconds       float64   `json:"total_seconds"`
}

func startRestoreMonitor() *restoreMonitor {
	m := &restoreMonitor{startTime: time.Now()}
	m.stopPrinting = printPeriodically(m.describeProgress)
	return m
}

func (m *restoreMonitor) describeProgress() string {
	switch progress := m.meter.GetProgress(); {
	case progress.TotalByteCount == 0:
		return ""
	case progress.LoadEndTime.IsZero():
		return fmt.Sprintf("Loaded %d of %d MiB.", progress.LoadedByteCount/bytesPerMiB, progress.TotalByteCount/bytesPerMiB)
	case !progress.RollForwardEndTime.IsZero():
		return "Checking the cut, and writing its results."
	case progress.LogTime.IsZero():
		return "Rolling forward."
	default:
		return "Rolled forward to " + progress.LogTime.Format(time.RFC3339) + "."
	}
}

func (m *restoreMonitor) stopMonitor() restoreTiming {
	m.stopPrinting()
	progress := m.meter.GetProgress()
	return restoreTiming{
		StartTime: m.startTime, LoadedBytes: progress.LoadedByteCount, LoadSeconds: progress.LoadEndTime.Sub(m.startTime).Seconds(),
		RollForwardSeconds: progress.RollForwardEndTime.Sub(progress.LoadEndTime).Seconds(), TotalSeconds: time.Since(m.startTime).Seconds(),
	}
}

func (t restoreTiming) printDurations() {
	fmt.Printf("It took %.1f s: %.1f s to load %.1f MiB, and %.1f s to roll forward.\n",
		t.TotalSeconds, t.LoadSeconds, float64(t.LoadedBytes)/bytesPerMiB, t.RollForwardSeconds)
}
