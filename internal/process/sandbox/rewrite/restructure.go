package rewrite

import (
	"math"
	"slices"
)

// The Go compiler emits each function as one dispatch loop over its segments
// (basic blocks, split after each call, where a goroutine can resume):
//
//	loop
//	  block ... block
//	    local.get 0; br_table ...
//	  end; segment 0
//	  end; segment 1 ...
//	end
//
// and each jump as "i32.const counter; local.set 0; br loop". So every jump is
// an indirect branch and a loop iteration that would have to be metered.
// restructure turns forward jumps into direct branches and backward jumps into
// nested loops. Local 0, the counter, is then compared only on entry to the
// function or to a loop, where zero selects the first segment. Only segments at
// which Go can resume or enter a loop are selected; any other counter traps.

const counterLocal = 0

// maxLoopNesting bounds the recursion of emitRegion.
const maxLoopNesting = 200

type segment struct {
	instructions []instruction
	// firstCounter is the lowest counter that selects this segment.
	firstCounter int64
	// loopEnd, if positive, makes this segment the head of a loop that ends before segment loopEnd.
	loopEnd int
	// depth is the number of dispatch blocks and loops around the segment in the input.
	depth int64
	// isEntry is set if a counter can select this segment.
	isEntry bool
	// usesFrame is set if pinFrame has rewritten an access of this segment.
	usesFrame bool
}

// label is an open block or loop. A branch to it continues with segments [first, end).
type label struct {
	first, end int
}

// jump holds two segment indices.
type jump struct{ source, target int }

type restructurer struct {
	segments []segment
	// segmentByCounter is the br_table; greater counters select its last entry.
	segmentByCounter []uint32
	hasLoop          bool
	jumps            []jump
	labels           []label
	output           []instruction
}

// restructure leaves a function unchanged unless it has exactly the Go compiler's form.
// deferReturnCall is the call of runtime.deferreturn, before which a function resumes after a recover.
func restructure(f *function, deferReturnCall instruction) {
	if len(f.branchTables) != 1 {
		return
	}
	r := &restructurer{segmentByCounter: f.branchTables[0]}
	start, end, ok := r.splitSegments(f.instructions)
	if !ok || !r.findLoops() {
		return
	}
	r.findEntries(deferReturnCall)
	r.output = append(make([]instruction, 0, len(f.instructions)*5/4), f.instructions[:start]...)
	r.output = append(r.output, r.pinFrame(f, f.instructions[:start])...)
	r.emitRegion(0, len(r.segments), false)
	f.instructions = append(r.output, f.instructions[end:]...)
}

// splitSegments returns the range of instructions that the segments replace.
func (r *restructurer) splitSegments(code []instruction) (start, end int, ok bool) {
	tableIndex := slices.IndexFunc(code, func(i instruction) bool { return i.opcode == opBrTable })
	segmentCount := int(r.segmentByCounter[len(r.segmentByCounter)-1]) + 1
	start = tableIndex - 1 - segmentCount
	if start < 0 || code[tableIndex-1] != (instruction{opLocalGet, counterLocal}) || code[tableIndex+1].opcode != opEnd ||
		slices.ContainsFunc(code[start:tableIndex-1], func(i instruction) bool { return i != instruction{opBlock, typeVoid} }) {
		return 0, 0, false
	}
	if r.hasLoop = start > 0 && code[start-1] == (instruction{opLoop, typeVoid}); r.hasLoop {
		start--
	}
	r.segments = make([]segment, segmentCount)
	end = tableIndex + 1
	for index := range r.segments {
		first := end + 1
		if r.segments[index].depth = int64(segmentCount - 1 - index); r.hasLoop {
			r.segments[index].depth++
		}
		end = findEnd(code, first)
		r.segments[index].instructions = code[first:end]
	}
	if r.hasLoop {
		end++
	}
	return start, end, r.assignCounters() && !readsCounter(code[tableIndex:]) && isPrologue(code[:start]) && isEpilogue(code[end:])
}

// isPrologue matches the optional load of the stack pointer and block that a branch leaves to unwind.
func isPrologue(code []instruction) bool {
	if hasPrefix(code, reloadStackPointer) {
		code = code[len(reloadStackPointer):]
	}
	return len(code) == 0 || slices.Equal(code, []instruction{{opBlock, typeVoid}})
}

