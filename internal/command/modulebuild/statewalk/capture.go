//go:build wasip1

package statewalk

import (
	"runtime"
	"weak"
)

// maxCaptureCount bounds the captures of one name, which a loop may create.
const maxCaptureCount = 1000

// capture refers to a variable or a receiver, without keeping it alive. getPointer returns nil once it has been collected.
type capture struct {
	name       string
	getPointer func() any
}

var (
	captures []capture
	// captureCounts is nil after initialization.
	captureCounts = map[string]int{}
)

// EndCaptures follows the initialization of the main package, so that a handler's Capture costs only a call.
func EndCaptures() { captureCounts = nil }

// Capture adds the memory that is reachable from pointer to the state, if anything still refers to it after initialization.
func Capture[T any](name string, pointer *T) *T {
	if captureCounts != nil && captureCounts[name] < maxCaptureCount {
		captureCounts[name]++
		reference := weak.Make(pointer)
		captures = append(captures, capture{name, func() any {
			if value := reference.Value(); value != nil {
				return value
			}
			return nil
		}})
	}
	return pointer
}

func visitCaptures(walker *Walker) {
	if len(captures) > 0 {
		runtime.GC()
	}
	for _, captured := range captures {
		if pointer := captured.getPointer(); pointer != nil {
			walker.VisitVariable(captured.name, pointer)
		}
	}
}
