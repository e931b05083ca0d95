// Command ci runs the project's checks concurrently, each on CPUs of its own. .ci/run starts it, with a table of jobs as its input.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
)

// durationsPath holds the durations of an earlier run. They only order the jobs.
const durationsPath = ".ci/durations.json"

func main() {
	isListing := flag.Bool("list", false, "print the selected jobs instead of running them")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage: .ci/run [-list] [PATTERN...]\n\nRuns the jobs whose names match one of the regular expressions, by default all.")
		flag.PrintDefaults()
	}
	flag.Parse()
	if err := runChecks(flag.Args(), *isListing); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func runChecks(patterns []string, isListing bool) error {
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer cancel()
	outputDirectory, pathErr := filepath.Abs(".cache/ci")
	table, tableErr := io.ReadAll(os.Stdin)
	tests, discoveryErr := discoverTests(ctx, ".")
	cpus, cpuErr := listUsableCPUs()
	durationSeconds, durationErr := readDurations(durationsPath)
	if err := errors.Join(pathErr, tableErr, discoveryErr, cpuErr, durationErr); err != nil {
		return err
	}
	jobs, err := planJobs(string(table), tests, len(cpus))
	if err == nil {
		jobs, err = selectJobs(jobs, patterns)
	}
	if err != nil {
		return err
	}
	sortJobs(jobs, durationSeconds)
	if isListing {
		for _, j := range jobs {
			fmt.Printf("%s (%d CPUs): %s\n", j.name, j.cpuCount, j.script)
		}
		return nil
	}

	if err := errors.Join(os.RemoveAll(outputDirectory), os.MkdirAll(outputDirectory, 0o755)); err != nil {
		return err
	}
	fmt.Printf("%d jobs on %d CPUs; the logs are in %s\n", len(jobs), len(cpus), outputDirectory)
	runner := jobRunner{outputDirectory: outputDirectory}
	var results []result
	for r := range scheduleJobs(ctx, jobs, cpus, runner.runJob) {
		results = append(results, r)
		printProgress(os.Stdout, r)
	}
	return errors.Join(writeDurations(filepath.Join(outputDirectory, "durations.json"), results), printSummary(os.Stdout, results))
}
