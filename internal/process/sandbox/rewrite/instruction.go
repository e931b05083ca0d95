package rewrite

import "encoding/binary"

const (
	typeI32      = 0x7f
	typeI64      = 0x7e
	typeF32      = 0x7d
	typeF64      = 0x7c
	typeFuncref  = 0x70
	typeFunction = 0x60
	typeVoid     = 0x40
)

// opcode is a one-byte opcode, or opPrefix<<8 plus the opcode that follows the prefix.
type opcode uint16

const (
	opUnreachable       opcode = 0x00
	opNop               opcode = 0x01
	opBlock             opcode = 0x02
	opLoop              opcode = 0x03
	opIf                opcode = 0x04
	opElse              opcode = 0x05
	opEnd               opcode = 0x0b
	opBr                opcode = 0x0c
	opBrIf              opcode = 0x0d
	opBrTable           opcode = 0x0e
	opReturn            opcode = 0x0f
	opCall              opcode = 0x10
	opCallIndirect      opcode = 0x11
	opDrop              opcode = 0x1a
	opSelect            opcode = 0x1b
	opLocalGet          opcode = 0x20
	opLocalSet          opcode = 0x21
	opLocalTee          opcode = 0x22
	opGlobalGet         opcode = 0x23
	opGlobalSet         opcode = 0x24
	opI32Load           opcode = 0x28
	opI64Load           opcode = 0x29
	opI64Load32U        opcode = 0x35
	opI32Store          opcode = 0x36
	opI64Store          opcode = 0x37
	opF32Store          opcode = 0x38
	opF64Store          opcode = 0x39
	opI32Store8         opcode = 0x3a
	opI32Store16        opcode = 0x3b
	opI64Store32        opcode = 0x3e
	opMemorySize        opcode = 0x3f
	opMemoryGrow        opcode = 0x40
	opI32Const          opcode = 0x41
	opI64Const          opcode = 0x42
	opF32Const          opcode = 0x43
	opF64Const          opcode = 0x44
	opI32Eqz            opcode = 0x45
	opI32LtS            opcode = 0x48
	opI32LtU            opcode = 0x49
	opI32LeU            opcode = 0x4d
	opI32GeU            opcode = 0x4f
	opI64Eqz            opcode = 0x50
	opI64Ne             opcode = 0x52
	opI64LtS            opcode = 0x53
	opF32Eq             opcode = 0x5b
	opF64Eq             opcode = 0x61
	opI32Add            opcode = 0x6a
	opI32Sub            opcode = 0x6b
	opI32And            opcode = 0x71
	opI32Or             opcode = 0x72
	opI32ShrU           opcode = 0x76
	opI64Add            opcode = 0x7c
	opI64Sub            opcode = 0x7d
	opI64Mul            opcode = 0x7e
	opI64Or             opcode = 0x84
	opF32Copysign       opcode = 0x98
	opF64Copysign       opcode = 0xa6
	opI32WrapI64        opcode = 0xa7
	opI64ExtendI32U     opcode = 0xad
	opI32ReinterpretF32 opcode = 0xbc
	opI64ReinterpretF64 opcode = 0xbd
	opI64Extend32S      opcode = 0xc4
	opPrefix            opcode = 0xfc
	opI32TruncSatF32S   opcode = 0xfc00
	opI64TruncSatF64U   opcode = 0xfc07
	opMemoryCopy        opcode = 0xfc0a
	opMemoryFill        opcode = 0xfc0b
)

// Pseudo-instructions of pinFrame, which the decoder never produces.
const (
	// opProbeFrame traps unless the whole frame is in bounds.
	opProbeFrame opcode = 0xff00 + iota
	// opMarkFrame marks the frame's cards. It follows the first probe.
	opMarkFrame
)

func (o opcode) isLoad() bool     { return opI32Load <= o && o <= opI64Load32U }
func (o opcode) isStore() bool    { return opI32Store <= o && o <= opI64Store32 }
func (o opcode) opensBlock() bool { return opBlock <= o && o <= opIf }

// isNumeric reports whether o has no immediate and maps one or two numbers to one.
func (o opcode) isNumeric() bool {
	return opI32Eqz <= o && o <= opI64Extend32S || opI32TruncSatF32S <= o && o <= opI64TruncSatF64U
}

