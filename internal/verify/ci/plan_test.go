package main

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func discoverSources(t *testing.T, sources map[string]string) (map[buildMode][]testFunction, error) {
	files, directory := fstest.MapFS{"go.mod": {Data: []byte("module example.com/m\n")}}, t.TempDir()
	for path, source := range sources {
		files[path] = &fstest.MapFile{Data: []byte(source)}
	}
	require.NoError(t, os.CopyFS(directory, files))
	return discoverTests(t.Context(), directory)
}

func planProject(t *testing.T, tests map[buildMode][]testFunction, machineCPUCount int) []job {
	script, err := os.ReadFile("../../../.ci/run")
	require.NoError(t, err)
	_, table, _ := strings.Cut(strings.TrimSuffix(string(script), "END\n"), "<<'END'\n")
	jobs, err := planJobs(table, tests, machineCPUCount)
	require.NoError(t, err)
	return jobs
}

func TestOnlyLoadTestsOnASmallMachineGetUninstrumentedNodes(t *testing.T) {
	raced := []testFunction{{directory: "e2e", name: "TestLight"}, {directory: "e2e", name: "TestLoad", cpuCount: 6}}
	for machineCPUCount, expectedExecutable := range map[int]string{2: longStage.executable, 4: raceStage.executable} {
		jobs := planProject(t, map[buildMode][]testFunction{modeRace: raced, modeLongRace: raced}, machineCPUCount)
		require.Contains(t, jobs[len(jobs)-2].script, raceStage.executable)
		require.Contains(t, jobs[len(jobs)-1].script, expectedExecutable)
	}
}

func TestPlanHasAJobForEachTestThatTheTableOmits(t *testing.T) {
	tests, err := discoverSources(t, map[string]string{
		"e2e/short_test.go":   "package e2e\nfunc TestMain() {}\nfunc TestShort() {}\nfunc Testify() {}\nfunc (x) TestMethod() {}",
		"e2e/long_test.go":    "//go:build long\n\npackage e2e\n//ci:cpus 6\nfunc TestWide() {}\nfunc FuzzLong() {}",
		"e2e/raced_test.go":   "//go:build long\n\n//ci:race\n\npackage e2e_test\nfunc TestRaced() {}",
		"e2e/browser_test.go": "//go:build browser\n\npackage e2e\nfunc TestConsole() {}",
		"unit/short_test.go":  "package unit\nfunc TestShort() {}",
		"unit/long_test.go":   "//go:build long\n\npackage unit\nfunc TestLong() {}",

		simulatorDirectory + "/seeds_test.go": "//go:build long && !race\n\npackage sim\nfunc TestSeeds() {}",
	})
	require.NoError(t, err)
	cpuCounts := map[string]int{}
	for _, j := range planProject(t, tests, 32) {
		if j.testName != "" {
			cpuCounts[j.name] = j.cpuCount
		}
	}
	require.Equal(t, map[string]int{
		"long/e2e/TestWide": 6, "long/e2e/FuzzLong": testCPUCount, "long/e2e/TestRaced": testCPUCount, "long/unit/TestLong": testCPUCount,
		"race/e2e/TestShort": raceTestCPUCount, "race/e2e/TestRaced": raceTestCPUCount,
		"simulator/TestSeeds": simulatorCPUCount, "console/e2e/TestConsole": consoleStage.cpuCount,
	}, cpuCounts)
}

func TestInvalidPlansAreRefused(t *testing.T) {
	for table, expectedError := range map[string]string{
		"a 0 - true":             "expected NAME CPUS",
		"a 1 -":                  "expected NAME CPUS",
		"a 1 - true\na 1 - true": "two jobs have the name a",
		"a 1 b true\nb 1 a true": "the prerequisite b of a is not an earlier job",
	} {
		_, err := planJobs(table, nil, 1)
		require.ErrorContains(t, err, expectedError)
	}
	_, err := discoverSources(t, map[string]string{"a_test.go": "package a\n//ci:cpu 4\nfunc TestA() {}"})
	require.ErrorContains(t, err, `a_test.go: the directive is "//ci:cpu 4"`)
}
