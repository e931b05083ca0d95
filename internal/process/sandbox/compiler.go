package sandbox

// A node that serves one version compiles the next in a child process, which runs only on idle
// CPUs. In the node's own process, the compiler and its garbage would compete with the
// apply loops, and goroutines have no priority (journal/deployment-cost.md).
//
// The child instruments the module and fills the cache, and executes no guest code.
// After any failure of it, the node compiles the module itself.

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

const (
	// A child that gets less than busyCoreShare of a core in compilerRunTime is stopped for compilerPauseTime.
	// The last idle CPU time of a busy machine is not free: it shares a core or a quota with the node.
	busyCoreShare     = 0.75
	compilerRunTime   = 20 * time.Millisecond
	compilerPauseTime = 40 * time.Millisecond
	// A child that has had less than starvedCoreShare of a core, over at least minStarvationTime of
	// running, is starved. One of normal priority replaces it, with 1/compilerCPUDivisor of the CPUs.
	starvedCoreShare   = 0.08
	minStarvationTime  = 500 * time.Millisecond
	compilerCPUDivisor = 4
)

var errCompilerStarved = errors.New("no CPU is idle")

type compilerRequest struct {
	Artifact       []byte
	CacheDirectory string
	IsIdlePriority bool
}

// ServeCompiler is the child process of Options.CompilerArguments.
func ServeCompiler(ctx context.Context, input io.Reader, output io.Writer) error {
	var request compilerRequest
	if err := gob.NewDecoder(input).Decode(&request); err != nil {
		return fmt.Errorf("decode the compiler's request: %w", err)
	}
	if !request.IsIdlePriority {
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)/compilerCPUDivisor, 1))
	} else if err := setIdlePriority(); err != nil {
		return err
	}
	artifact := &wire.Artifact{}
	if err := artifact.UnmarshalVTUnsafe(request.Artifact); err != nil {
		return fmt.Errorf("decode artifact: %w", err)
	}
	instrumented, err := instrumentWithCache(artifact, request.CacheDirectory)
	if err != nil {
		return err
	}
	m := &compiledModule{options: Options{CacheDirectory: request.CacheDirectory}.applyDefaults()}
	if err := m.compileWithCache(ctx, instrumented.Wasm); err != nil {
		return err
	}
	m.close()
	return gob.NewEncoder(output).Encode(instrumented)
}

// compileInChild returns the instrumented module, whose native code is then in the cache, or nil.
func compileInChild(ctx context.Context, artifact *wire.Artifact, options Options) *rewrite.Module {
	request := compilerRequest{Artifact: wire.Marshal(artifact), CacheDirectory: options.CacheDirectory, IsIdlePriority: true}
	instrumented, err := runCompiler(ctx, options.CompilerArguments, request)
	if errors.Is(err, errCompilerStarved) {
		options.Logger.Info("compiling a module at normal priority, because no CPU is idle")
		request.IsIdlePriority = false
		instrumented, err = runCompiler(ctx, options.CompilerArguments, request)
	}
	if err != nil && ctx.Err() == nil {
		options.Logger.Warn("the compiler process failed; compiling in the node's process", "error", err)
	}
	return instrumented
}

func runCompiler(ctx context.Context, arguments []string, request compilerRequest) (*rewrite.Module, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var diagnostics bytes.Buffer
	child := exec.CommandContext(ctx, runningExecutable, arguments...)
	child.Args[0], child.Stderr, child.SysProcAttr = os.Args[0], &diagnostics, getChildAttributes()
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := child.Start(); err != nil {
		return nil, err
	}
	if request.IsIdlePriority {
		go func() {
			if err := paceCompiler(ctx, child.Process); err != nil {
				cancel(err)
			}
		}()
	}
	// A starved child is slow to exit, so a cancellation does not wait for it.
	context.AfterFunc(ctx, func() { _, _ = input.Close(), output.Close() })
	instrumented := &rewrite.Module{}
	err := gob.NewEncoder(input).Encode(request)
	if err == nil {
		err = gob.NewDecoder(output).Decode(instrumented)
	}
	if err != nil && ctx.Err() == nil {
		cancel(nil)
		err = errors.Join(err, child.Wait())
		return nil, fmt.Errorf("%w: %.500s", err, diagnostics.Bytes())
	}
	go func() { _ = child.Wait() }()
	if err != nil {
		return nil, context.Cause(ctx)
	}
	return instrumented, nil
}

// paceCompiler returns when ctx or the child ends, or with errCompilerStarved.
func paceCompiler(ctx context.Context, child *os.Process) error {
	var runTime, previousCPUTime time.Duration
	for start := time.Now(); delay.SleepFor(ctx, compilerRunTime); start = time.Now() {
		cpuTime, isRunning := getCPUTime(child.Pid)
		elapsed := time.Since(start)
		switch runTime += elapsed; {
		case !isRunning:
			return nil
		case runTime >= minStarvationTime && cpuTime.Seconds() < starvedCoreShare*runTime.Seconds():
			return errCompilerStarved
		case (cpuTime - previousCPUTime).Seconds() < busyCoreShare*elapsed.Seconds():
			// A signal fails only once the child has ended.
			_ = child.Signal(syscall.SIGSTOP)
			delay.SleepFor(ctx, compilerPauseTime)
			_ = child.Signal(syscall.SIGCONT)
		}
		previousCPUTime = cpuTime
	}
	return nil
}
