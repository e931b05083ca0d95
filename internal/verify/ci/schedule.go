package main

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"time"
)

// defaultDurationSeconds is the estimate for a new job. It is high, so that a slow one does not start last.
const defaultDurationSeconds = 90

// result is the outcome of a job.
type result struct {
	job
	// err is nil if the job has passed.
	err error
	// logPath is empty if the job did not start.
	logPath string
	// startOffset counts from the start of the first job.
	startOffset, duration, cpuTime time.Duration
}

// selectJobs returns the jobs that match a pattern, and their prerequisites; without patterns, all jobs.
func selectJobs(jobs []job, patterns []string) ([]job, error) {
	isSelected := map[string]bool{}
	for _, pattern := range patterns {
		expression, err := regexp.Compile(pattern)
		if err != nil {
			return nil, err
		}
		hasMatch := false
		for _, j := range jobs {
			if expression.MatchString(j.name) {
				isSelected[j.name], hasMatch = true, true
			}
		}
		if !hasMatch {
			return nil, fmt.Errorf("the pattern %q matches no job; -list prints their names", pattern)
		}
	}
	for _, j := range slices.Backward(jobs) {
		for _, name := range j.prerequisites {
			isSelected[name] = isSelected[name] || isSelected[j.name]
		}
	}
	return slices.DeleteFunc(jobs, func(j job) bool { return len(patterns) > 0 && !isSelected[j.name] }), nil
}

// sortJobs orders jobs by the CPU time that they reserve, largest first, so that small ones fill the end of
// the run. The time of a prerequisite includes that of its largest dependent, which it therefore still precedes.
func sortJobs(jobs []job, durationSeconds map[string]int) {
	cpuSeconds := map[string]int{}
	for _, j := range slices.Backward(jobs) {
		cpuSeconds[j.name] += j.cpuCount * cmp.Or(durationSeconds[j.name], defaultDurationSeconds)
		for _, name := range j.prerequisites {
			cpuSeconds[name] = max(cpuSeconds[name], cpuSeconds[j.name])
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(cpuSeconds[b.name], cpuSeconds[a.name]) })
}

// runFunc runs a job on cpus, which no other job has meanwhile.
type runFunc func(ctx context.Context, j job, cpus []uint64) result

// scheduleJobs yields one result for each job, as it ends. Jobs whose prerequisites have ended start in their
// order. One that waits for CPUs is not overtaken, since smaller jobs could delay it until the end.
func scheduleJobs(ctx context.Context, jobs []job, cpus []uint64, runJob runFunc) iter.Seq[result] {
	type completion struct {
		result
		cpus []uint64
	}
	return func(yield func(result) bool) {
		pending, freeCPUs, startTime := slices.Clone(jobs), slices.Clone(cpus), time.Now()
		completions, results := make(chan completion, len(jobs)), map[string]*result{}
		isReady := func(j job) bool {
			return !slices.ContainsFunc(j.prerequisites, func(name string) bool { return results[name] == nil })
		}
		for range jobs {
			for index := slices.IndexFunc(pending, isReady); index >= 0; index = slices.IndexFunc(pending, isReady) {
				j := pending[index]
				cpuCount := min(j.cpuCount, len(cpus))
				if cpuCount > len(freeCPUs) {
					break
				}
				jobCPUs := slices.Clone(freeCPUs[:cpuCount])
				pending, freeCPUs = slices.Delete(pending, index, index+1), freeCPUs[cpuCount:]
				r := result{err: checkMayStart(ctx, j, results)}
				go func() {
					startOffset := time.Since(startTime)
					if r.err == nil {
						r = runJob(ctx, j, jobCPUs)
					}
					r.job, r.startOffset, r.duration = j, startOffset, time.Since(startTime)-startOffset
					r.cpuCount = cpuCount
					completions <- completion{r, jobCPUs}
				}()
			}
			completed := <-completions
			results[completed.name], freeCPUs = &completed.result, append(freeCPUs, completed.cpus...)
			if !yield(completed.result) {
				return
			}
		}
	}
}

func checkMayStart(ctx context.Context, j job, results map[string]*result) error {
	if ctx.Err() != nil {
		return fmt.Errorf("not run: %w", context.Cause(ctx))
	}
	for _, name := range j.prerequisites {
		if results[name].err != nil {
			return fmt.Errorf("not run: its prerequisite %s has failed", name)
		}
	}
	return nil
}
