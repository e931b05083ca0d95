package sandbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

const wasiModule = "wasi_snapshot_preview1"

// WASI error numbers.
const (
	errnoSuccess       = 0
	errnoBadDescriptor = 8
	errnoInvalid       = 28
	errnoNotSupported  = 58
)

const (
	clockRealtime   = 0
	lastStandardFD  = 2
	standardErrorFD = 2

	// The monotonic clock starts each invocation at the same value, later than
	// initialization, and advances with each read so that polling loops end.
	invocationStartNanos = 1_000_000_000
	clockReadNanos       = 1000

	maxFatalOutputBytes = 4096
	maxCrashLineBytes   = 256
)

// wasiState holds the buffers of the WASI functions.
type wasiState struct {
	// random is valid if callState.isRandomSeeded.
	random rand.ChaCha8
	// fatalOutput is standard error since the Go runtime began to report a crash.
	fatalOutput []byte
}

// wasiFunctions is WASI preview 1 with no arguments, environment, files or sockets.
var wasiFunctions = map[string]hostFunction{
	"args_get":          {"ii:i", returnErrno(errnoSuccess)},
	"args_sizes_get":    {"ii:i", (*instance).handleSizesGet},
	"environ_get":       {"ii:i", returnErrno(errnoSuccess)},
	"environ_sizes_get": {"ii:i", (*instance).handleSizesGet},
	"clock_time_get":    {"iIi:i", (*instance).handleClockTimeGet},
	"random_get":        {"ii:i", (*instance).handleRandomGet},
	"poll_oneoff":       {"iiii:i", (*instance).handlePoll},
	"fd_write":          {"iiii:i", (*instance).handleWrite},
	"proc_exit":         {"i:", (*instance).handleExit},
	"sched_yield":       {":i", returnErrno(errnoSuccess)},
	"clock_res_get":     {"ii:i", returnErrno(errnoNotSupported)},
	"proc_raise":        {"i:i", returnErrno(errnoNotSupported)},

	"fd_advise":               refuseDescriptor("iIIi"),
	"fd_allocate":             refuseDescriptor("iII"),
	"fd_close":                refuseDescriptor("i"),
	"fd_datasync":             refuseDescriptor("i"),
	"fd_fdstat_get":           refuseDescriptor("ii"),
	"fd_fdstat_set_flags":     refuseDescriptor("ii"),
	"fd_fdstat_set_rights":    refuseDescriptor("iII"),
	"fd_filestat_get":         refuseDescriptor("ii"),
	"fd_filestat_set_size":    refuseDescriptor("iI"),
	"fd_filestat_set_times":   refuseDescriptor("iIIi"),
	"fd_pread":                refuseDescriptor("iiiIi"),
	"fd_prestat_dir_name":     refuseDescriptor("iii"),
	"fd_prestat_get":          refuseDescriptor("ii"),
	"fd_pwrite":               refuseDescriptor("iiiIi"),
	"fd_read":                 refuseDescriptor("iiii"),
	"fd_readdir":              refuseDescriptor("iiiIi"),
	"fd_renumber":             refuseDescriptor("ii"),
	"fd_seek":                 refuseDescriptor("iIii"),
	"fd_sync":                 refuseDescriptor("i"),
	"fd_tell":                 refuseDescriptor("ii"),
	"path_create_directory":   refuseDescriptor("iii"),
	"path_filestat_get":       refuseDescriptor("iiiii"),
	"path_filestat_set_times": refuseDescriptor("iiiiIIi"),
	"path_link":               refuseDescriptor("iiiiiii"),
	"path_open":               refuseDescriptor("iiiiiIIii"),
	"path_readlink":           refuseDescriptor("iiiiii"),
	"path_remove_directory":   refuseDescriptor("iii"),
	"path_rename":             refuseDescriptor("iiiiii"),
	"path_symlink":            refuseDescriptor("iiiii"),
	"path_unlink_file":        refuseDescriptor("iii"),
	"sock_accept":             refuseDescriptor("iii"),
	"sock_recv":               refuseDescriptor("iiiiii"),
	"sock_send":               refuseDescriptor("iiiii"),
	"sock_shutdown":           refuseDescriptor("ii"),
}

func returnErrno(errno uint64) func(*instance, []uint64) {
	return func(_ *instance, stack []uint64) { stack[0] = errno }
}

func refuseDescriptor(parameters string) hostFunction {
	return hostFunction{parameters + ":i", returnErrno(errnoBadDescriptor)}
}

func (in *instance) handleSizesGet(stack []uint64) {
	clear(in.writeGuest(stack[0], 4))
	clear(in.writeGuest(stack[1], 4))
	stack[0] = errnoSuccess
}

func (in *instance) handleClockTimeGet(stack []uint64) {
	nanos := uint64(in.invocation.UnixNanos)
	if uint32(stack[0]) == clockRealtime {
		in.hasReadWallClock = true
	} else {
		in.elapsedNanos += clockReadNanos
		if nanos = in.elapsedNanos; in.host != nil {
			nanos += invocationStartNanos
		}
	}
	binary.LittleEndian.PutUint64(in.writeGuest(stack[2], 8), nanos)
	stack[0] = errnoSuccess
}