func isEpilogue(code []instruction) bool {
	if len(code) > 0 && code[0].opcode == opUnreachable {
		code = code[1:]
	}
	return len(code) == 1 || slices.Equal(code, []instruction{{opEnd, 0}, {opI32Const, 1}, {opEnd, 0}})
}

// findEnd returns the index of the end that closes the block containing code[index].
func findEnd(code []instruction, index int) int {
	for depth := 0; ; index++ {
		if code[index].opcode.opensBlock() {
			depth++
		} else if code[index].opcode == opEnd {
			if depth--; depth < 0 {
				return index
			}
		}
	}
}

// assignCounters reports whether ascending counters select every segment in order.
func (r *restructurer) assignCounters() bool {
	previous := uint32(0)
	for counter, index := range r.segmentByCounter {
		if index == previous+1 && counter > 0 && int(index) < len(r.segments) {
			r.segments[index].firstCounter = int64(counter)
		} else if index != previous {
			return false
		}
		previous = index
	}
	return true
}

// readsCounter reports whether code reads the counter, except as the scratch register of an indirect call.
func readsCounter(code []instruction) bool {
	for index, current := range code {
		if current == (instruction{opLocalGet, counterLocal}) &&
			(index < 2 || code[index-2] != instruction{opLocalSet, counterLocal} || code[index-1].opcode != opI32Const) {
			return true
		}
	}
	return false
}

// matchJump returns the target segment if code begins with a jump to the dispatch loop at loopLabel.
func (r *restructurer) matchJump(code []instruction, loopLabel int64) (target int, ok bool) {
	if !r.hasLoop || len(code) < 3 || code[0].opcode != opI32Const ||
		code[1] != (instruction{opLocalSet, counterLocal}) || code[2] != (instruction{opBr, loopLabel}) {
		return 0, false
	}
	return int(r.segmentByCounter[min(uint32(code[0].immediate), uint32(len(r.segmentByCounter)-1))]), true
}

// findLoops sets loopEnd. It fails if a branch other than a jump targets the dispatch.
func (r *restructurer) findLoops() bool {
	for source := range r.segments {
		code, outerDepth, depth := r.segments[source].instructions, r.segments[source].depth, int64(0)
		for index := 0; index < len(code); index++ {
			current := code[index]
			switch target, isJump := r.matchJump(code[index:], depth+outerDepth-1); {
			case isJump:
				r.jumps = append(r.jumps, jump{source, target})
				if target <= source {
					r.segments[target].loopEnd = source + 1
				}
				index += 2
			case current.opcode.opensBlock():
				depth++
			case current.opcode == opEnd:
				depth--
			case current.opcode == opBr || current.opcode == opBrIf:
				if current.immediate >= depth && current.immediate < depth+outerDepth {
					return false
				}
			}
		}
	}
	return r.nestLoops()
}

// nestLoops extends each loop over the loops that begin inside it.
func (r *restructurer) nestLoops() bool {
	var openLoops []*segment
	for index := range r.segments {
		for len(openLoops) > 0 && openLoops[len(openLoops)-1].loopEnd <= index {
			openLoops = openLoops[:len(openLoops)-1]
		}
		if head := &r.segments[index]; head.loopEnd > 0 {
			for _, outer := range openLoops {
				outer.loopEnd = max(outer.loopEnd, head.loopEnd)
			}
			if openLoops = append(openLoops, head); len(openLoops) > maxLoopNesting {
				return false
			}
		}
	}
	return true
}

// findEntries sets isEntry. A call at which a goroutine can stop ends its segment with a branch that unwinds.
func (r *restructurer) findEntries(deferReturnCall instruction) {
	// loopHeads holds the head of the innermost loop around each segment, or -1.
	loopHeads := slices.Repeat([]int{-1}, len(r.segments))
	followsCall := false
	for index := range r.segments {
		s := &r.segments[index]
		s.isEntry = followsCall || s.loopEnd > 0 || slices.Contains(s.instructions, deferReturnCall)
		followsCall = len(s.instructions) > 0 && s.instructions[len(s.instructions)-1].opcode == opBrIf
		for member := index; member < s.loopEnd; member++ {
			loopHeads[member] = index
		}
	}
	for _, j := range r.jumps {
		if j.source < loopHeads[j.target] {
			r.segments[j.target].isEntry = true
		}
	}
}

