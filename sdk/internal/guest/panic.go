package guest

import (
	"runtime"
	"strconv"
	"strings"
)

const (
	sdkPackagePath  = "github.com/nivara-health/quorate/sdk"
	maxStackFrames  = 32
	maxReportFrames = 6
	// maxPanicBytes keeps the location within the length at which the sandbox truncates a message.
	maxPanicBytes = 256
)

// describePanic appends to message the file and line of the panic and its callers, innermost
// first, without the frames of the runtime and the SDK. It must be called from a deferred function.
// The text is the same on every replica: the Wasm bytes contain the paths.
func describePanic(message string) *Rejection {
	if len(message) > maxPanicBytes {
		message = truncateText(message, maxPanicBytes)
	}
	var programCounters [maxStackFrames]uintptr
	frames := runtime.CallersFrames(programCounters[:runtime.Callers(0, programCounters[:])])
	var locations []string
	for hasMore := true; hasMore && len(locations) < maxReportFrames; {
		var frame runtime.Frame
		frame, hasMore = frames.Next()
		if frame.Function == sdkPackagePath+"/internal/guest.(*Handler).Invoke" {
			break
		}
		if !isInternalFunction(frame.Function) {
			locations = append(locations, frame.File+":"+strconv.Itoa(frame.Line))
		}
	}
	if len(locations) > 0 {
		message += " (at " + strings.Join(locations, ", ") + ")"
	}
	return &Rejection{CodeHandlerPanic, message}
}

func isInternalFunction(name string) bool {
	for _, prefix := range [...]string{"runtime.", "internal/runtime/", sdkPackagePath + ".", sdkPackagePath + "/"} {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}