// isBinary reports whether a numeric instruction has two operands.
func (o opcode) isBinary() bool {
	isComparison := opI32Eqz < o && o <= 0x66 && o != opI64Eqz
	isIntegerArithmetic := opI32Add <= o && o <= 0x78 || opI64Add <= o && o <= 0x8a
	isFloatArithmetic := 0x92 <= o && o <= opF32Copysign || 0xa0 <= o && o <= opF64Copysign
	return isComparison || isIntegerArithmetic || isFloatArithmetic
}

// negateComparison returns the integer comparison with the opposite result.
func (o opcode) negateComparison() (negated opcode, ok bool) {
	// After eqz come eq, ne, lt_s, lt_u, gt_s, gt_u, le_s, le_u, ge_s and ge_u.
	opposites := [...]opcode{1, 0, 8, 9, 6, 7, 4, 5, 2, 3}
	for _, first := range [...]opcode{opI32Eqz + 1, opI64Eqz + 1} {
		if first <= o && int(o-first) < len(opposites) {
			return first + opposites[o-first], true
		}
	}
	return o, false
}

// getStackEffect returns the operand and result counts of o, unless it is a control instruction.
func (o opcode) getStackEffect() (popCount, pushCount int, isKnown bool) {
	switch {
	case o == opLocalGet, o == opGlobalGet, opI32Const <= o && o <= opF64Const:
		return 0, 1, true
	case o == opLocalSet, o == opGlobalSet, o == opDrop:
		return 1, 0, true
	case o.isStore():
		return 2, 0, true
	case o == opSelect:
		return 3, 1, true
	case o.isBinary():
		return 2, 1, true
	case o.isNumeric(), o.isLoad(), o == opLocalTee:
		return 1, 1, true
	}
	return 0, 0, false
}

// instruction is one decoded instruction. Its immediate is a block type, label,
// index, memory offset or constant; for br_table, an index into function.branchTables.
type instruction struct {
	opcode    opcode
	immediate int64
}

// function is a decoded function body. Its blocks are balanced, and all its indices are in range.
type function struct {
	parameterCount int
	// localTypes excludes the parameters.
	localTypes []byte
	// instructions includes the final end.
	instructions []instruction
	// branchTables holds the labels of each br_table, the default label last.
	branchTables [][]uint32
	// If pinnedBytes is positive, frameLocal is set once, before opMarkFrame,
	// to the address of that many bytes of the goroutine stack.
	frameLocal, pinnedBytes int64
}

func (f *function) decodeLocals(r *reader) {
	r.readVector(maxLocals, "local", func() {
		count := r.readIndex(maxLocals-len(f.localTypes)+1, "local count")
		for valueType := r.readValueType(); count > 0; count-- {
			f.localTypes = append(f.localTypes, valueType)
		}
	})
}

func (m *module) decodeFunction(r *reader, signature signature, buffer []instruction) *function {
	f := &function{parameterCount: len(signature.parameters), instructions: buffer[:0]}
	f.decodeLocals(r)
	depth := 1
	for depth > 0 && r.hasData() {
		next := m.decodeInstruction(r, f, depth)
		if next.opcode.opensBlock() {
			depth++
		} else if next.opcode == opEnd {
			depth--
		}
		f.instructions = append(f.instructions, next)
	}
	if depth != 0 || r.hasData() {
		r.failf("function body has unbalanced blocks")
	}
	return f
}

