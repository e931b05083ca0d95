package rewrite

import "slices"

// Most memory accesses of a Go function are to its frame on the goroutine
// stack. The compiler keeps the stack pointer in global 0, caches it in local 1
// and reloads that after each call, so the engine checks the bounds of nearly
// every access, and nearly every store would mark a card.
//
// pinFrame computes the frame's address once, into a new local, and rewrites
// the accesses as constant offsets from it. One probe then proves their bounds
// to the engine, and the frame's cards are marked once. If a call returns with
// the stack moved, the function unwinds as it does for a goroutine switch, and
// the Go runtime resumes it after that call.

const (
	stackPointerGlobal = 0
	stackPointerLocal  = 1
	returnAddressBytes = 8
	// maxPinnedBytes is below the lowest address of a Go stack, so a frame that
	// does not yet fit its stack still has a valid address.
	maxPinnedBytes = 4000
)

var (
	getStackPointer    = instruction{opLocalGet, stackPointerLocal}
	reloadStackPointer = []instruction{{opGlobalGet, stackPointerGlobal}, {opLocalSet, stackPointerLocal}}
	storeStackPointer  = []instruction{{opLocalTee, stackPointerLocal}, {opGlobalSet, stackPointerGlobal}}
	trapIfUnwinding    = []instruction{{opIf, typeVoid}, {opUnreachable, 0}, {opEnd, 0}}
)

// framePinner rewrites the segments of one function. Offsets are relative to
// the frame local, which addresses the return address that a call would push.
type framePinner struct {
	*restructurer
	frameLocal int64
	frameBytes int64
	// pinnedBytes is the end of the highest access.
	pinnedBytes int64

	code []instruction
	// offset is the stack pointer's value at this point of the code.
	offset int64
	// isPushed is set between the push of a return address and its call.
	isPushed   bool
	isDeadCode bool
	// blockOffsets holds the offset at the start of each open block.
	blockOffsets []int64
	// operands holds, for each operand that is the stack pointer, its index in code; else -1.
	operands []int
}

// pinFrame rewrites the segments and returns the code that must precede them.
// It changes nothing unless it can follow the stack pointer through the whole function.
func (r *restructurer) pinFrame(f *function, prologue []instruction) []instruction {
	if len(r.segments) < 2 || f.parameterCount != 1 || !hasPrefix(prologue, reloadStackPointer) {
		return nil
	}
	for _, frameBytes := range []int64{findFrameBytes(r.segments[0].instructions), 0} {
		p := &framePinner{restructurer: r, frameLocal: int64(1 + len(f.localTypes)), frameBytes: frameBytes}
		if !p.rewriteSegments() {
			continue
		}
		f.localTypes = append(f.localTypes, typeI32)
		f.frameLocal, f.pinnedBytes = p.frameLocal, max(p.pinnedBytes, maxStoreBytes)
		return []instruction{
			getStackPointer,
			{opI32Const, frameBytes + returnAddressBytes}, {opI32Const, returnAddressBytes},
			{opLocalGet, counterLocal}, {opI32Const, r.segments[1].firstCounter}, {opI32LtU, 0}, {opSelect, 0},
			{opI32Sub, 0}, {opLocalSet, p.frameLocal}, {opProbeFrame, 0}, {opMarkFrame, 0},
		}
	}
	return nil
}

func hasPrefix(code, prefix []instruction) bool {
	for index, expected := range prefix {
		if index == len(code) || code[index] != expected {
			return false
		}
	}
	return true
}

// adjustmentLength is the number of instructions that add a constant to the stack pointer.
const adjustmentLength = 5

func matchAdjustment(code []instruction) (delta int64, ok bool) {
	if len(code) < adjustmentLength || code[0] != getStackPointer || code[1].opcode != opI32Const || !hasPrefix(code[3:], storeStackPointer) {
		return 0, false
	}
	if code[2].opcode == opI32Sub {
		return -code[1].immediate, true
	}
	return code[1].immediate, code[2].opcode == opI32Add
}

// findFrameBytes returns the size that the first unconditional adjustment subtracts.
func findFrameBytes(code []instruction) int64 {
	for index := 0; index < len(code); index++ {
		if code[index].opcode.opensBlock() {
			index = findEnd(code, index+1)
		} else if delta, ok := matchAdjustment(code[index:]); ok {
			return max(-delta, 0)
		}
	}
	return 0
}

// getEntryOffset returns the stack pointer at the start of a segment. Only segment 0 runs without the frame.
func (p *framePinner) getEntryOffset(segmentIndex int) int64 {
	if segmentIndex == 0 {
		return returnAddressBytes + p.frameBytes
	}
	return returnAddressBytes
}

func (p *framePinner) rewriteSegments() bool {
	ends := make([]int, len(p.segments))
	for index, s := range p.segments {
		p.offset, p.isDeadCode, p.isPushed, p.operands = p.getEntryOffset(index), false, false, p.operands[:0]
		for code := s.instructions; len(code) > 0; {
			consumedCount := p.rewriteNext(code, s.depth)
			if consumedCount == 0 {
				return false
			}
			code = code[consumedCount:]
		}
		if !p.canContinueAt(p.getEntryOffset(index + 1)) {
			return false
		}
		ends[index] = len(p.code)
	}
	if p.frameBytes > maxPinnedBytes || p.pinnedBytes > maxPinnedBytes {
		return false
	}
	start := 0
	for index, end := range ends {
		p.segments[index].instructions, start = p.code[start:end], end
		p.segments[index].usesFrame = slices.Contains(p.segments[index].instructions, instruction{opLocalGet, p.frameLocal})
	}
	return true
}

