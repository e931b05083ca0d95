// Command cachemiss is a test module whose handlers loop over loads from 16 MiB of memory.
package main

import "github.com/nivara-health/quorate/sdk"

// Request is the request and the result of the handler.
type Request struct {
	ID      string `quorate:"1,id"`
	Padding string `quorate:"2,padding,optional"`
}

const indexCount = 1 << 22

// next is filled during initialization, so that every instruction of a run belongs to the loop.
var next = make([]uint32, indexCount)

func init() {
	for index := range next {
		next[index] = (uint32(index)*1664525 + 1013904223) % indexCount
	}
}

func followIndexes(_ *sdk.Context, request Request) (Request, error) {
	for index := uint32(0); index < indexCount; {
		index = next[next[next[next[index]]]]
	}
	return request, nil
}

// searchRecords treats next as records of about 200 bytes, and reads one word of each, in order.
func searchRecords(_ *sdk.Context, request Request) (Request, error) {
	for {
		for index := 0; index < indexCount; index += 40 + index%23 {
			if next[index] == indexCount {
				return request, nil
			}
		}
	}
}

var subject = sdk.NewEntityType("subject")

func init() {
	sdk.Register(&sdk.Module{
		Name: "cachemiss", EntityTypes: []*sdk.EntityType{subject},
		Handlers: []sdk.Handler{
			sdk.Command("follow_indexes", followIndexes, subject.Declare("{id}")),
			sdk.Command("search_records", searchRecords, subject.Declare("{id}")),
		},
	})
}

func main() {}
