package rewrite

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"pgregory.net/rapid"
)

const testMemoryPages = 2

// buildModule returns a module with one page of memory and one i32 global. It
// exports run(i32) -> i32, which has two more i32 locals and the given code.
func buildModule(code []byte) []byte {
	e := &encoder{layout: &layout{}}
	body := &assembler{}
	body.emitLocalDeclarations(typeI32, typeI32)
	e.addExport("run", kindFunction, e.addFunction(e.addType(growSignature), slices.Concat(body.output, code, []byte{byte(opEnd)})))
	e.addEntry(sectionMemory, []byte{1, 1, testMemoryPages})
	e.addEntry(sectionGlobal, []byte{typeI32, 1}, encodeExpression(instruction{opI32Const, 0x8000}))
	return e.encodeModule()
}

func assemble(instructions ...instruction) []byte {
	a := &assembler{}
	for _, current := range instructions {
		a.emitWith(current.opcode, current.immediate)
	}
	return a.output
}

var (
	errFuel  = errors.New("fuel exhausted")
	errDepth = errors.New("call depth exhausted")
)

// testRun is the state after one call of run.
type testRun struct {
	result               uint32
	err                  error
	cards, before, after []byte
}

// runModule interprets a module whose memory starts with a pattern. It reports false if the module is invalid.
func runModule(module *Module, argument uint32) (run testRun, isValid bool) {
	ctx := context.Background()
	runtime := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter().
		WithMemoryLimitPages(uint32(testMemoryPages+module.ReservedBytes/PageBytes)))
	defer runtime.Close(ctx)
	_, err := runtime.NewHostModuleBuilder(HostModule).
		NewFunctionBuilder().WithFunc(func() uint64 { return 0 }).Export(RandomImport).
		NewFunctionBuilder().WithFunc(func(depth int64) {
		if depth < 0 {
			panic(errDepth)
		}
		panic(errFuel)
	}).Export(CheckpointImport).Instantiate(ctx)
	if err != nil {
		panic(err)
	}
	instance, err := runtime.Instantiate(ctx, module.Wasm)
	if err != nil || instance.ExportedFunction("run") == nil {
		return run, false
	}
	if fuel, isMetered := instance.ExportedGlobal(FuelExport).(api.MutableGlobal); isMetered {
		fuel.Set(1_000_000)
	}
	memory, _ := instance.Memory().Read(0, instance.Memory().Size())
	for address := range memory[module.ReservedBytes:] {
		memory[module.ReservedBytes+address] = byte(address%251 + 1)
	}
	run.before = slices.Clone(memory[module.ReservedBytes:])
	results, err := instance.ExportedFunction("run").Call(ctx, uint64(argument))
	if run.err = err; len(results) > 0 {
		run.result = uint32(results[0])
	}
	memory, _ = instance.Memory().Read(0, instance.Memory().Size())
	run.cards, run.after = memory[:module.LineTableOffset], memory[module.ReservedBytes:]
	return run, true
}

func runInstrumented(t require.TestingT, code []byte, argument uint32) testRun {
	module, err := Instrument(buildModule(code), testMemoryPages)
	require.NoError(t, err)
	run, isValid := runModule(module, argument)
	require.True(t, isValid)
	requireWritesAreMarked(t, run)
	return run
}

func requireWritesAreMarked(t require.TestingT, run testRun) {
	expected := slices.Concat(run.before, make([]byte, len(run.after)-len(run.before)))
	restored := slices.Clone(run.after)
	for card, value := range run.cards {
		if value != 0 {
			require.EqualValues(t, CardMark, value)
			require.Less(t, card*CardBytes, len(restored))
			start := max(card*CardBytes-CardPrefixBytes, 0)
			copy(restored[start:min((card+1)*CardBytes+CardSuffixBytes, len(restored))], expected[start:])
		}
	}
	require.True(t, slices.Equal(expected, restored), "a write is outside the marked cards")
}

// requireEquivalence compares the instrumented code with the original, which must terminate.
func requireEquivalence(t require.TestingT, code []byte, argument uint32) {
	expected, isValid := runModule(&Module{Wasm: buildModule(code)}, argument)
	require.True(t, isValid)
	actual := runInstrumented(t, code, argument)
	require.Equal(t, expected.err == nil, actual.err == nil, "expected error %v, actual %v", expected.err, actual.err)
	if expected.err == nil {
		require.Equal(t, expected.result, actual.result)
		require.True(t, slices.Equal(expected.after, actual.after), "memory differs")
	}
}

