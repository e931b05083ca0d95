// Command cachemiss is a test module whose handler loops over dependent loads from 16 MiB of memory.
package main

import "github.com/nivara-health/quorate/sdk"

// Request is the request and the result of the handler.
type Request struct {
	ID string `quorate:"1,id"`
}

func followIndexes(_ *sdk.Context, request Request) (Request, error) {
	const indexCount = 1 << 22
	next := make([]uint32, indexCount)
	for index := range next {
		next[index] = (uint32(index)*1664525 + 1013904223) % indexCount
	}
	for index := uint32(0); index < indexCount; {
		index = next[next[next[next[index]]]]
	}
	return request, nil
}

// addColumns adds one column of 32,768 amounts to another, 100 times.
func addColumns(_ *sdk.Context, request Request) (Request, error) {
	totals, amounts := make([]int64, 1<<15), make([]int64, 1<<15)
	for range 100 {
		for index := range totals {
			totals[index] += amounts[index]
		}
	}
	return request, nil
}

// countSamples sorts 8 million samples into a histogram of 1 MiB.
func countSamples(_ *sdk.Context, request Request) (Request, error) {
	counts, sample := make([]uint32, 1<<18), uint32(0)
	for range 8_000_000 {
		sample = sample*1664525 + 1013904223
		counts[sample>>14]++
	}
	return request, nil
}

var subject = sdk.NewEntityType("subject")

func init() {
	sdk.Register(&sdk.Module{
		Name: "cachemiss", EntityTypes: []*sdk.EntityType{subject},
		Handlers: []sdk.Handler{sdk.Command("follow_indexes", followIndexes, subject.Declare("{id}")),
			sdk.Command("count_samples", countSamples, subject.Declare("{id}")),
			sdk.Command("add_columns", addColumns, subject.Declare("{id}"))},
	})
}

func main() {}
