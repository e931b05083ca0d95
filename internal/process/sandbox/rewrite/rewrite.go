// Package rewrite instruments a WebAssembly module so that it runs
// deterministically, within limits, and can be reset cheaply.
//
// The output meters fuel and call depth, canonicalizes NaNs, records its writes
// in a card table and its loads in a line table, and exports its mutable globals. The rewriter checks every
// index, so that guest code cannot name what it adds; type checking is left to
// the engine that compiles the output.
//
// Before that, restructure.go, frame.go and simplify.go optimize the code that
// the Go compiler emits. Isolation and determinism do not depend on them.
//
// Any change to the fuel that a module consumes needs a new sandbox version.
package rewrite

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
)

const (
	// PageBytes is the size of a Wasm page.
	PageBytes = 1 << 16
	// MaxMemoryPages is the greatest memory limit: 1 GiB.
	MaxMemoryPages = 1 << 14
	// MaxCallDepth is below the 2,000 frames of wazero's interpreter.
	MaxCallDepth = 1900
	// maxWorkerCount goroutines rewrite the functions. The output does not depend on their number.
	maxWorkerCount = 8
)

// Names that the output imports and exports.
const (
	// HostModule provides the two added imports.
	HostModule = "quorate_sandbox"
	// CheckpointImport, of type (i64) -> (), is called when the fuel global is
	// negative or when its argument, the remaining call depth, is.
	CheckpointImport = "checkpoint"
	// RandomImport, of type () -> i64, replaces the generator behind Go's
	// math/rand and map order, whose state would be part of the memory image.
	RandomImport = "random"
	// FuelExport is the i64 global from which fuel is subtracted.
	FuelExport = "quorate_sandbox.fuel"

	memoryExport     = "quorate_sandbox.memory"
	addedImportCount = 2
)

// Import is a function that the input imports.
type Import struct {
	Module, Name string
	typeIndex    uint32
}

// DataSegment is initial content of guest memory.
type DataSegment struct {
	Address uint32
	Bytes   []byte
}

// Module is an instrumented module.
type Module struct {
	// Wasm has no data segments: the host copies Data into guest memory.
	Wasm []byte
	// Data aliases the input.
	Data    []DataSegment
	Imports []Import
	// GlobalExports names the input's mutable globals.
	GlobalExports []string
	// ReservedBytes of linear memory hold the card table and, from LineTableOffset, the line table. Guest address 0 follows them.
	ReservedBytes, LineTableOffset int
	// ReplacesRandom reports whether the input named a runtime.rand function, which now calls RandomImport.
	ReplacesRandom bool
}

// layout holds the indices and addresses that instrumented code refers to.
type layout struct {
	reservedBytes, lineTableOffset int64
	fuelGlobal                     int64
	// firstDepthType begins a copy of the input's types with the call depth as last parameter.
	firstDepthType     int64
	checkpointFunction int64
	firstDefined       int64
	firstHelper        int64
}

// Instrument rewrites wasm for a guest memory of at most memoryLimitPages.
// The host's allocator must enforce that limit.
func Instrument(wasm []byte, memoryLimitPages uint32) (*Module, error) {
	m, err := decodeModule(wasm)
	if err != nil {
		return nil, err
	}
	if memoryLimitPages == 0 || memoryLimitPages < m.initialPages || memoryLimitPages > MaxMemoryPages {
		return nil, fmt.Errorf("memory limit of %d pages is out of range [%d, %d]",
			memoryLimitPages, max(m.initialPages, 1), MaxMemoryPages)
	}
	cardTableBytes := (int64(memoryLimitPages) + CardBytes - 1) / CardBytes * PageBytes
	l := &layout{
		// An empty copy can mark the line after the last.
		reservedBytes:      cardTableBytes + (int64(memoryLimitPages)/LineBytes+1)*PageBytes,
		lineTableOffset:    cardTableBytes,
		fuelGlobal:         int64(len(m.globals)),
		firstDepthType:     int64(len(m.types)),
		checkpointFunction: int64(len(m.imports)),
		firstDefined:       int64(len(m.imports) + addedImportCount),
		firstHelper:        int64(len(m.imports) + addedImportCount + len(m.bodies)),
	}
	e := &encoder{layout: l, module: m}
	e.addTypesAndImports()
	if err := e.addFunctions(); err != nil {
		return nil, err
	}
	e.addTableAndMemory()
	globalExports := e.addGlobals()
	return &Module{
		Wasm: e.encodeModule(), Data: m.data, Imports: m.imports,
		GlobalExports: globalExports, ReservedBytes: int(l.reservedBytes), LineTableOffset: int(cardTableBytes),
		ReplacesRandom: e.replacesRandom,
	}, nil
}

// encoder collects the sections of the output.
type encoder struct {
	*layout
	module         *module
	replacesRandom bool
	sections       [sectionCode + 1]struct {
		entryCount int
		content    []byte
	}
}

// addEntry appends the concatenation of parts to a section and returns its index there.
func (e *encoder) addEntry(sectionID int, parts ...[]byte) int {
	section := &e.sections[sectionID]
	for _, part := range parts {
		section.content = append(section.content, part...)
	}
	section.entryCount++
	return section.entryCount - 1
}

func (e *encoder) addType(s signature) int {
	return e.addEntry(sectionType, appendSized([]byte{typeFunction}, s.parameters), appendSized(nil, s.results))
}

func (e *encoder) addImport(moduleName, name string, typeIndex int) {
	e.addEntry(sectionImport, appendSized(nil, moduleName), appendSized(nil, name), appendUnsigned([]byte{kindFunction}, typeIndex))
}

