// Command outputcommit searches the models in frontier.go, fence.go and locations.go exhaustively.
// It exits with 1 unless every search ends with its expected result.
package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
)

// model is a finite transition system whose initial state is the zero State.
type model[State comparable] interface {
	// visitSuccessors calls visit with each successor of state.
	visitSuccessors(state State, visit func(next State, label step))
	// findViolation returns the name of a property that state violates, or "".
	findViolation(state State) string
}

// step labels a transition. Each %d of format takes the next element of arguments.
type step struct {
	format    string
	arguments [3]uint8
}

func makeStep(format string, arguments ...uint8) step {
	label := step{format: format}
	copy(label.arguments[:], arguments)
	return label
}

func (s step) formatStep() string {
	values := []any{s.arguments[0], s.arguments[1], s.arguments[2]}
	return fmt.Sprintf(s.format, values[:strings.Count(s.format, "%d")]...)
}

type searchResult struct {
	stateCount int
	violation  string
	trace      []string
}

// searchStates is breadth-first and stores whole states, so it omits none and its trace is a shortest one.
func searchStates[State comparable](system model[State]) searchResult {
	var initial State
	states, parentIndexes, visited := []State{initial}, []int32{0}, map[State]struct{}{initial: {}}
	for index := 0; index < len(states); index++ {
		if violation := system.findViolation(states[index]); violation != "" {
			return searchResult{len(states), violation, buildTrace(system, states, parentIndexes, index)}
		}
		system.visitSuccessors(states[index], func(next State, _ step) {
			if _, isVisited := visited[next]; !isVisited {
				visited[next] = struct{}{}
				states, parentIndexes = append(states, next), append(parentIndexes, int32(index))
			}
		})
	}
	return searchResult{stateCount: len(states)}
}

func buildTrace[State comparable](system model[State], states []State, parentIndexes []int32, index int) (trace []string) {
	for ; index != 0; index = int(parentIndexes[index]) {
		text := ""
		system.visitSuccessors(states[parentIndexes[index]], func(next State, label step) {
			if next == states[index] && text == "" {
				text = label.formatStep()
			}
		})
		trace = append(trace, text)
	}
	slices.Reverse(trace)
	return trace
}

// search has an empty expectedViolation if every property must hold.
type search struct {
	name, expectedViolation string
	runSearch               func() searchResult
}

func makeSearch[State comparable](name, expectedViolation string, system model[State]) search {
	return search{name, expectedViolation, func() searchResult { return searchStates(system) }}
}

func main() {
	nameFilter := flag.String("run", "", "run only the searches whose name contains this text")
	maxEntryCount := flag.Uint("entries", 6, "log entries of all partitions together in the frontier/design searches")
	printsTraces := flag.Bool("trace", false, "also print the counter-examples that are expected")
	flag.Parse()
	exitCode := 0
	for _, current := range slices.Concat(listFrontierSearches(uint8(*maxEntryCount)), listFenceSearches(), listLocationsSearches()) {
		if !strings.Contains(current.name, *nameFilter) {
			continue
		}
		result, verdict := current.runSearch(), "ok"
		if result.violation != current.expectedViolation {
			verdict, exitCode = "FAIL", 1
		} else if !*printsTraces {
			result.trace = nil
		}
		fmt.Printf("%-4s %s: %d states, violation %q, expected %q\n",
			verdict, current.name, result.stateCount, result.violation, current.expectedViolation)
		for index, text := range result.trace {
			fmt.Printf("    %2d. %s\n", index+1, text)
		}
	}
	os.Exit(exitCode)
}
