package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/handlerlog"
	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

// DefaultMaxPrograms is the default of Options.MaxPrograms.
const DefaultMaxPrograms = 32

// Options configures a Loader. The zero value is valid.
type Options struct {
	// CacheDirectory keeps native code across restarts. Processes may share it.
	// If it is empty, every load compiles.
	CacheDirectory string
	// CompilerArguments make this executable call ServeCompiler. With them and a CacheDirectory,
	// Verify and Preload compile in a child process on Linux, unless no program is loaded yet.
	CompilerArguments []string
	// Logger receives the loader's own events. Nil discards them.
	Logger *slog.Logger
	// WriteHandlerLog, if set, is called concurrently with the messages and
	// panics of handlers, which may contain patient data.
	WriteHandlerLog func(handlerlog.Record)
	// MaxPrograms bounds the loaded programs, and each module after the first adds one to it.
	// The least recently used program is evicted, but never the most recently used one of a module.
	MaxPrograms int

	useInterpreter bool
	// useFullReset copies the whole image after each invocation. It is slower and
	// exists so that tests can check the card table against it (journal/execution-model.md).
	useFullReset bool
}

func (o Options) applyDefaults() Options {
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.MaxPrograms = cmp.Or(max(o.MaxPrograms, 0), DefaultMaxPrograms)
	return o
}

// Loader implements execution.Loader.
type Loader struct {
	options Options
	// ctx is cancelled by Close, while it holds mutex.
	ctx    context.Context
	cancel context.CancelFunc
	loads  sync.WaitGroup

	mutex    sync.Mutex
	entries  map[execution.CodeHash]*loaderEntry
	useCount uint64
}

// loaderEntry is a program that is loading or loaded. A failed load leaves no entry.
type loaderEntry struct {
	// done is closed once program or err is set.
	done    chan struct{}
	program *program
	err     error
	lastUse uint64
	// childContext is cancelled once the load must not wait for a child process.
	childContext context.Context
	cancelChild  context.CancelFunc
}

var _ execution.Loader = (*Loader)(nil)

// NewLoader returns a Loader, which the caller must Close.
func NewLoader(options Options) *Loader {
	ctx, cancel := context.WithCancel(context.Background())
	return &Loader{options: options.applyDefaults(), ctx: ctx, cancel: cancel, entries: map[execution.CodeHash]*loaderEntry{}}
}

// Close cancels loads, waits for invocations in progress and releases the cached programs.
func (l *Loader) Close() {
	l.mutex.Lock()
	l.cancel()
	l.mutex.Unlock()
	l.loads.Wait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range l.entries {
		entry.program.pool.close()
	}
	clear(l.entries)
}

// Verify loads artifact, which checks its code and that its manifest is the code's own.
func (l *Loader) Verify(artifact *wire.Artifact) error {
	if err := rewrite.CheckLocalCounts(artifact.Wasm); err != nil {
		return newModuleError("%w", err)
	}
	_, err := l.waitForProgram(execution.ComputeCodeHash(artifact), func() (*wire.Artifact, error) { return artifact, nil }, false)
	return err
}

// Preload implements execution.Loader.
func (l *Loader) Preload(codeHash execution.CodeHash, artifact *wire.Artifact) {
	entry, _, isNew := l.getOrCreateEntry(codeHash)
	if !isNew {
		return
	}
	go func() {
		l.loadEntry(entry, codeHash, func() (*wire.Artifact, error) { return artifact, nil })
		if entry.err != nil && l.ctx.Err() == nil {
			l.options.Logger.Error("module preload failed", "code_hash", fmt.Sprintf("%x", codeHash), "error", entry.err)
		}
	}()
}

// IsLoaded implements execution.Loader.
func (l *Loader) IsLoaded(codeHash execution.CodeHash) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := l.entries[codeHash]
	if entry == nil {
		return false
	}
	// Only an active version, or one that is being deployed, is asked for.
	l.recordUse(entry)
	return entry.program != nil
}

// Load implements execution.Loader. It calls readArtifact on the calling goroutine.
func (l *Loader) Load(codeHash execution.CodeHash, readArtifact func() (*wire.Artifact, error)) (execution.Program, error) {
	return l.waitForProgram(codeHash, readArtifact, true)
}