func (e *encoder) addExport(name string, kind byte, index int) {
	e.addEntry(sectionExport, appendSized(nil, name), appendUnsigned([]byte{kind}, index))
}

// addFunction returns the index of the new function.
func (e *encoder) addFunction(typeIndex int, body []byte) int {
	e.addEntry(sectionFunction, appendUnsigned(nil, typeIndex))
	return int(e.firstDefined) + e.addEntry(sectionCode, appendUnsigned(nil, len(body)), body)
}

func (e *encoder) addTypesAndImports() {
	for _, s := range e.module.types {
		e.addType(s)
	}
	for _, s := range e.module.types {
		e.addType(signature{slices.Concat(s.parameters, []byte{typeI64}), s.results})
	}
	for _, imported := range e.module.imports {
		e.addImport(imported.Module, imported.Name, int(imported.typeIndex))
	}
	e.addImport(HostModule, CheckpointImport, e.addType(signature{parameters: []byte{typeI64}}))
	e.addImport(HostModule, RandomImport, e.addType(signature{results: []byte{typeI64}}))
}

// rewriteFunctions returns the new body of each defined function, or the error of the first invalid one.
func (e *encoder) rewriteFunctions() ([][]byte, error) {
	m := e.module
	randomIndex := m.findFunction("runtime.rand")
	deferReturnCall := instruction{opCall, -1}
	if index := m.findFunction("runtime.deferreturn"); index >= 0 {
		deferReturnCall.immediate = int64(len(m.imports) + index)
	}
	bodies, failures := make([][]byte, len(m.functionTypes)), make([]error, len(m.functionTypes))
	workerCount := min(runtime.GOMAXPROCS(0), maxWorkerCount)
	var workers sync.WaitGroup
	for firstIndex := range workerCount {
		workers.Go(func() {
			var instructions []instruction
			var body []byte
			for index := firstIndex; index < len(bodies); index += workerCount {
				f := m.decodeFunction(&reader{data: m.bodies[index], err: &failures[index]}, m.types[m.functionTypes[index]], instructions)
				if failures[index] != nil {
					return
				}
				instructions = f.instructions
				if index == randomIndex && len(m.globals) > 0 {
					body, e.replacesRandom = e.buildRandomFunction(), true
				} else {
					restructure(f, deferReturnCall)
					expandBulkOperations(f)
					invertExits(f)
					simplifyConditions(f)
					body = e.instrumentFunction(f, body)
				}
				bodies[index] = slices.Clone(body)
			}
		})
	}
	workers.Wait()
	for index, err := range failures {
		if err != nil {
			return nil, fmt.Errorf("function %d: %w", len(m.imports)+index, err)
		}
	}
	return bodies, nil
}

func (e *encoder) addFunctions() error {
	m := e.module
	bodies, err := e.rewriteFunctions()
	if err != nil {
		return err
	}
	for index, body := range bodies {
		e.addFunction(int(e.firstDepthType)+int(m.functionTypes[index]), body)
	}
	bulkType := e.addType(bulkSignature)
	e.addFunction(bulkType, e.buildCopyHelper())
	e.addFunction(bulkType, e.buildFillHelper())
	e.addFunction(e.addType(growSignature), e.buildGrowHelper())
	for _, exported := range m.exports {
		typeIndex := m.functionTypes[exported.definedIndex]
		wrapper := e.buildExportWrapper(exported.definedIndex, m.types[typeIndex])
		e.addExport(exported.name, kindFunction, e.addFunction(int(typeIndex), wrapper))
	}
	return nil
}

func (e *encoder) addTableAndMemory() {
	e.addEntry(sectionTable, appendUnsigned([]byte{typeFuncref, 0}, e.module.tableSize))
	for _, segment := range e.module.elements {
		indices := appendUnsigned(nil, len(segment.definedIndices))
		for _, index := range segment.definedIndices {
			indices = appendUnsigned(indices, uint32(e.firstDefined)+index)
		}
		e.addEntry(sectionElement, []byte{0}, encodeExpression(instruction{opI32Const, int64(segment.offset)}), indices)
	}
	pageCount := e.module.initialPages + uint32(e.reservedBytes/PageBytes)
	e.addExport(memoryExport, kindMemory, e.addEntry(sectionMemory, appendUnsigned([]byte{0}, pageCount)))
}

func (e *encoder) addGlobals() (exportNames []string) {
	for index, g := range e.module.globals {
		mutability := byte(0)
		if g.isMutable {
			mutability = 1
			name := fmt.Sprintf("%s.global%d", HostModule, index)
			exportNames = append(exportNames, name)
			e.addExport(name, kindGlobal, index)
		}
		e.addEntry(sectionGlobal, []byte{g.valueType, mutability}, encodeExpression(g.initial))
	}
	e.addExport(FuelExport, kindGlobal, e.addEntry(sectionGlobal, []byte{typeI64, 1}, encodeExpression(instruction{opI64Const, 0})))
	return exportNames
}

func encodeExpression(constant instruction) []byte {
	a := &assembler{}
	a.emitWith(constant.opcode, constant.immediate)
	a.emit(opEnd)
	return a.output
}

func (e *encoder) encodeModule() []byte {
	output := []byte(header)
	for id, section := range e.sections {
		if section.entryCount > 0 {
			count := appendUnsigned(nil, section.entryCount)
			output = appendUnsigned(append(output, byte(id)), len(count)+len(section.content))
			output = append(append(output, count...), section.content...)
		}
	}
	return output
}
