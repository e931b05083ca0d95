package rewrite

// maxExpandedBytes is the longest copy or fill that becomes loads and stores.
const maxExpandedBytes = 256

// expandBulkOperations replaces each short copy or fill of constant length,
// which the Go compiler emits for every struct assignment, with 8-byte accesses.
func expandBulkOperations(f *function) {
	destination := int64(f.parameterCount + len(f.localTypes))
	source := destination + 1
	f.localTypes = append(f.localTypes, typeI32, typeI32)
	output := make([]instruction, 0, len(f.instructions))
	for _, current := range f.instructions {
		last := len(output) - 1
		if current.opcode != opMemoryCopy && current.opcode != opMemoryFill || last < 1 || output[last].opcode != opI32Const ||
			output[last].immediate < maxStoreBytes || output[last].immediate > maxExpandedBytes {
			output = append(output, current)
			continue
		}
		switch offsets := listWordOffsets(output[last].immediate); {
		case current.opcode == opMemoryCopy:
			output = appendCopy(output[:last], destination, source, offsets)
		case output[last-1] == instruction{opI32Const, 0}:
			output = append(output[:last-1], instruction{opLocalSet, destination})
			for _, offset := range offsets {
				output = append(output, instruction{opLocalGet, destination}, instruction{opI64Const, 0}, instruction{opI64Store, offset})
			}
		default:
			output = append(output, current)
		}
	}
	f.instructions = output
}

// listWordOffsets covers length bytes from the top down, so that the first access proves the bounds of the others.
func listWordOffsets(length int64) []int64 {
	var offsets []int64
	for offset := length - maxStoreBytes; offset > 0; offset -= maxStoreBytes {
		offsets = append(offsets, offset)
	}
	return append(offsets, 0)
}

// appendCopy loads every word before it stores one, because the ranges may overlap.
func appendCopy(output []instruction, destination, source int64, offsets []int64) []instruction {
	output = append(output, instruction{opLocalSet, source}, instruction{opLocalTee, destination},
		instruction{opI64Load, offsets[0]}, instruction{opDrop, 0})
	for _, offset := range offsets {
		output = append(output, instruction{opLocalGet, destination}, instruction{opLocalGet, source}, instruction{opI64Load, offset})
	}
	for index := range offsets {
		output = append(output, instruction{opI64Store, offsets[len(offsets)-1-index]})
	}
	return output
}

// invertExits moves the body of each if that ends in a branch or a trap to an else.
// wazero places the then block first, so the path that continues would need a taken branch.
func invertExits(f *function) {
	var openBlocks []int
	isExit := make([]bool, len(f.instructions))
	for index, current := range f.instructions {
		switch last := len(openBlocks) - 1; {
		case current.opcode.opensBlock():
			openBlocks, isExit[index] = append(openBlocks, index), current == instruction{opIf, typeVoid}
		case last < 0:
		case current.opcode == opElse:
			isExit[openBlocks[last]] = false
		case current.opcode == opEnd:
			if previous := f.instructions[index-1].opcode; previous != opBr && previous != opUnreachable {
				isExit[openBlocks[last]] = false
			}
			openBlocks = openBlocks[:last]
		}
	}
	output := make([]instruction, 0, len(f.instructions)*9/8)
	for index, current := range f.instructions {
		if isExit[index] {
			output, current = append(output, instruction{opI32Eqz, 0}, current), instruction{opElse, 0}
		}
		output = append(output, current)
	}
	f.instructions = output
}

// simplifyConditions removes the negations and conversions between a comparison
// and its branch, which keep the engine from fusing the two.
func simplifyConditions(f *function) {
	output := f.instructions[:0]
	for _, current := range f.instructions {
		if current.opcode != opNop {
			output = appendSimplified(output, current)
		}
	}
	f.instructions = output
}

// appendSimplified adds at most one instruction, so output may overwrite the instructions already read.
func appendSimplified(output []instruction, current instruction) []instruction {
	last := len(output) - 1
	if last < 1 {
		return append(output, current)
	}
	previous := output[last].opcode
	negated, isComparison := previous.negateComparison()
	switch op := current.opcode; {
	case op == opI32Eqz && isComparison:
		return append(output[:last], instruction{negated, 0})
	case op == opI32Eqz && previous == opI64Eqz:
		return append(output[:last], instruction{opI64Const, 0}, instruction{opI64Ne, 0})
	case op == opI32WrapI64 && previous == opI64ExtendI32U:
		return output[:last]
	case op == opI64Eqz && previous == opI64ExtendI32U:
		return appendSimplified(output[:last], instruction{opI32Eqz, 0})
	case op == opIf && previous == opI32Eqz && output[last-1].opcode == opI32Eqz:
		return append(output[:last-1], current)
	}
	return append(output, current)
}
