package rewrite

// Every write to guest memory sets a byte of the card table, which occupies
// the start of linear memory, below guest address 0.
const (
	cardShift = 9
	// CardBytes is the amount of guest memory for which the table has one byte.
	CardBytes = 1 << cardShift
	// CardMark is the value of a marked card; all others are zero.
	CardMark = 1
	// A marked card also stands for CardPrefixBytes before it and
	// CardSuffixBytes after it, so that neighbouring stores share one mark.
	CardPrefixBytes = 32
	CardSuffixBytes = markStrideBytes + maxStoreBytes

	// markStrideBytes is the distance between the marks of a range, and the unit to which a mark rounds its offset down.
	markStrideBytes = 256
	maxStoreBytes   = 8
	// maxTrackedMarks bounds the search in needsMark.
	maxTrackedMarks = 16
)

// symbol describes the low 32 bits of a value as an unknown base plus a
// constant. Base 0 is the number zero.
type symbol struct {
	base   int
	offset int32
}

// mark records that the card of address+cardOffset has been marked.
type mark struct {
	address    symbol
	cardOffset int64
}

// markTracker follows values through code that has a single entry, to find
// the stores that an earlier mark covers.
type markTracker struct {
	stack     []symbol
	locals    map[int64]symbol
	marks     []mark
	baseCount int
	// hasLineMark has the bases of the loads that have marked their line.
	hasLineMark map[int]bool
	// The first pinnedBytes at frame, the value of frameLocal, are marked for the whole function.
	frame                   symbol
	frameLocal, pinnedBytes int64
}

func (t *markTracker) pinFrame(frameLocal, pinnedBytes int64) {
	t.frame, t.frameLocal, t.pinnedBytes = t.newSymbol(), frameLocal, pinnedBytes
}

func (t *markTracker) newSymbol() symbol {
	t.baseCount++
	return symbol{base: t.baseCount}
}

func (t *markTracker) push(value symbol) {
	t.stack = append(t.stack, value)
}

func (t *markTracker) pop() symbol {
	if len(t.stack) == 0 {
		return t.newSymbol()
	}
	value := t.stack[len(t.stack)-1]
	t.stack = t.stack[:len(t.stack)-1]
	return value
}

// needsMark tracks a store and reports whether it must mark its card.
//
// The store that made a mark was in bounds, so its address is below 2^31 and
// a nearby address that wraps around traps.
func (t *markTracker) needsMark(offset int64) bool {
	t.pop()
	address := t.pop()
	if address.base == t.frame.base && address.offset >= 0 && int64(address.offset)+offset+maxStoreBytes <= t.pinnedBytes {
		return false
	}
	for _, earlier := range t.marks {
		delta := int64(address.offset - earlier.address.offset)
		distance := delta + offset - earlier.cardOffset
		if earlier.address.base == address.base && distance >= -CardPrefixBytes && distance+maxStoreBytes <= CardSuffixBytes {
			return false
		}
	}
	if len(t.marks) == maxTrackedMarks {
		t.marks = t.marks[:0]
	}
	t.marks = append(t.marks, mark{address, offset &^ (markStrideBytes - 1)})
	return true
}

// track follows any instruction except a store.
func (t *markTracker) track(current instruction) {
	switch op := current.opcode; {
	case op == opLocalGet && t.pinnedBytes > 0 && current.immediate == t.frameLocal:
		t.push(t.frame)
	case op == opLocalGet:
		value, isKnown := t.locals[current.immediate]
		if !isKnown {
			value = t.newSymbol()
			t.locals[current.immediate] = value
		}
		t.push(value)
	case op == opLocalSet:
		t.locals[current.immediate] = t.pop()
	case op == opLocalTee:
		t.locals[current.immediate] = t.pop()
		t.push(t.locals[current.immediate])
	case op == opI32Const, op == opI64Const:
		t.push(symbol{offset: int32(current.immediate)})
	case op == opI32WrapI64, op == opI64ExtendI32U, op == opNop:
	case op.isNumeric() && op.isBinary():
		t.trackBinary(op)
	case op.isNumeric(), op.isLoad():
		t.pop()
		t.push(t.newSymbol())
	case op == opGlobalGet, op == opF32Const, op == opF64Const:
		t.push(t.newSymbol())
	case op == opLoop, op == opElse, op == opEnd:
		// Other paths join here.
		t.stack, t.marks = t.stack[:0], t.marks[:0]
		clear(t.locals)
	default:
		t.stack = t.stack[:0]
	}
}

func (t *markTracker) trackBinary(op opcode) {
	right, left := t.pop(), t.pop()
	switch {
	case right.base == 0 && (op == opI32Add || op == opI64Add):
		t.push(symbol{left.base, left.offset + right.offset})
	case right.base == 0 && (op == opI32Sub || op == opI64Sub):
		t.push(symbol{left.base, left.offset - right.offset})
	default:
		t.push(t.newSymbol())
	}
}
