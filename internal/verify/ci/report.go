package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	logTailLineCount = 40
	// An excerpt has failureLineCount lines from each of the first maxFailureCount failures of a log.
	failureLineCount = 25
	maxFailureCount  = 8
)

var failurePattern = regexp.MustCompile(`--- FAIL|^FAIL|Error Trace:|^panic: |DATA RACE`)

func printProgress(output io.Writer, r result) {
	verdict := "ok"
	if r.err != nil {
		verdict = "FAIL"
	}
	fmt.Fprintf(output, "%4.0f s  %-4s  %s (%.0f s on %d CPUs, %.0f CPU-s)\n",
		(r.startOffset + r.duration).Seconds(), verdict, r.name, r.duration.Seconds(), r.cpuCount, r.cpuTime.Seconds())
}

// printSummary returns an error unless every job has passed.
func printSummary(output io.Writer, results []result) error {
	failures := slices.DeleteFunc(slices.Clone(results), func(r result) bool { return r.err == nil })
	for _, r := range failures {
		if r.logPath != "" {
			fmt.Fprintf(output, "\n== %s; from %s:\n%s", r.name, r.logPath, readLogExcerpt(r.logPath))
		}
	}
	printStages(output, results)
	notRunCounts := map[string]int{}
	for _, r := range failures {
		if r.logPath == "" {
			notRunCounts[r.err.Error()]++
		} else {
			fmt.Fprintf(output, "FAIL %s: %v\n     repeat with: .ci/run '^%s$'\n", r.name, r.err, regexp.QuoteMeta(r.name))
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(notRunCounts)) {
		fmt.Fprintf(output, "FAIL %d of the jobs: %s\n", notRunCounts[reason], reason)
	}
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d jobs did not pass", len(failures), len(results))
	}
	fmt.Fprintf(output, "All %d jobs passed.\n", len(results))
	return nil
}

func printStages(output io.Writer, results []result) {
	stages := map[string][]result{}
	for _, r := range results {
		stages[r.getStage()] = append(stages[r.getStage()], r)
	}
	fmt.Fprintf(output, "\n%-10s %5s %7s %9s %12s %15s %11s\n", "stage", "jobs", "failed", "start, s", "duration, s", "reserved CPU-s", "used CPU-s")
	for _, name := range slices.Sorted(maps.Keys(stages)) {
		printStage(output, name, stages[name])
	}
	printStage(output, "total", results)
	fmt.Fprintln(output)
}

func printStage(output io.Writer, name string, results []result) {
	var endOffset, reservedTime, usedTime time.Duration
	startOffset, failureCount := results[0].startOffset, 0
	for _, r := range results {
		startOffset, endOffset = min(startOffset, r.startOffset), max(endOffset, r.startOffset+r.duration)
		reservedTime += r.duration * time.Duration(r.cpuCount)
		usedTime += r.cpuTime
		if r.err != nil {
			failureCount++
		}
	}
	fmt.Fprintf(output, "%-10s %5d %7d %9.0f %12.0f %15.0f %11.0f\n",
		name, len(results), failureCount, startOffset.Seconds(), (endOffset - startOffset).Seconds(), reservedTime.Seconds(), usedTime.Seconds())
}

// readLogExcerpt returns the first failures and the end of a log. The end alone is often that of a node's log.
func readLogExcerpt(logPath string) string {
	content, err := os.ReadFile(logPath)
	if err != nil {
		return err.Error() + "\n"
	}
	var excerpt strings.Builder
	lines := strings.Split(strings.TrimRight(string(content), "\n"), "\n")
	failureCount, endIndex := 0, 0
	for index, line := range lines {
		if index >= endIndex && failureCount < maxFailureCount && failurePattern.MatchString(line) {
			failureCount, endIndex = failureCount+1, index+failureLineCount
		}
		if index < endIndex || index >= len(lines)-logTailLineCount {
			fmt.Fprintf(&excerpt, "%.1000s\n", line)
		} else if index == endIndex {
			excerpt.WriteString("[...]\n")
		}
	}
	return excerpt.String()
}

func readDurations(path string) (durationSeconds map[string]int, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &durationSeconds)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return durationSeconds, nil
}

func writeDurations(path string, results []result) error {
	durationSeconds := map[string]int{}
	for _, r := range results {
		if r.err == nil {
			durationSeconds[r.name] = int(math.Ceil(r.duration.Seconds()))
		}
	}
	content, err := json.MarshalIndent(durationSeconds, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}