// getRandom seeds on first use. The hash separates this stream from any that the guest derives from the seed.
func (in *instance) getRandom() *rand.ChaCha8 {
	if !in.isRandomSeeded {
		in.random.Seed(sha256.Sum256(append([]byte("quorate sandbox random\x00"), in.invocation.Seed[:]...)))
		in.isRandomSeeded = true
	}
	return &in.random
}

func (in *instance) handleRandom(stack []uint64) {
	stack[0] = in.getRandom().Uint64()
}

func (in *instance) handleRandomGet(stack []uint64) {
	// ChaCha8.Read never fails.
	_, _ = in.getRandom().Read(in.writeGuest(stack[0], int(uint32(stack[1]))))
	stack[0] = errnoSuccess
}

// handlePoll supports the Go runtime's sleep: a first subscription with a
// relative timeout. It advances the monotonic clock and returns at once.
func (in *instance) handlePoll(stack []uint64) {
	const (
		subscriptionBytes, eventBytes = 48, 32
		userDataBytes                 = 8
		tagOffset, timeoutOffset      = 8, 24
		tagClock                      = 0
	)
	if uint32(stack[2]) == 0 {
		stack[0] = errnoInvalid
		return
	}
	subscription := [subscriptionBytes]byte(in.readGuest(stack[0], subscriptionBytes))
	if subscription[tagOffset] != tagClock {
		stack[0] = errnoNotSupported
		return
	}
	in.elapsedNanos += binary.LittleEndian.Uint64(subscription[timeoutOffset:])
	event := in.writeGuest(stack[1], eventBytes)
	clear(event)
	copy(event, subscription[:userDataBytes])
	binary.LittleEndian.PutUint32(in.writeGuest(stack[3], 4), 1)
	stack[0] = errnoSuccess
}

// handleWrite discards standard output and standard error, except for a crash report.
func (in *instance) handleWrite(stack []uint64) {
	const vectorBytes = 8
	descriptor := uint32(stack[0])
	if descriptor == 0 || descriptor > lastStandardFD {
		stack[0] = errnoBadDescriptor
		return
	}
	writtenBytes := uint32(0)
	vectors := in.readGuest(stack[1], min(uint64(uint32(stack[2]))*vectorBytes, math.MaxUint32))
	for ; len(vectors) > 0; vectors = vectors[vectorBytes:] {
		data := in.readGuest(uint64(binary.LittleEndian.Uint32(vectors)), uint64(binary.LittleEndian.Uint32(vectors[4:])))
		if descriptor == standardErrorFD {
			in.captureFatalOutput(data)
		}
		writtenBytes += uint32(len(data))
	}
	binary.LittleEndian.PutUint32(in.writeGuest(stack[3], 4), writtenBytes)
	stack[0] = errnoSuccess
}

// captureFatalOutput relies on the Go runtime writing the prefix of a report by itself.
func (in *instance) captureFatalOutput(data []byte) {
	if string(data) == "fatal error: " || string(data) == "panic: " {
		in.fatalOutput = append(in.fatalOutput[:0], data...)
	} else if len(in.fatalOutput) > 0 {
		in.fatalOutput = append(in.fatalOutput, data[:min(len(data), maxFatalOutputBytes-len(in.fatalOutput))]...)
	}
}

func (in *instance) handleExit(stack []uint64) {
	in.abortWith(in.describeCrash(fmt.Sprintf("module exited with status %d", int32(stack[0]))))
}

// describeCrash prefers the first line of the Go runtime's report to defaultMessage.
func (in *instance) describeCrash(defaultMessage string) *wire.Rejection {
	line, traceback, _ := bytes.Cut(in.fatalOutput, []byte("\n"))
	switch {
	case len(line) == 0:
		return &wire.Rejection{Code: execution.RejectionPanic, Message: defaultMessage}
	case bytes.HasPrefix(line, []byte("fatal error: ")) && isMemoryError(line):
		return &wire.Rejection{Code: execution.RejectionMemoryExhausted, Message: "module exceeded its memory limit"}
	case bytes.HasPrefix(line, []byte("panic: ")):
		return &wire.Rejection{Code: execution.RejectionPanic, Message: convertText(line, maxCrashLineBytes) + formatPanicLocation(traceback)}
	default:
		return &wire.Rejection{Code: execution.RejectionPanic, Message: convertText(line, maxCrashLineBytes)}
	}
}

// framePattern matches the file and line of a frame in a Go traceback.
var framePattern = regexp.MustCompile(`(?m)^\t(.+\.go:\d+)( \+0x[0-9a-f]+)?$`)

// formatPanicLocation locates a panic that the SDK cannot recover: one during initialization, or in another goroutine.
func formatPanicLocation(traceback []byte) string {
	for _, frame := range framePattern.FindAllSubmatch(traceback, -1) {
		if !bytes.HasPrefix(frame[1], []byte("runtime/")) && !bytes.HasPrefix(frame[1], []byte("internal/")) {
			return " (at " + convertText(frame[1], maxCrashLineBytes) + ")"
		}
	}
	return ""
}

func isMemoryError(line []byte) bool {
	return bytes.Contains(line, []byte("out of memory")) || bytes.Contains(line, []byte("cannot allocate memory")) ||
		bytes.Contains(line, []byte("stack overflow"))
}
