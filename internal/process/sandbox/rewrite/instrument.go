package rewrite

import "slices"

const (
	// canonicalNaN64 has the bits of Go's math.NaN().
	canonicalNaN64 = 0x7ff8000000000001
	canonicalNaN32 = 0x7fc00000

	// instructionsPerDepthUnit makes a large function count as several frames,
	// which keeps the native stack far below the engine's own limit.
	instructionsPerDepthUnit = 4096
	// maxOffset is beyond every memory, and fits a signed 32-bit displacement.
	maxOffset = 0x7000_0000
)

// scratchTypes are the locals that instrumented code adds to each function.
var scratchTypes = []byte{typeI32, typeI64, typeF32, typeF64, typeI32}

// instrumenter encodes one function with its instrumentation.
type instrumenter struct {
	assembler
	*layout
	function *function
	tracker  markTracker
	// depthLocal is the added last parameter: the remaining call depth.
	depthLocal   int64
	firstScratch int64
	// needsProbe is set if paths have joined since the last probe of the frame.
	needsProbe bool
}

func (l *layout) instrumentFunction(f *function, buffer []byte) []byte {
	in := &instrumenter{
		assembler:    assembler{buffer[:0]},
		layout:       l,
		function:     f,
		tracker:      markTracker{locals: map[int64]symbol{}, hasLineMark: map[int]bool{}},
		depthLocal:   int64(f.parameterCount),
		firstScratch: int64(f.parameterCount + 1 + len(f.localTypes)),
	}
	in.emitLocalDeclarations(slices.Concat(f.localTypes, scratchTypes)...)
	functionCost, loopCosts := computeCosts(f)
	in.emitEntry(functionCost)
	for index, current := range f.instructions {
		if current.opcode.isStore() {
			in.emitStore(current)
			continue
		}
		if in.needsProbe && current == (instruction{opLocalGet, f.frameLocal}) {
			in.emitInstruction(instruction{opProbeFrame, 0})
		}
		if current.opcode.isLoad() && in.tracker.needsLineMark() {
			in.emitMarkedLoad(current)
		} else {
			in.emitInstruction(current)
		}
		in.tracker.track(current)
		if current.opcode == opLoop {
			in.emitWith(opI64Const, loopCosts[index])
			in.emitCharge(&in.assembler, in.getScratch(typeI64))
		}
		if current.opcode == opEnd && in.tracker.pinnedBytes > 0 && index < len(f.instructions)-1 {
			in.emitFrameJoin()
		}
	}
	return in.output
}

// computeCosts counts the instructions of the function and of each loop,
// without their nested loops. Between two charges no instruction runs twice,
// so the fuel consumed is an upper bound on the instructions executed.
func computeCosts(f *function) (functionCost int64, loopCosts map[int]int64) {
	const outsideLoops = -1
	loopCosts = map[int]int64{}
	var enclosingLoops []int
	loop, cost := outsideLoops, int64(len(f.localTypes))
	for index, current := range f.instructions {
		if current.opcode != opNop {
			cost++
		}
		next := loop
		if current.opcode.opensBlock() {
			enclosingLoops = append(enclosingLoops, loop)
			if current.opcode == opLoop {
				next = index
			}
		} else if last := len(enclosingLoops) - 1; current.opcode == opEnd && last >= 0 {
			next, enclosingLoops = enclosingLoops[last], enclosingLoops[:last]
		}
		if next != loop {
			loopCosts[loop] += cost
			loop, cost = next, 0
		}
	}
	return loopCosts[outsideLoops] + cost, loopCosts
}

// emitFrameJoin assigns the frame local to itself. wazero tracks proven bounds by SSA value,
// and where paths join only the first read of a local returns the value that they share.
// After a loop they share none, and the next access probes the frame again.
func (in *instrumenter) emitFrameJoin() {
	in.emitInstruction(instruction{opLocalGet, in.function.frameLocal})
	in.emitInstruction(instruction{opLocalSet, in.function.frameLocal})
	in.needsProbe = true
}

func (in *instrumenter) getScratch(valueType byte) int64 {
	return in.firstScratch + int64(typeI32-valueType)
}

func (in *instrumenter) getAddressScratch() int64 {
	return in.firstScratch + int64(len(scratchTypes)) - 1
}

// emitEntry charges fuel and call depth, and tests both with one branch.
func (in *instrumenter) emitEntry(cost int64) {
	in.emitWith(opGlobalGet, in.fuelGlobal)
	in.emitWith(opI64Const, cost)
	in.emit(opI64Sub)
	in.emitWith(opGlobalSet, in.fuelGlobal)
	in.emitLocals(in.depthLocal)
	in.emitWith(opI64Const, int64(1+len(in.function.instructions)/instructionsPerDepthUnit))
	in.emit(opI64Sub)
	in.emitWith(opLocalTee, in.depthLocal)
	in.emitWith(opGlobalGet, in.fuelGlobal)
	in.emit(opI64Or)
	in.emitCheckpoint(&in.assembler, instruction{opLocalGet, in.depthLocal})
}

// emitCharge pops an amount of fuel and subtracts it.
func (l *layout) emitCharge(a *assembler, scratchI64 int64) {
	a.emitWith(opLocalSet, scratchI64)
	a.emitWith(opGlobalGet, l.fuelGlobal)
	a.emitLocals(scratchI64)
	a.emit(opI64Sub)
	a.emitWith(opGlobalSet, l.fuelGlobal)
	a.emitWith(opGlobalGet, l.fuelGlobal)
	l.emitCheckpoint(a, instruction{opI64Const, 0})
}

