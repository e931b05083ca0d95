package daemon

import (
	"os"
	"runtime"
	"syscall"
)

// LimitMallocArenas replaces the process with one that has a single glibc arena, unless that is configured.
// Where Pebble's block cache uses malloc, each thread's arena keeps its own peak, so memory would
// grow with the thread count. glibc reads the limit only at start. Call it before handling signals.
func LimitMallocArenas() {
	const variable = "MALLOC_ARENA_MAX"
	if _, isSet := os.LookupEnv(variable); isSet || runtime.GOOS != "linux" {
		return
	}
	if executable, err := os.Executable(); err == nil {
		// After a failure the process continues, and only uses more memory.
		_ = syscall.Exec(executable, os.Args, append(os.Environ(), variable+"=1"))
	}
}