func (r *restructurer) emit(op opcode, immediate int64) {
	r.output = append(r.output, instruction{op, immediate})
}

func (r *restructurer) emitCounter(counter int64) {
	r.emit(opI32Const, counter)
	r.emit(opLocalSet, counterLocal)
}

// emitRegion emits segments [first, end): one block for each segment or nested loop, and a dispatch to them.
func (r *restructurer) emitRegion(first, end int, isLoopBody bool) {
	var children []label
	for index := first; index < end; index = children[len(children)-1].end {
		child := label{first: index, end: index + 1}
		if r.isNestedLoop(index, first, isLoopBody) {
			child.end = r.segments[index].loopEnd
		}
		children = append(children, child)
	}
	for _, child := range slices.Backward(children) {
		r.emit(opBlock, typeVoid)
		r.labels = append(r.labels, child)
	}
	r.emitDispatch(children)
	for index, child := range children {
		isNestedLoop := r.isNestedLoop(child.first, first, isLoopBody)
		if isNestedLoop && index > 0 {
			r.emitCounter(0)
		}
		r.emitEnd()
		if !isNestedLoop {
			r.emitSegment(&r.segments[child.first])
			continue
		}
		r.emit(opLoop, typeVoid)
		if slices.ContainsFunc(r.segments[child.first:child.end], func(s segment) bool { return s.usesFrame }) {
			// One probe before the dispatch serves every segment of the loop.
			r.emit(opProbeFrame, 0)
		}
		r.labels = append(r.labels, label{first: child.first, end: child.first + 1})
		r.emitRegion(child.first, child.end, true)
		r.emitEnd()
	}
}

func (r *restructurer) isNestedLoop(index, regionFirst int, isLoopBody bool) bool {
	return r.segments[index].loopEnd > 0 && (index > regionFirst || !isLoopBody)
}

func (r *restructurer) emitEnd() {
	r.emit(opEnd, 0)
	r.labels = r.labels[:len(r.labels)-1]
}

// emitDispatch is a linear search: all but the first comparison run only when
// a goroutine resumes or a jump enters a loop past its head.
func (r *restructurer) emitDispatch(children []label) {
	if len(children) == 1 {
		r.emit(opBr, 0)
		return
	}
	for index, child := range children {
		if index > 0 && !r.segments[child.first].isEntry {
			continue
		}
		// The first child also takes the counter zero, and the last segment every greater counter.
		firstCounter, lastCounter := int64(0), int64(math.MaxUint32)
		r.emit(opLocalGet, counterLocal)
		if index > 0 {
			firstCounter = r.segments[child.first].firstCounter
			r.emit(opI32Const, firstCounter)
			r.emit(opI32Sub, 0)
		}
		if child.end < len(r.segments) {
			lastCounter = r.segments[child.end].firstCounter - 1
		}
		r.emit(opI32Const, int64(int32(lastCounter-firstCounter)))
		r.emit(opI32LeU, 0)
		r.emit(opBrIf, int64(index))
	}
	r.emit(opUnreachable, 0)
}

func (r *restructurer) emitSegment(s *segment) {
	code, depth := s.instructions, int64(0)
	for index := 0; index < len(code); index++ {
		current := code[index]
		if target, isJump := r.matchJump(code[index:], depth+s.depth-1); isJump {
			r.emitJump(target, depth)
			index += 2
			continue
		}
		switch {
		case current.opcode.opensBlock():
			depth++
		case current.opcode == opEnd:
			depth--
		case (current.opcode == opBr || current.opcode == opBrIf) && current.immediate >= depth:
			current.immediate += int64(len(r.labels)) - s.depth
		}
		r.output = append(r.output, current)
	}
}

// emitJump sets the counter if the target is inside a loop that the branch enters or repeats.
func (r *restructurer) emitJump(target int, depth int64) {
	for index, open := range slices.Backward(r.labels) {
		if target < open.first || target >= open.end {
			continue
		}
		if target > open.first {
			r.emitCounter(r.segments[target].firstCounter)
		} else if r.segments[target].loopEnd > 0 {
			r.emitCounter(0)
		}
		r.emit(opBr, depth+int64(len(r.labels)-1-index))
		return
	}
	panic("rewrite: jump target has no open label")
}