func TestUnboundedCodeIsStopped(t *testing.T) {
	argument := instruction{opLocalGet, 0}
	require.ErrorIs(t, runInstrumented(t, assemble(instruction{opLoop, typeVoid}, instruction{opBr, 0}, instruction{opEnd, 0}, argument), 0).err, errFuel)
	require.ErrorIs(t, runInstrumented(t, assemble(argument, instruction{opCall, 0}), 0).err, errDepth)
	fill := assemble(argument, argument, instruction{opI32Const, PageBytes}, instruction{opMemoryFill, 0})
	require.NoError(t, runInstrumented(t, append(slices.Repeat(fill, 50), assemble(argument)...), 0).err)
	require.ErrorIs(t, runInstrumented(t, append(slices.Repeat(fill, 70), assemble(argument)...), 0).err, errFuel)
}

func TestNaNIsCanonicalWhereObserved(t *testing.T) {
	negativeNaN := instruction{opF32Const, 0xffc12345}
	address := instruction{opI32Const, 0}
	for _, testCase := range []struct {
		code     []instruction
		expected uint32
	}{
		{[]instruction{negativeNaN, {opI32ReinterpretF32, 0}}, canonicalNaN32},
		{[]instruction{address, negativeNaN, {opF32Store, 0}, address, {opI32Load, 0}}, canonicalNaN32},
		{[]instruction{{opF32Const, 0}, negativeNaN, {opF32Copysign, 0}, {opI32ReinterpretF32, 0}}, 0},
		{[]instruction{{opF64Const, -1}, {opI64ReinterpretF64, 0}, {opI32WrapI64, 0}}, 1},
		{[]instruction{{opF32Const, 0x80000000}, {opI32ReinterpretF32, 0}}, 0x80000000},
	} {
		require.Equal(t, testCase.expected, runInstrumented(t, assemble(testCase.code...), 0).result)
	}
}

func TestMemorySizeHidesCardTable(t *testing.T) {
	for pageCount := range uint32(3) {
		requireEquivalence(t, assemble(instruction{opLocalGet, 0}, instruction{opMemoryGrow, 0}, instruction{opMemorySize, 0}, instruction{opI32Add, 0}), pageCount)
	}
}

func TestNegatedComparisonsAreEquivalent(t *testing.T) {
	for op := opI32Eqz + 1; op < opI64Eqz; op++ {
		for _, argument := range []uint32{0, 1, 2, math.MaxUint32} {
			requireEquivalence(t, assemble(instruction{opLocalGet, 0}, instruction{opI32Const, 1}, instruction{op, 0}, instruction{opI32Eqz, 0}), argument)
		}
	}
}

func TestSimplifiedConditionsAreEquivalent(t *testing.T) {
	steps := [][]instruction{
		{{opI32Eqz, 0}}, {{opI64ExtendI32U, 0}, {opI64Eqz, 0}}, {{opI64ExtendI32U, 0}, {opI32WrapI64, 0}},
		{{opI64ExtendI32U, 0}, {opI64Const, 1<<32 - 1}, {opI64Add, 0}, {opI64Eqz, 0}}, {{opI32Const, 1}, {opI32LtU, 0}},
		{{opIf, typeI32}, {opI32Const, 0}, {opElse, 0}, {opI32Const, 7}, {opEnd, 0}},
	}
	rapid.Check(t, func(t *rapid.T) {
		code := slices.Concat(rapid.SliceOfN(rapid.SampledFrom(steps), 1, 6).Draw(t, "steps")...)
		requireEquivalence(t, assemble(slices.Insert(code, 0, instruction{opLocalGet, 0})...), rapid.Uint32Range(0, 2).Draw(t, "argument"))
	})
}

