package rewrite

// Loads set a byte of the line table, which follows the card table. The host counts cache misses from it. It consumes no fuel.
const (
	lineShift = 6
	// LineBytes is the amount of guest memory for which the table has one byte.
	LineBytes = 1 << lineShift
	// That byte is the interval of the line's last load: the low bits of the fuel, in units of 4,096. It is 0 without a load.
	intervalShift = 12
)

// needsLineMark precedes track for a load, and reports whether that must mark its line. One need not
// whose address is constant, in the frame, or at a constant distance from a marked one.
func (t *markTracker) needsLineMark() bool {
	if len(t.stack) == 0 {
		return true
	}
	base := t.stack[len(t.stack)-1].base
	if base == 0 || base == t.frame.base || t.hasLineMark[base] {
		return false
	}
	t.hasLineMark[base] = true
	return true
}

// emitMarkedLoad marks the line after the load, whose bounds check keeps the mark inside the table.
func (in *instrumenter) emitMarkedLoad(load instruction) {
	addressLocal := in.getAddressScratch()
	in.emitWith(opLocalTee, addressLocal)
	in.emitInstruction(load)
	in.emitLineMark(&in.assembler, addressLocal)
}

func (l *layout) emitLineMark(a *assembler, addressLocal int64) {
	a.emitLocals(addressLocal)
	a.emitI32Operation(opI32ShrU, lineShift)
	a.emitWith(opGlobalGet, l.fuelGlobal)
	a.emit(opI32WrapI64)
	a.emitI32Operation(opI32ShrU, intervalShift)
	a.emitWith(opI32Store8, l.lineTableOffset)
}