func (l *Loader) waitForProgram(codeHash execution.CodeHash, readArtifact func() (*wire.Artifact, error), isUrgent bool) (execution.Program, error) {
	entry, loaded, isNew := l.getOrCreateEntry(codeHash)
	switch {
	case loaded != nil:
		return loaded, nil
	case entry == nil:
		return nil, errClosed
	case isUrgent:
		entry.cancelChild()
	}
	if isNew {
		l.loadEntry(entry, codeHash, readArtifact)
	}
	if <-entry.done; entry.err != nil {
		return nil, entry.err
	}
	return entry.program, nil
}

// getOrCreateEntry returns a nil entry after Close. If isNew, the caller must call loadEntry.
func (l *Loader) getOrCreateEntry(codeHash execution.CodeHash) (entry *loaderEntry, loaded *program, isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry = l.entries[codeHash]; entry == nil {
		if l.ctx.Err() != nil {
			return nil, nil, false
		}
		entry, isNew = &loaderEntry{done: make(chan struct{})}, true
		if entry.childContext, entry.cancelChild = context.WithCancel(l.ctx); !l.shouldCompileInChild() {
			entry.cancelChild()
		}
		l.entries[codeHash] = entry
		l.loads.Add(1)
	}
	l.recordUse(entry)
	return entry, entry.program, isNew
}

// recordUse requires the mutex.
func (l *Loader) recordUse(entry *loaderEntry) {
	l.useCount++
	entry.lastUse = l.useCount
}

// shouldCompileInChild requires the mutex. Without a loaded program, compiling delays no command.
func (l *Loader) shouldCompileInChild() bool {
	for _, entry := range l.entries {
		if entry.program != nil {
			return runningExecutable != "" && l.options.CompilerArguments != nil && l.options.CacheDirectory != ""
		}
	}
	return false
}

func (l *Loader) loadEntry(entry *loaderEntry, codeHash execution.CodeHash, readArtifact func() (*wire.Artifact, error)) {
	defer l.loads.Done()
	defer entry.cancelChild()
	loaded, err := l.loadProgram(entry.childContext, codeHash, readArtifact)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry.program, entry.err = loaded, err; err != nil {
		delete(l.entries, codeHash)
	} else {
		l.recordUse(entry)
		l.evictProgram()
	}
	close(entry.done)
}

func (l *Loader) loadProgram(childContext context.Context, codeHash execution.CodeHash, readArtifact func() (*wire.Artifact, error)) (*program, error) {
	start := time.Now()
	artifact, err := readArtifact()
	if err != nil {
		return nil, err
	}
	if actual := execution.ComputeCodeHash(artifact); actual != codeHash {
		return nil, fmt.Errorf("artifact has code hash %x, expected %x", actual, codeHash)
	}
	var instrumented *rewrite.Module
	if childContext.Err() == nil {
		instrumented = compileInChild(childContext, artifact, l.options)
	}
	module, err := compileModule(l.ctx, artifact, instrumented, l.options)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(module.manifest, artifact.Manifest) {
		module.close()
		return nil, newModuleError("manifest differs from the one that %s returns", exportDescribe)
	}
	l.options.Logger.Info("module loaded", "code_hash", fmt.Sprintf("%x", codeHash), "duration", time.Since(start), "in_child", instrumented != nil)
	return newProgram(module), nil
}

// evictProgram follows the load of one program, and requires the mutex.
func (l *Loader) evictProgram() {
	loadedCount, lastUseByModule := 0, map[string]uint64{}
	for _, entry := range l.entries {
		if entry.program != nil {
			module := entry.program.pool.module.name
			loadedCount, lastUseByModule[module] = loadedCount+1, max(lastUseByModule[module], entry.lastUse)
		}
	}
	if loadedCount < l.options.MaxPrograms+len(lastUseByModule) {
		return
	}
	var oldestHash execution.CodeHash
	oldestUse := l.useCount
	for codeHash, entry := range l.entries {
		if entry.program != nil && entry.lastUse < min(oldestUse, lastUseByModule[entry.program.pool.module.name]) {
			oldestHash, oldestUse = codeHash, entry.lastUse
		}
	}
	delete(l.entries, oldestHash)
}