func TestUnsupportedModulesAreRefused(t *testing.T) {
	for expectedMessage, wasm := range map[string][]byte{
		"opcode 0xfd":                  buildModule([]byte{0xfd, 0x0c}),
		"opcode 0xfe":                  buildModule([]byte{0xfe, 0x03, 0}),
		"opcode 0x26":                  buildModule([]byte{0x26, 0}),
		"opcode 0xfc0f":                buildModule([]byte{0xfc, 0x0f, 0}),
		"opcode 0xfc09":                buildModule([]byte{0xfc, 0x09, 0}),
		"opcode 0x12":                  buildModule([]byte{0x12, 0}),
		"global index 1 is out of":     buildModule(assemble(instruction{opGlobalSet, 1})),
		"local index 3 is out of":      buildModule(assemble(instruction{opLocalSet, 3})),
		"function index 1 is out of":   buildModule(assemble(instruction{opCall, 1})),
		"type index 1 is out of":       buildModule(assemble(instruction{opCallIndirect, 1})),
		"label 1 is out of":            buildModule(assemble(instruction{opBr, 1})),
		"unbalanced blocks":            buildModule(assemble(instruction{opBlock, typeVoid})),
		"memory size flags 3":          []byte(header + "\x05\x04\x01\x03\x01\x01"),
		"unsupported section 8":        []byte(header + "\x08\x01\x00"),
		"unsupported import kind 0x02": []byte(header + "\x02\x06\x01\x00\x00\x02\x00\x01"),
		"data segment ends at 1":       []byte(header + "\x0b\x07\x01\x00\x41\x00\x0b\x01x"),
	} {
		_, err := Instrument(wasm, testMemoryPages)
		require.ErrorContains(t, err, expectedMessage)
	}
}

// Replicas and replays must charge a module the same fuel forever. If this test
// fails, keep the old behaviour for existing artifacts and raise sandbox.Version.
func TestOutputIsStable(t *testing.T) {
	end := instruction{opEnd, 0}
	code := slices.Concat(
		assemble(reloadStackPointer...),
		assemble(instruction{opLoop, typeVoid}, instruction{opBlock, typeVoid}, instruction{opBlock, typeVoid}, instruction{opLocalGet, counterLocal}),
		[]byte{byte(opBrTable), 1, 0, 1},
		assemble(end, getStackPointer, instruction{opF64Const, 0}, instruction{opF64Store, 8}, end,
			instruction{opLocalGet, 2}, getStackPointer, instruction{opI32Const, 20}, instruction{opMemoryCopy, 0},
			instruction{opI32Const, 1}, instruction{opLocalSet, counterLocal}, instruction{opBr, 0}, end, instruction{opUnreachable, 0}))
	module, err := Instrument(buildModule(code), testMemoryPages)
	require.NoError(t, err)
	require.Equal(t, "4acb6328cd39505f54b1a8e410c7d8e25c97de38bbc37f256399245a05ae373f", fmt.Sprintf("%x", sha256.Sum256(module.Wasm)))
}

// drawWrite returns a store, copy or fill near the address in local 1.
func drawWrite(t *rapid.T) []byte {
	address := func() []byte {
		return assemble(getStackPointer, instruction{opI64ExtendI32U, 0},
			instruction{opI64Const, rapid.Int64Range(-300, 600).Draw(t, "delta")}, instruction{opI64Add, 0}, instruction{opI32WrapI64, 0})
	}
	length := rapid.Int64Range(0, 600).Draw(t, "length")
	switch rapid.IntRange(0, 2).Draw(t, "kind") {
	case 0:
		return slices.Concat(address(), address(), assemble(instruction{opI32Const, length}, instruction{opMemoryCopy, 0}))
	case 1:
		return slices.Concat(address(), assemble(instruction{opI32Const, rapid.SampledFrom([]int64{0, 0x1ff}).Draw(t, "value")},
			instruction{opI32Const, length}, instruction{opMemoryFill, 0}))
	default:
		return slices.Concat(address(), assemble(instruction{opLocalGet, 2}, instruction{opI64ExtendI32U, 0}, instruction{opI64Store, length}))
	}
}

func TestWritesAreEquivalentAndMarked(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code := assemble(instruction{opLocalGet, 0}, instruction{opLocalSet, stackPointerLocal})
		code = append(code, slices.Concat(rapid.SliceOfN(rapid.Custom(drawWrite), 1, 8).Draw(t, "writes")...)...)
		base := rapid.SampledFrom([]uint32{0, 0x8000, PageBytes - 1000, math.MaxUint32 - PageBytes}).Draw(t, "base")
		requireEquivalence(t, append(code, assemble(getStackPointer)...), base+rapid.Uint32Range(0, 1000).Draw(t, "offset"))
	})
}