// decodeInstruction accepts only instructions whose effects the rewriter controls.
func (m *module) decodeInstruction(r *reader, f *function, depth int) instruction {
	op := opcode(r.readByte())
	if op == opPrefix {
		op = opPrefix<<8 | opcode(r.readIndex(256, "prefixed opcode"))
	}
	var immediate int64
	switch {
	case op.isNumeric(), op == opUnreachable, op == opNop, op == opElse, op == opEnd,
		op == opReturn, op == opDrop, op == opSelect:
	case op >= opLocalGet && op <= opLocalTee:
		immediate = int64(r.readIndex(f.parameterCount+len(f.localTypes), "local index"))
	case op == opGlobalGet, op == opGlobalSet:
		immediate = int64(r.readIndex(len(m.globals), "global index"))
	case op == opI32Const, op == opI64Const, op == opF32Const, op == opF64Const:
		immediate = r.readConstant(op)
	case op.isLoad(), op.isStore():
		r.readIndex(4, "alignment")
		immediate = int64(r.readUint32())
	case op.opensBlock():
		immediate = int64(r.readByte())
		if immediate != typeVoid && !isNumberType(byte(immediate)) {
			r.failf("unsupported block type 0x%02x", immediate)
		}
	case op == opBr, op == opBrIf:
		immediate = int64(r.readIndex(depth, "label"))
	case op == opBrTable:
		var labels []uint32
		readLabel := func() { labels = append(labels, r.readIndex(depth, "label")) }
		r.readVector(len(r.data), "label", readLabel)
		readLabel()
		immediate = int64(len(f.branchTables))
		f.branchTables = append(f.branchTables, labels)
	case op == opCall:
		immediate = int64(r.readIndex(len(m.imports)+len(m.functionTypes), "function index"))
	case op == opCallIndirect:
		immediate = int64(r.readIndex(len(m.types), "type index"))
		r.readIndex(1, "table index")
	case op == opMemoryCopy:
		r.expectByte(0, "memory index")
		r.expectByte(0, "memory index")
	case op == opMemoryFill, op == opMemorySize, op == opMemoryGrow:
		r.expectByte(0, "memory index")
	default:
		r.failf("unsupported opcode 0x%x: threads, SIMD, exceptions, tail calls, references, "+
			"table mutation and passive segments are not allowed", uint16(op))
	}
	return instruction{op, immediate}
}

// readConstant reads the immediate of a const instruction; for a float, its bits.
func (r *reader) readConstant(op opcode) int64 {
	var bits [8]byte
	switch op {
	case opI32Const:
		return int64(int32(r.readInt64()))
	case opI64Const:
		return r.readInt64()
	case opF32Const:
		copy(bits[:], r.readBytes(4))
	case opF64Const:
		copy(bits[:], r.readBytes(8))
	default:
		r.failf("unsupported opcode 0x%x in a constant expression", uint16(op))
	}
	return int64(binary.LittleEndian.Uint64(bits[:]))
}

// assembler encodes instructions.
type assembler struct {
	output []byte
}

// emit appends instructions that have no immediate.
func (a *assembler) emit(opcodes ...opcode) {
	for _, op := range opcodes {
		a.emitWith(op, 0)
	}
}

// emitWith appends any instruction except br_table.
func (a *assembler) emitWith(op opcode, immediate int64) {
	output := a.output
	if op > 0xff {
		output = append(output, byte(opPrefix))
	}
	output = append(output, byte(op))
	switch {
	case op >= opLocalGet && op <= opGlobalSet, op == opBr, op == opBrIf, op == opCall, op.opensBlock():
		output = appendUnsigned(output, uint32(immediate))
	case op == opI32Const, op == opI64Const:
		output = appendSigned(output, immediate)
	case op.isLoad(), op.isStore():
		output = appendUnsigned(append(output, 0), uint32(immediate))
	case op == opF32Const:
		output = binary.LittleEndian.AppendUint32(output, uint32(immediate))
	case op == opF64Const:
		output = binary.LittleEndian.AppendUint64(output, uint64(immediate))
	case op == opCallIndirect:
		output = append(appendUnsigned(output, uint32(immediate)), 0)
	case op == opMemoryCopy:
		output = append(output, 0, 0)
	case op == opMemoryFill, op == opMemorySize, op == opMemoryGrow:
		output = append(output, 0)
	}
	a.output = output
}

// emitLocals pushes the values of locals.
func (a *assembler) emitLocals(locals ...int64) {
	for _, local := range locals {
		a.emitWith(opLocalGet, local)
	}
}

// emitI32Operation applies op to the top of the stack and operand.
func (a *assembler) emitI32Operation(op opcode, operand int64) {
	a.emitWith(opI32Const, operand)
	a.emit(op)
}

// emitLocalDeclarations begins a function body.
func (a *assembler) emitLocalDeclarations(localTypes ...byte) {
	a.output = appendUnsigned(a.output, len(localTypes))
	for _, valueType := range localTypes {
		a.output = append(a.output, 1, valueType)
	}
}
