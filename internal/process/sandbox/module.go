package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

const (
	exportInitialize = "_initialize"
	exportDescribe   = "quorate_describe"
	exportWarm       = "quorate_warm"
	exportInvoke     = "quorate_invoke"

	// initializationFuelLimit applies to each of the three initialization exports.
	initializationFuelLimit = 10_000_000_000
	maxCompilationWorkers   = 8
)

var exportSignatures = []struct{ name, signature string }{
	{exportInitialize, ":"}, {exportDescribe, ":"}, {exportWarm, ":"}, {exportInvoke, "ii:"},
}

// image is the state from which every invocation starts.
type image struct {
	memory  []byte
	globals []uint64
}

// compiledModule is a module's code and image. It is immutable once compileModule returns.
type compiledModule struct {
	options Options
	runtime wazero.Runtime
	// engineCache is nil without a cache directory.
	engineCache      wazero.CompilationCache
	code             wazero.CompiledModule
	globalExports    []string
	reservedBytes    int
	lineTableOffset  int
	memoryLimitPages uint32
	fuelLimit        uint64
	instructionLimit uint64
	manifest         []byte
	name             string
	handlerNames     []string
	image            image
	state            packageState
	// listingFailure is set if the guest failed to list its package state, which is then not checked.
	listingFailure *wire.Rejection
	// definitions holds the results of define_struct, whose arguments had definitionBytes.
	definitions     []definition
	definitionBytes int
	// hasReferenceTables is false during initialization.
	hasReferenceTables bool
}