// emitCheckpoint pops an i64 and calls the host if it is negative.
func (l *layout) emitCheckpoint(a *assembler, pushDepth instruction) {
	a.emitWith(opI64Const, 0)
	a.emit(opI64LtS)
	a.emitWith(opIf, typeVoid)
	a.emitWith(pushDepth.opcode, pushDepth.immediate)
	a.emitWith(opCall, l.checkpointFunction)
	a.emit(opEnd)
}

func (in *instrumenter) emitInstruction(current instruction) {
	op, immediate := current.opcode, current.immediate
	switch {
	case op >= opLocalGet && op <= opLocalTee && immediate >= in.depthLocal:
		immediate++
	case op.isLoad():
		immediate = in.relocateOffset(immediate)
	case op == opCall && immediate >= in.checkpointFunction:
		in.emitLocals(in.depthLocal)
		immediate += addedImportCount
	case op == opCallIndirect:
		in.emitWith(opLocalSet, in.getScratch(typeI32))
		in.emitLocals(in.depthLocal, in.getScratch(typeI32))
		immediate += in.firstDepthType
	case op == opMemoryCopy:
		op, immediate = opCall, in.firstHelper+helperCopy
	case op == opMemoryFill:
		op, immediate = opCall, in.firstHelper+helperFill
	case op == opMemoryGrow:
		op, immediate = opCall, in.firstHelper+helperGrow
	case op == opMemorySize:
		in.emit(opMemorySize)
		in.emitWith(opI32Const, in.reservedBytes/PageBytes)
		op = opI32Sub
	case op == opI32ReinterpretF32, op == opF32Copysign:
		in.emitCanonicalization(typeF32)
	case op == opI64ReinterpretF64, op == opF64Copysign:
		in.emitCanonicalization(typeF64)
	case op == opNop:
		return
	case op == opProbeFrame:
		in.needsProbe = false
		in.emitInstruction(instruction{opLocalGet, in.function.frameLocal})
		in.emitWith(opI64Load, in.relocateOffset(in.function.pinnedBytes-maxStoreBytes))
		op = opDrop
	case op == opMarkFrame:
		for offset := int64(0); offset+maxStoreBytes <= in.function.pinnedBytes; offset += markStrideBytes {
			in.emitMark(in.function.frameLocal+1, offset)
		}
		in.tracker.pinFrame(in.function.frameLocal, in.function.pinnedBytes)
		return
	case op == opBrTable:
		labels := in.function.branchTables[immediate]
		in.output = appendUnsigned(append(in.output, byte(op)), len(labels)-1)
		for _, label := range labels {
			in.output = appendUnsigned(in.output, label)
		}
		return
	}
	in.emitWith(op, immediate)
}

// relocateOffset moves an access above the card table. Wasm adds the offset
// without wrapping, so no guest address reaches the table.
func (l *layout) relocateOffset(offset int64) int64 {
	return min(offset+l.reservedBytes, maxOffset)
}

// emitStore marks the card after the store, whose bounds check keeps the mark inside the table.
func (in *instrumenter) emitStore(store instruction) {
	valueType := byte(typeI64)
	switch store.opcode {
	case opI32Store, opI32Store8, opI32Store16:
		valueType = typeI32
	case opF32Store:
		valueType = typeF32
		in.emitCanonicalization(valueType)
	case opF64Store:
		valueType = typeF64
		in.emitCanonicalization(valueType)
	}
	if !in.tracker.needsMark(store.immediate) {
		in.emitWith(store.opcode, in.relocateOffset(store.immediate))
		return
	}
	addressLocal := in.getAddressScratch()
	in.emitWith(opLocalSet, in.getScratch(valueType))
	in.emitWith(opLocalTee, addressLocal)
	in.emitLocals(in.getScratch(valueType))
	in.emitWith(store.opcode, in.relocateOffset(store.immediate))
	in.emitMark(addressLocal, store.immediate)
}

// emitMark marks the card of a guest address plus offset, rounded down to whole strides.
func (a *assembler) emitMark(addressLocal, offset int64) {
	a.emitLocals(addressLocal)
	if offsetInCard := offset & (CardBytes - markStrideBytes); offsetInCard > 0 {
		a.emitI32Operation(opI32Add, offsetInCard)
	}
	a.emitI32Operation(opI32ShrU, cardShift)
	a.emitWith(opI32Const, CardMark)
	a.emitWith(opI32Store8, offset>>cardShift)
}

// emitCanonicalization replaces a NaN on top of the stack. CPUs differ in the
// sign and payload of a NaN, which only a store, reinterpret or copysign reveals.
func (in *instrumenter) emitCanonicalization(valueType byte) {
	constant, equal := instruction{opF64Const, canonicalNaN64}, opF64Eq
	if valueType == typeF32 {
		constant, equal = instruction{opF32Const, canonicalNaN32}, opF32Eq
	}
	scratch := in.getScratch(valueType)
	in.emitWith(opLocalTee, scratch)
	in.emitWith(constant.opcode, constant.immediate)
	in.emitLocals(scratch, scratch)
	in.emit(equal, opSelect)
}