func (p *framePinner) canContinueAt(offset int64) bool {
	return p.isDeadCode || p.offset == offset
}

func (p *framePinner) appendStackPointer() {
	p.code = append(p.code, instruction{opLocalGet, p.frameLocal}, instruction{opI32Const, p.offset}, instruction{opI32Add, 0})
}

// rewriteNext returns the number of instructions consumed, or 0 if it loses track of the stack pointer.
func (p *framePinner) rewriteNext(code []instruction, segmentDepth int64) int {
	depth, current := int64(len(p.blockOffsets)), code[0]
	if delta, ok := matchAdjustment(code); ok {
		p.offset += delta
		p.isPushed = delta == -returnAddressBytes
		p.appendStackPointer()
		p.code = append(p.code, instruction{opGlobalSet, stackPointerGlobal})
		return adjustmentLength
	}
	if target, isJump := p.matchJump(code, depth+segmentDepth-1); isJump && !p.canContinueAt(p.getEntryOffset(target)) {
		return 0
	}
	switch op := current.opcode; {
	case current == getStackPointer:
		return p.rewriteAddress(code)
	case op == opCall, op == opCallIndirect:
		return p.rewriteCall(code, depth+segmentDepth)
	case current == storeStackPointer[0], current == storeStackPointer[1], current == reloadStackPointer[1], op == opElse:
		return 0
	case op.opensBlock():
		p.blockOffsets = append(p.blockOffsets, p.offset)
	case op == opEnd:
		if !p.canContinueAt(p.blockOffsets[depth-1]) {
			return 0
		}
		p.offset, p.blockOffsets, p.isDeadCode = p.blockOffsets[depth-1], p.blockOffsets[:depth-1], false
	case (op == opBr || op == opBrIf) && current.immediate < depth:
		if !p.canContinueAt(p.blockOffsets[depth-1-current.immediate]) {
			return 0
		}
	}
	p.isDeadCode = p.isDeadCode || current.opcode == opBr || current.opcode == opReturn || current.opcode == opUnreachable
	p.appendInstruction(current)
	return 1
}

// rewriteAddress rewrites a read of the stack pointer, with the addition of a slot's offset if one follows.
func (p *framePinner) rewriteAddress(code []instruction) int {
	const slotAddressLength = 5
	start := len(p.code)
	p.operands = append(p.operands, start)
	p.appendStackPointer()
	if len(code) < slotAddressLength || code[1].opcode != opI64ExtendI32U || code[2].opcode != opI64Const ||
		code[3].opcode != opI64Add || code[4].opcode != opI32WrapI64 || uint64(code[2].immediate) > maxPinnedBytes {
		return 1
	}
	p.code[start+1].immediate += code[2].immediate
	return slotAddressLength
}

// appendInstruction folds the stack pointer into the offset of a load or store.
func (p *framePinner) appendInstruction(current instruction) {
	popCount, pushCount, isKnown := current.opcode.getStackEffect()
	first := len(p.operands) - popCount
	if !isKnown || first < 0 {
		first = 0
	} else if (current.opcode.isLoad() || current.opcode.isStore()) && p.operands[first] >= 0 {
		if address := p.code[p.operands[first]:]; address[1].immediate >= 0 {
			current.immediate += address[1].immediate
			address[1], address[2] = instruction{opNop, 0}, instruction{opNop, 0}
			p.pinnedBytes = max(p.pinnedBytes, current.immediate+maxStoreBytes)
		}
	}
	if p.operands = p.operands[:first]; pushCount > 0 {
		p.operands = append(p.operands, -1)
	}
	p.code = append(p.code, current)
}

// rewriteCall replaces the reload after a call with a check that the stack has not moved.
func (p *framePinner) rewriteCall(code []instruction, unwindLabel int64) int {
	const callLength = 3
	if !hasPrefix(code[1:], reloadStackPointer) {
		return 0
	}
	following := code[callLength:]
	canUnwind := hasPrefix(following, []instruction{{opBrIf, unwindLabel}})
	isGoCall := p.isPushed && (canUnwind || hasPrefix(following, trapIfUnwinding))
	p.isPushed = false
	p.appendInstruction(code[0])
	if hasPrefix(following, []instruction{{opReturn, 0}}) {
		return callLength
	}
	if isGoCall && canUnwind && len(p.blockOffsets) > 0 {
		// Only the calls of morestack and sigpanic are conditional, and both always unwind.
		p.code = append(p.code, instruction{opDrop, 0}, instruction{opBr, unwindLabel})
		p.isDeadCode = true
		return callLength + 1
	}
	if isGoCall {
		p.offset += returnAddressBytes
	}
	p.code = append(p.code, instruction{opGlobalGet, stackPointerGlobal})
	p.appendStackPointer()
	p.code = append(p.code, instruction{opI32Sub, 0})
	if isGoCall {
		p.code = append(p.code, instruction{opI32Or, 0})
	} else {
		p.code = append(p.code, trapIfUnwinding...)
	}
	return callLength
}