// drawDispatchLoop returns a function in the Go compiler's form, with random
// jumps. Local 2 hashes the path taken, and ends the function when it is large.
// It also returns the counters at which Go could enter the function.
func drawDispatchLoop(t *rapid.T) (code []byte, entryCounters []uint32) {
	segmentCount := rapid.IntRange(2, 10).Draw(t, "segmentCount")
	entryCounters = []uint32{0, 1}
	code = assemble(append(slices.Clone(reloadStackPointer), instruction{opBlock, typeVoid}, instruction{opLoop, typeVoid})...)
	code = append(code, slices.Repeat(assemble(instruction{opBlock, typeVoid}), segmentCount)...)
	code = append(append(code, assemble(instruction{opLocalGet, counterLocal})...), byte(opBrTable), byte(2*segmentCount-1))
	for counter := range 2 * segmentCount {
		code = append(code, byte(counter/2))
	}
	path, end := instruction{opLocalGet, 2}, instruction{opEnd, 0}
	for index := range segmentCount {
		code = append(code, assemble(end,
			path, path, instruction{opI32Const, 3}, instruction{opI32ShrU, 0}, instruction{opI32Add, 0},
			instruction{opI32Const, int64(index + 1)}, instruction{opI32Add, 0}, instruction{opLocalTee, 2},
			instruction{opI32Const, 1 << 20}, instruction{opI32GeU, 0}, instruction{opIf, typeVoid}, path, instruction{opReturn, 0}, end)...)
		code = append(code, drawWrite(t)...)
		for range rapid.IntRange(0, 2).Draw(t, "jumpCount") {
			code = append(code, assemble(path, instruction{opI32Const, rapid.Int64Range(1, 7).Draw(t, "mask")}, instruction{opI32And, 0},
				instruction{opIf, typeVoid}, instruction{opI32Const, rapid.Int64Range(0, 22).Draw(t, "counter")},
				instruction{opLocalSet, counterLocal}, instruction{opBr, int64(segmentCount - index)}, end)...)
		}
		if index < segmentCount-1 && rapid.Bool().Draw(t, "endsLikeCall") {
			code = append(code, assemble(instruction{opI32Const, 0}, instruction{opBrIf, int64(segmentCount - index)})...)
			entryCounters = append(entryCounters, uint32(2*index+2), uint32(2*index+3))
		}
	}
	return append(code, assemble(path, instruction{opReturn, 0}, end, instruction{opUnreachable, 0}, end, instruction{opI32Const, 1})...), entryCounters
}

func TestRestructuredFunctionsAreEquivalent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code, entryCounters := drawDispatchLoop(t)
		m, err := decodeModule(buildModule(code))
		require.NoError(t, err)
		f := m.decodeFunction(&reader{data: m.bodies[0], err: &err}, m.types[0], nil)
		restructure(f, instruction{opCall, -1})
		require.Positive(t, f.pinnedBytes, "the function was not restructured")
		requireEquivalence(t, code, rapid.SampledFrom(entryCounters).Draw(t, "entryCounter"))
		// Any other counter traps, or still runs the same code.
		if counter := rapid.Uint32Range(0, 22).Draw(t, "otherCounter"); runInstrumented(t, code, counter).err == nil {
			requireEquivalence(t, code, counter)
		}
	})
}

// FuzzInstrument uses its input as a module and as a function body. Whatever
// is accepted must terminate and mark its writes.
func FuzzInstrument(f *testing.F) {
	for seed := range 8 {
		code := rapid.Custom(func(t *rapid.T) []byte {
			code, _ := drawDispatchLoop(t)
			return code
		}).Example(seed)
		f.Add(code)
		f.Add(buildModule(code))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, wasm := range [][]byte{input, buildModule(input)} {
			if module, err := Instrument(wasm, testMemoryPages); err == nil {
				if run, isValid := runModule(module, 0); isValid {
					requireWritesAreMarked(t, run)
				}
			}
		}
	})
}