// compileModule instruments artifact.Wasm, unless instrumented is given, and compiles and initializes it.
func compileModule(ctx context.Context, artifact *wire.Artifact, instrumented *rewrite.Module, options Options) (_ *compiledModule, err error) {
	if instrumented == nil {
		if instrumented, err = instrumentWithCache(artifact, options.CacheDirectory); err != nil {
			return nil, err
		}
	}
	m := &compiledModule{
		options:          options,
		globalExports:    instrumented.GlobalExports,
		reservedBytes:    instrumented.ReservedBytes,
		lineTableOffset:  instrumented.LineTableOffset,
		memoryLimitPages: artifact.MemoryLimitPages,
		fuelLimit:        artifact.FuelLimit,
		instructionLimit: parseInstructionLimit(artifact.Wasm),
	}
	if err := m.compileWithCache(ctx, instrumented.Wasm); err != nil {
		return nil, err
	}
	if err = m.link(ctx); err == nil {
		err = m.captureImage(ctx, instrumented.Data)
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func instrumentArtifact(artifact *wire.Artifact) (*rewrite.Module, error) {
	if err := validateArtifact(artifact); err != nil {
		return nil, err
	}
	instrumented, err := rewrite.Instrument(artifact.Wasm, artifact.MemoryLimitPages)
	if err != nil {
		return nil, newModuleError("%w", err)
	}
	for _, imported := range instrumented.Imports {
		if _, exists := guestModules[imported.Module][imported.Name]; !exists {
			return nil, newModuleError("unknown import %q of module %q", imported.Name, imported.Module)
		}
	}
	if !instrumented.ReplacesRandom {
		return nil, newModuleError("no function is named runtime.rand: build with the Go toolchain, without -ldflags=-s")
	}
	return instrumented, nil
}

// compileWithCache treats every failure of the cache as a miss.
func (m *compiledModule) compileWithCache(ctx context.Context, wasm []byte) error {
	if m.options.CacheDirectory != "" {
		err := useCacheEntry(ctx, m.options.CacheDirectory, wasm, func(directory string) (err error) {
			if m.engineCache, err = wazero.NewCompilationCacheWithDir(directory); err != nil {
				return err
			}
			return m.compile(ctx, wasm)
		})
		if err != nil && !errors.Is(err, ErrInvalidModule) && ctx.Err() == nil {
			m.options.Logger.Warn("compilation cache is unusable", "error", err)
		}
		if m.code != nil {
			return nil
		}
	}
	return m.compile(ctx, wasm)
}

func (m *compiledModule) compile(ctx context.Context, wasm []byte) error {
	config := wazero.NewRuntimeConfig()
	if m.options.useInterpreter {
		config = wazero.NewRuntimeConfigInterpreter()
	}
	config = config.WithCoreFeatures(api.CoreFeaturesV2 &^ api.CoreFeatureSIMD).WithDebugInfoEnabled(false)
	if m.engineCache != nil {
		config = config.WithCompilationCache(m.engineCache)
	}
	m.runtime = wazero.NewRuntimeWithConfig(ctx, config)
	workerCount := min(runtime.GOMAXPROCS(0), maxCompilationWorkers)
	code, err := m.runtime.CompileModule(experimental.WithCompilationWorkers(ctx, workerCount), wasm)
	if err == nil {
		m.code = code
		return nil
	}
	m.close()
	m.engineCache = nil
	// wazero reports validation errors, which begin with "invalid", as plain text.
	if strings.Contains(err.Error(), "invalid ") || strings.Contains(err.Error(), "export[") {
		return newModuleError("%w", err)
	}
	return fmt.Errorf("compile module: %w", err)
}

// link checks the signatures of imports and exports, and provides the imports.
func (m *compiledModule) link(ctx context.Context) error {
	for _, expected := range exportSignatures {
		if definition := m.code.ExportedFunctions()[expected.name]; definition == nil || !hasSignature(definition, expected.signature) {
			return newModuleError("export %s is missing or has the wrong type: the module must use the SDK", expected.name)
		}
	}
	for _, definition := range m.code.ImportedFunctions() {
		moduleName, name, _ := definition.Import()
		if moduleName != rewrite.HostModule && !hasSignature(definition, guestModules[moduleName][name].signature) {
			return newModuleError("import %q of module %q has the wrong type", name, moduleName)
		}
	}
	return errors.Join(
		instantiateHostModule(ctx, m.runtime, abiModule, abiFunctions),
		instantiateHostModule(ctx, m.runtime, wasiModule, wasiFunctions),
		instantiateHostModule(ctx, m.runtime, rewrite.HostModule, instrumentationFunctions))
}

func hasSignature(definition api.FunctionDefinition, signature string) bool {
	parameters, results, _ := strings.Cut(signature, ":")
	return slices.Equal(definition.ParamTypes(), parseTypes(parameters)) && slices.Equal(definition.ResultTypes(), parseTypes(results))
}

// captureImage runs the initialization exports, with time and seed zero.
func (m *compiledModule) captureImage(ctx context.Context, data []rewrite.DataSegment) error {
	in, err := newInstance(m)
	if err != nil {
		return err
	}
	defer in.close()
	in.Context = ctx
	for _, segment := range data {
		copy(in.memory.guest[segment.Address:], segment.Bytes)
	}
	for _, name := range []string{exportInitialize, exportDescribe, exportWarm} {
		outcome, err := in.call(in.engineModule.ExportedFunction(name), &execution.Invocation{}, nil, initializationFuelLimit)
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", name, err)
		case outcome.Rejection != nil:
			return newModuleError("%s failed: %s", name, outcome.Rejection.Message)
		case name == exportDescribe:
			m.manifest = outcome.Result
		}
	}
	manifest := &wire.Manifest{}
	if err := manifest.UnmarshalVT(m.manifest); err != nil || len(m.manifest) == 0 {
		return newModuleError("%s returned no valid manifest", exportDescribe)
	}
	m.name = manifest.Module
	for _, handler := range manifest.Handlers {
		m.handlerNames = append(m.handlerNames, manifest.Module+"."+handler.Name)
	}
	m.markReferenceTables(manifest)
	m.image.memory = bytes.Clone(in.memory.guest)
	for _, global := range in.globals {
		m.image.globals = append(m.image.globals, global.Get())
	}
	return m.listPackageState(in)
}

// instantiate returns an instance in the state of the image.
func (m *compiledModule) instantiate() (*instance, error) {
	in, err := newInstance(m)
	if err != nil {
		return nil, err
	}
	if _, ok := in.engineModule.Memory().Grow(uint32((len(m.image.memory) - len(in.memory.guest)) / rewrite.PageBytes)); !ok {
		in.close()
		return nil, fmt.Errorf("grow guest memory to the image's %d bytes", len(m.image.memory))
	}
	in.memory.load(m.image.memory)
	in.restoreGlobals()
	return in, nil
}

// close releases the code. Its errors come only from closing files, and the guest has none.
func (m *compiledModule) close() {
	_ = m.runtime.Close(context.Background())
	if m.engineCache != nil {
		_ = m.engineCache.Close(context.Background())
	}
}
