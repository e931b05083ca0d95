package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// journal/ci-scheduling.md has the measurements behind the CPU counts.
const (
	testCPUCount      = 2
	raceTestCPUCount  = 3
	simulatorCPUCount = 4
	// On a machine with fewer CPUs, the load of a test with "//ci:cpus" would overload nodes that have the race detector.
	minRaceLoadCPUCount = 4

	simulatorDirectory = "internal/verify/sim"
)

// processTestDirectories hold the packages whose tests start nodes. The job race/packages of .ci/run omits them.
var processTestDirectories = []string{"e2e", "internal/verify/checker"}

// job is a bash script that runs in the repository's root, with the directory for its products in $OUTPUT.
type job struct {
	// name begins with the stage and, if the stage has several jobs, a slash.
	name, script string
	cpuCount     int
	// prerequisites are the names of jobs that must have passed. They precede the job in the plan.
	prerequisites []string
	// testName, if set, is a test that the output must report as passed.
	testName string
}

func (j job) getStage() string {
	stage, _, _ := strings.Cut(j.name, "/")
	return stage
}

var jobLinePattern = regexp.MustCompile(`^(\S+) +([1-9]\d?) +(\S+) +(.+)$`)

// parseJobs reads the table of .ci/run.
func parseJobs(table string) (jobs []job, err error) {
	for line := range strings.Lines(table) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		fields := jobLinePattern.FindStringSubmatch(line)
		if fields == nil {
			return nil, fmt.Errorf("the job is %q, expected NAME CPUS PREREQUISITES SCRIPT", line)
		}
		j := job{name: fields[1], script: fields[4]}
		j.cpuCount, _ = strconv.Atoi(fields[2])
		if fields[3] != "-" {
			j.prerequisites = strings.Split(fields[3], ",")
		}
		jobs = append(jobs, j)
	}
	return jobs, nil
}

// planJobs returns the jobs of table, and one for each test that those omit.
func planJobs(table string, tests map[buildMode][]testFunction, machineCPUCount int) ([]job, error) {
	jobs, err := parseJobs(table)
	if err != nil {
		return nil, err
	}
	for _, test := range tests[modeLong] {
		if !slices.Contains(tests[modeShort], test) {
			jobs = longStage.appendTest(jobs, test)
		}
	}
	for _, test := range tests[modeLongRace] {
		isShort := slices.Contains(tests[modeRace], test)
		if isShort && slices.Contains(processTestDirectories, test.directory) || !isShort && test.hasRaceDirective {
			stage := raceStage
			if test.cpuCount > 0 && machineCPUCount < minRaceLoadCPUCount {
				stage.executable, stage.buildJob = longStage.executable, longStage.buildJob
			}
			jobs = stage.appendTest(jobs, test)
		}
	}
	for _, test := range tests[modeBrowser] {
		if !slices.Contains(tests[modeShort], test) {
			jobs = consoleStage.appendTest(jobs, test)
		}
	}
	return jobs, validateJobs(jobs)
}

func validateJobs(jobs []job) error {
	isDefined := map[string]bool{}
	for _, j := range jobs {
		if isDefined[j.name] {
			return fmt.Errorf("two jobs have the name %s", j.name)
		}
		for _, name := range j.prerequisites {
			if !isDefined[name] {
				return fmt.Errorf("the prerequisite %s of %s is not an earlier job", name, j.name)
			}
		}
		isDefined[j.name] = true
	}
	return nil
}

// testStage runs each of its tests in a process of its own.
type testStage struct {
	name, buildFlags string
	// executable is the path of the quorate binary in $OUTPUT, which the job buildJob writes.
	executable, buildJob string
	cpuCount             int
	prerequisites        []string
}

var (
	longStage = testStage{
		name: "long", buildFlags: "-tags long", executable: "long/quorate", buildJob: "build/quorate",
		cpuCount: testCPUCount, prerequisites: []string{"build/wasm", "build/trimpath", "install/seaweedfs"},
	}
	raceStage = testStage{
		name: "race", buildFlags: "$RACE_FLAGS -tags long", executable: "race/quorate", buildJob: "build/race",
		cpuCount: raceTestCPUCount, prerequisites: []string{"build/wasm", "install/seaweedfs"},
	}
	consoleStage = testStage{
		name: "console", buildFlags: "-tags browser", executable: "long/quorate", buildJob: "build/quorate",
		cpuCount: 4, prerequisites: []string{"build/wasm", "install/debian", "console/types"},
	}
)

// appendTest appends the job of test and, once for each package, the job that links its tests.
func (s testStage) appendTest(jobs []job, test testFunction) []job {
	name := filepath.Join(s.name, test.directory, test.name)
	if test.directory == simulatorDirectory && s.name == longStage.name {
		name, s.cpuCount = "simulator/"+test.name, simulatorCPUCount
	}
	binary := fmt.Sprintf(`"$OUTPUT/%s/%s.test"`, s.name, test.directory)
	link := job{
		name: filepath.Join("build", s.name, test.directory), cpuCount: testCPUCount, prerequisites: []string{s.buildJob},
		script: fmt.Sprintf("go test -c -vet=off %s -o %s ./%s", s.buildFlags, binary, test.directory),
	}
	if !slices.ContainsFunc(jobs, func(j job) bool { return j.name == link.name }) {
		jobs = append(jobs, link)
	}
	return append(jobs, job{
		name: name, testName: test.name, cpuCount: cmp.Or(test.cpuCount, s.cpuCount),
		script: fmt.Sprintf(`cd %s && QUORATE_TEST_EXECUTABLE="$OUTPUT/%s" %s -test.v -test.timeout 30m -test.run '^%s$'`,
			test.directory, s.executable, binary, test.name),
		prerequisites: append([]string{link.name, s.buildJob}, s.prerequisites...),
	})
}
