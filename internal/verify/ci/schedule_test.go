package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func planTable(t *testing.T, table string) []job {
	jobs, err := planJobs(table, nil, 1)
	require.NoError(t, err)
	return jobs
}

func listNames(jobs []job) (names []string) {
	for _, j := range jobs {
		names = append(names, j.name)
	}
	return names
}

// simulateJobs takes each script as a duration, and fails a job with any other. It returns each job's start and error.
func simulateJobs(t *testing.T, table string, cpus ...uint64) map[string]string {
	outcomes := map[string]string{}
	synctest.Test(t, func(t *testing.T) {
		var owners sync.Map
		for r := range scheduleJobs(t.Context(), planTable(t, table), cpus, func(_ context.Context, j job, jobCPUs []uint64) result {
			assert.Len(t, jobCPUs, min(j.cpuCount, len(cpus)))
			assert.Subset(t, cpus, jobCPUs)
			for _, cpu := range jobCPUs {
				owner, isShared := owners.LoadOrStore(cpu, j.name)
				assert.False(t, isShared, "%s and %s share CPU %d", owner, j.name, cpu)
				defer owners.Delete(cpu)
			}
			duration, err := time.ParseDuration(j.script)
			if err != nil {
				return result{err: errors.New(j.script)}
			}
			time.Sleep(duration)
			return result{}
		}) {
			outcomes[r.name] = fmt.Sprint(r.startOffset, " ", r.err)
		}
	})
	return outcomes
}

func TestJobsStartInOrderOnDisjointCPUs(t *testing.T) {
	const table = "build 2 - 1s\nwide 4 build 2s\nearly 2 - 3s\nnarrow 1 build 1s"
	require.Equal(t, map[string]string{"build": "0s <nil>", "early": "0s <nil>", "wide": "3s <nil>", "narrow": "5s <nil>"},
		simulateJobs(t, table, 4, 5, 8, 9))
	require.Equal(t, map[string]string{"build": "0s <nil>", "wide": "1s <nil>", "early": "3s <nil>", "narrow": "6s <nil>"},
		simulateJobs(t, table, 7))
}

func TestFailureStopsOnlyItsDependents(t *testing.T) {
	require.Equal(t, map[string]string{
		"a": "0s failure", "b": "0s not run: its prerequisite a has failed", "c": "0s not run: its prerequisite b has failed", "d": "0s <nil>",
	}, simulateJobs(t, "a 1 - failure\nb 1 a 1s\nc 1 b 1s\nd 1 - 1s", 0))
}

func TestCanceledRunFailsEveryRemainingJob(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	results := slices.Collect(scheduleJobs(ctx, planTable(t, "a 1 - x\nb 1 - x"), []uint64{0}, func(context.Context, job, []uint64) result {
		cancel()
		return result{}
	}))
	require.NoError(t, results[0].err)
	require.ErrorIs(t, results[1].err, context.Canceled)
}

func TestLargestJobsAndTheirPrerequisitesComeFirst(t *testing.T) {
	jobs := planTable(t, "small 1 - x\nnew 1 - x\nbuild 1 - x\nwide 8 build x")
	sortJobs(jobs, map[string]int{"small": 30, "build": 1, "wide": 20, "deleted": 500})
	require.Equal(t, []string{"build", "wide", "new", "small"}, listNames(jobs))
}

func TestSelectionIncludesPrerequisites(t *testing.T) {
	const table = "a 1 - x\nb 1 a x\nc 1 a x\nlong/d 1 b x\ne 1 - x"
	jobs, err := selectJobs(planTable(t, table), []string{"^long", "^e$"})
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "long/d", "e"}, listNames(jobs))
	_, err = selectJobs(planTable(t, table), []string{"a", "missing"})
	require.ErrorContains(t, err, `"missing" matches no job`)
}

func TestQuotaAndMemoryLimitTheCPUs(t *testing.T) {
	cpus := []uint64{1, 2, 3, 4, 5}
	require.Equal(t, cpus, limitCPUs(cpus, 8, 8*bytesPerCPU))
	require.Equal(t, cpus[:4], limitCPUs(cpus, 4, 8*bytesPerCPU))
	require.Equal(t, cpus[:3], limitCPUs(cpus, 8, 3*bytesPerCPU))
	require.Equal(t, cpus[:testCPUCount], limitCPUs(cpus, 8, 0))
}
