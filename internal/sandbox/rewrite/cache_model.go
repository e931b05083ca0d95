package rewrite

// From sandbox version 2, an access outside the frame costs missFuel if it misses a modelled, direct-mapped
// cache. The model's tags begin the last reserved page, and the host clears them after each run.
const (
	lineShift = 6
	indexBits = 12
	lineCount = 1 << indexBits
	// hashMultiplier keeps arrays at a distance of a power of two from evicting each other.
	hashMultiplier = 0x61c88647
	tagShift       = 2
	// CacheTagBytes is the size of the tags.
	CacheTagBytes = lineCount << tagShift
	missFuel      = 400
)

// isFrameAddress reports whether the operand at depth on the stack is in the pinned frame.
func (t *markTracker) isFrameAddress(depth int) bool {
	return t.pinnedBytes > 0 && depth < len(t.stack) && t.stack[len(t.stack)-1-depth].base == t.frame.base
}

// emitMissCharge leaves the test of the remaining fuel to the next loop header or call.
func (in *instrumenter) emitMissCharge(offset int64) {
	emitLineNumber := func() {
		in.emitLocals(in.getAddressLocal())
		in.emitI32Operation(opI32Add, min(offset, maxOffset))
		in.emitI32Operation(opI32ShrU, lineShift)
	}
	emitTagAddress := func() {
		emitLineNumber()
		in.emitI32Operation(opI32Mul, hashMultiplier)
		in.emitI32Operation(opI32ShrU, 32-indexBits-tagShift)
		in.emitI32Operation(opI32And, (lineCount-1)<<tagShift)
	}
	emitTagAddress()
	in.emitWith(opI32Load, in.reservedBytes-PageBytes)
	emitLineNumber()
	in.emit(opI32Sub)
	in.emitWith(opIf, typeVoid)
	emitTagAddress()
	emitLineNumber()
	in.emitWith(opI32Store, in.reservedBytes-PageBytes)
	in.emitWith(opGlobalGet, in.fuelGlobal)
	in.emitWith(opI64Const, missFuel)
	in.emit(opI64Sub)
	in.emitWith(opGlobalSet, in.fuelGlobal)
	in.emit(opEnd)
}
