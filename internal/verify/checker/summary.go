package checker

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// PrintSummary prints how often each fault ran, the answers that clients got, and the result of each check.
func PrintSummary(output io.Writer, history *History, report Report) {
	faultCounts, answerCounts := map[string]int{}, map[string]int{}
	for _, fault := range history.Faults {
		faultCounts[fault.Name]++
	}
	var slowestRefusal time.Duration
	for _, attempt := range history.Attempts {
		answerCounts[cmp.Or(string(attempt.Code), "ok")]++
		if attempt.IsToMinority {
			slowestRefusal = max(slowestRefusal, attempt.End-attempt.Start)
		}
	}
	fmt.Fprintln(output, "\nFaults")
	for _, name := range GetFaultNames() {
		fmt.Fprintf(output, "  %-16s %8d\n", name, faultCounts[name])
	}
	fmt.Fprintln(output, "Attempts")
	for _, code := range slices.Sorted(maps.Keys(answerCounts)) {
		fmt.Fprintf(output, "  %-16s %8d\n", code, answerCounts[code])
	}
	fmt.Fprintln(output, "Checks")
	for _, result := range report {
		verdict := "passed"
		if result.ViolationCount > 0 {
			verdict = fmt.Sprintf("FAILED %d times", result.ViolationCount)
		} else if result.SubjectCount == 0 {
			verdict = "not exercised"
		}
		fmt.Fprintf(output, "  %-16s %8d %-32s %s\n", result.Name, result.SubjectCount, result.Subject, verdict)
		for _, message := range result.Messages {
			fmt.Fprintf(output, "      %s\n", message)
		}
	}
	if slowestRefusal > 0 {
		fmt.Fprintf(output, "The slowest answer of a minority took %.2f s.\n", slowestRefusal.Seconds())
	}
}
