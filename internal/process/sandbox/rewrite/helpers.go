package rewrite

// Functions that the rewriter adds, in this order, after the module's own.
const (
	helperCopy = iota
	helperFill
	helperGrow
)

const (
	// bulkBytesPerFuelShift charges one unit of fuel for 4 bytes copied or filled.
	bulkBytesPerFuelShift = 2
	bulkBaseFuel          = 20
	growFuel              = 1000
	// maxInlineFillBytes is the longest fill done with 8-byte stores. The
	// engine fills by repeated doubling, with one memmove call for each step.
	maxInlineFillBytes = 256
)

// Locals of the copy and fill helpers.
const (
	destinationLocal = iota
	operandLocal
	lengthLocal
	cursorLocal
	patternLocal
)

var (
	bulkSignature = signature{parameters: []byte{typeI32, typeI32, typeI32}}
	growSignature = signature{parameters: []byte{typeI32}, results: []byte{typeI32}}
)

func (l *layout) buildCopyHelper() []byte {
	a := l.beginBulkHelper(destinationLocal, operandLocal)
	l.emitAddress(a, destinationLocal)
	l.emitAddress(a, operandLocal)
	a.emitLocals(lengthLocal)
	a.emit(opMemoryCopy)
	l.emitLineMark(a, operandLocal)
	return endBulkHelper(a)
}

func (l *layout) buildFillHelper() []byte {
	a := l.beginBulkHelper(destinationLocal)
	a.emitLocals(lengthLocal)
	a.emitI32Operation(opI32Sub, maxStoreBytes)
	a.emitWith(opLocalTee, cursorLocal)
	a.emitI32Operation(opI32LeU, maxInlineFillBytes-maxStoreBytes)
	a.emitWith(opIf, typeVoid)
	l.emitInlineFill(a)
	a.emit(opElse)
	l.emitAddress(a, destinationLocal)
	a.emitLocals(operandLocal, lengthLocal)
	a.emit(opMemoryFill, opEnd)
	return endBulkHelper(a)
}

// emitInlineFill stores from the highest address down, so that a fill out of
// bounds traps before it writes anything that it would not mark.
func (l *layout) emitInlineFill(a *assembler) {
	a.emitLocals(operandLocal)
	a.emitI32Operation(opI32And, 0xff)
	a.emit(opI64ExtendI32U)
	a.emitWith(opI64Const, 0x0101010101010101)
	a.emit(opI64Mul)
	a.emitWith(opLocalSet, patternLocal)
	a.emitWith(opLoop, typeVoid)
	a.emitLocals(destinationLocal, cursorLocal)
	a.emit(opI32Add)
	a.emitLocals(patternLocal)
	a.emitWith(opI64Store, l.reservedBytes)
	a.emitLocals(cursorLocal)
	a.emitI32Operation(opI32Sub, maxStoreBytes)
	a.emitWith(opLocalTee, cursorLocal)
	a.emitI32Operation(opI32LtU, maxInlineFillBytes)
	a.emitWith(opBrIf, 0)
	a.emit(opEnd)
	a.emitLocals(destinationLocal, patternLocal)
	a.emitWith(opI64Store, l.reservedBytes)
}

// beginBulkHelper traps on addresses that relocation could wrap around, and charges for the length.
func (l *layout) beginBulkHelper(addressLocals ...int64) *assembler {
	a := &assembler{}
	a.emitLocalDeclarations(typeI32, typeI64)
	a.emitLocals(lengthLocal)
	for _, local := range addressLocals {
		a.emitLocals(local)
		a.emit(opI32Or)
	}
	a.emitI32Operation(opI32LtS, 0)
	a.emitWith(opIf, typeVoid)
	a.emit(opUnreachable, opEnd)
	a.emitLocals(lengthLocal)
	a.emitI32Operation(opI32ShrU, bulkBytesPerFuelShift)
	a.emitI32Operation(opI32Add, bulkBaseFuel)
	a.emit(opI64ExtendI32U)
	l.emitCharge(a, patternLocal)
	return a
}

// endBulkHelper marks the card of every markStrideBytes-th byte written; its suffix covers the bytes between.
func endBulkHelper(a *assembler) []byte {
	a.emitLocals(destinationLocal, lengthLocal)
	a.emit(opI32Add)
	a.emitWith(opLocalSet, cursorLocal)
	a.emitLocals(lengthLocal)
	a.emitWith(opIf, typeVoid)
	a.emitWith(opLoop, typeVoid)
	a.emitMark(destinationLocal, 0)
	a.emitLocals(destinationLocal)
	a.emitI32Operation(opI32Add, markStrideBytes)
	a.emitWith(opLocalTee, destinationLocal)
	a.emitLocals(cursorLocal)
	a.emit(opI32LtU)
	a.emitWith(opBrIf, 0)
	a.emit(opEnd, opEnd, opEnd)
	return a.output
}

func (l *layout) emitAddress(a *assembler, local int64) {
	a.emitLocals(local)
	a.emitI32Operation(opI32Add, l.reservedBytes)
}

// buildGrowHelper hides the card table's pages from the result of memory.grow.
func (l *layout) buildGrowHelper() []byte {
	const pagesLocal, scratchLocal = 0, 1
	a := &assembler{}
	a.emitLocalDeclarations(typeI64)
	a.emitWith(opI64Const, growFuel)
	l.emitCharge(a, scratchLocal)
	a.emitLocals(pagesLocal)
	a.emit(opMemoryGrow)
	a.emitWith(opLocalTee, pagesLocal)
	a.emitLocals(pagesLocal)
	a.emitI32Operation(opI32Sub, l.reservedBytes/PageBytes)
	a.emitLocals(pagesLocal)
	a.emitI32Operation(opI32LtS, 0)
	a.emit(opSelect, opEnd)
	return a.output
}

// buildExportWrapper calls a defined function with the full call depth.
func (l *layout) buildExportWrapper(definedIndex uint32, s signature) []byte {
	a := &assembler{}
	a.emitLocalDeclarations()
	for index := range s.parameters {
		a.emitLocals(int64(index))
	}
	a.emitWith(opI64Const, MaxCallDepth)
	a.emitWith(opCall, l.firstDefined+int64(definedIndex))
	a.emit(opEnd)
	return a.output
}

// buildRandomFunction replaces the body of Go's runtime.rand. In Go's calling
// convention global 0 is the stack pointer, the result is stored above the
// return address, and the callee pops the return address and returns 0.
func (l *layout) buildRandomFunction() []byte {
	const addressLocal = 0
	a := &assembler{}
	a.emitLocalDeclarations()
	a.emitWith(opGlobalGet, stackPointerGlobal)
	a.emitI32Operation(opI32Add, returnAddressBytes)
	a.emitWith(opLocalTee, addressLocal)
	a.emitWith(opCall, l.checkpointFunction+1)
	a.emitWith(opI64Store, l.reservedBytes)
	a.emitMark(addressLocal, 0)
	a.emitLocals(addressLocal)
	a.emitWith(opGlobalSet, stackPointerGlobal)
	a.emitWith(opI32Const, 0)
	a.emit(opEnd)
	return a.output
}
