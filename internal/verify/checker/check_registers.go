package checker

import (
	"encoding/json"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// linearizabilityTimeout bounds the search for one register; past it the check fails.
const linearizabilityTimeout = 10 * time.Second

// registerHistory is the history of one register.
type registerHistory struct {
	number int
	writes []*command
	// reads are those with a result, in the order of their ends.
	reads []registerRead
	// finalBits holds the final read of each half, by handler.
	finalBits map[string]uint64
}

type registerRead struct {
	*Attempt
	bits uint64
}

// registerValue holds the fields by which the two halves show their register.
type registerValue struct {
	OutOfPocketCents uint64 `json:"out_of_pocket_cents"`
	PayableCents     uint64 `json:"payable_cents"`
}

// isBeforeRegister reports whether a session read found its register missing. Another client
// creates the registers, so a lagging replica may answer that; it counts as a read of the empty set.
func (a *Attempt) isBeforeRegister() bool {
	return a.isRead() && a.Session != 0 && (a.Rejection == string(model.UnknownMember) || a.Rejection == string(model.UnknownProvider))
}

func (r *registerHistory) isInFinalState(write *command) bool {
	return (r.finalBits[handlerReadMember]|r.finalBits[handlerReadLedger])&write.attempts[0].Bit != 0
}

// indexRegisters requires attempts in the order of their ends.
func (x *index) indexRegisters(attempts []*Attempt) {
	registers, seenBits := map[int]*registerHistory{}, map[int]uint64{}
	for _, attempt := range attempts {
		if attempt.Register == 0 {
			continue
		}
		register := registers[attempt.Register]
		if register == nil {
			register = &registerHistory{number: attempt.Register, finalBits: map[string]uint64{}}
			registers[attempt.Register] = register
		}
		if !attempt.isRead() || attempt.Code != "" || attempt.Rejection != "" && !attempt.isBeforeRegister() {
			continue
		}
		var value registerValue
		if !attempt.isBeforeRegister() && json.Unmarshal(attempt.Result, &value) != nil {
			value.PayableCents = ^uint64(0) // No set of writes gives this value.
		}
		read := registerRead{attempt, value.OutOfPocketCents | value.PayableCents}
		register.reads = append(register.reads, read)
		seenBits[attempt.Register] |= read.bits
		if attempt.IsFinal {
			register.finalBits[attempt.Handler] = read.bits
		}
	}
	for _, current := range x.commands {
		if first := current.attempts[0]; first.Register != 0 {
			registers[first.Register].writes = append(registers[first.Register].writes, current)
			current.wasSeen = seenBits[first.Register]&first.Bit != 0
		}
	}
	for _, number := range slices.Sorted(maps.Keys(registers)) {
		x.registers = append(x.registers, registers[number])
	}
}

func (x *index) checkAtomicity(result *CheckResult) {
	for _, register := range x.registers {
		memberBits, hasMember := register.finalBits[handlerReadMember]
		providerBits, hasProvider := register.finalBits[handlerReadLedger]
		switch {
		case !hasMember || !hasProvider:
			if x.Header.IsComplete {
				result.addViolation("register %d lacks a final read of one half", register.number)
			}
		case memberBits != providerBits:
			result.addViolation("register %d ends with the claims %#b on its member and %#b on its provider", register.number, memberBits, providerBits)
		default:
			result.SubjectCount += bits.OnesCount64(memberBits)
		}
	}
}

type registerState struct {
	bits      uint64
	readCount int
}

// registerWrite is the input of a write. A read has no input.
type registerWrite struct {
	bit uint64
	// earlierReadCount is the number of strong reads that lack bit.
	earlierReadCount int
}

// registerModel is a grow-only set. Every read that lacks a bit must precede its
// write, so refusing the write until then excludes no linearization. Without
// that, the search tries every subset of the writes that an outage made concurrent.
var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, input, output any) (bool, any) {
		current := state.(registerState)
		if write, isWrite := input.(registerWrite); isWrite {
			return current.readCount == write.earlierReadCount, registerState{current.bits | write.bit, current.readCount}
		}
		return output == current.bits, registerState{current.bits, current.readCount + 1}
	},
}

func (r *registerHistory) buildWriteInput(write *command) registerWrite {
	input := registerWrite{bit: write.attempts[0].Bit}
	for _, read := range r.reads {
		if read.Session == 0 && read.bits&input.bit == 0 {
			input.earlierReadCount++
		}
	}
	return input
}

// checkStrongReads treats a register's member and provider as one object, so
// it also fails if a read misses one half of a claim after another has seen the other half.
func (x *index) checkStrongReads(result *CheckResult) {
	for _, register := range x.registers {
		var operations []porcupine.Operation
		for _, read := range register.reads {
			if read.Session == 0 {
				result.SubjectCount++
				operations = append(operations, porcupine.Operation{Output: read.bits, Call: int64(read.Start), Return: int64(read.End)})
			}
		}
		for _, write := range register.writes {
			if start, end, isOrdered := register.getWriteInterval(write); isOrdered {
				operations = append(operations, porcupine.Operation{Input: register.buildWriteInput(write), Call: int64(start), Return: int64(end)})
			}
		}
		switch porcupine.CheckOperationsTimeout(registerModel, operations, linearizabilityTimeout) {
		case porcupine.Illegal:
			result.addViolation("the %d writes and strong reads of register %d are not linearizable", len(operations), register.number)
		case porcupine.Unknown:
			result.addViolation("found no linearization of register %d within %s", register.number, linearizabilityTimeout)
		}
	}
}

// getWriteInterval returns when write can have taken effect: after the start of
// its first attempt that was not refused, and before the first receipt or strong
// read that shows it. Without either, it can be ordered last and is left out.
func (r *registerHistory) getWriteInterval(write *command) (start, end time.Duration, isOrdered bool) {
	const never = time.Duration(1<<63 - 1)
	start, end = never, never
	for _, attempt := range write.attempts {
		if attempt.mayHaveExecuted() {
			start = min(start, attempt.Start)
		}
	}
	if write.acknowledgement != nil && write.acknowledgement.Rejection == "" {
		end = write.acknowledgement.End
	}
	for _, read := range r.reads {
		if read.Session == 0 && read.bits&write.attempts[0].Bit != 0 {
			end = min(end, read.End)
		}
	}
	return start, max(start, end), start != never && end != never
}

type sessionHalf struct {
	session int
	handler string
}

// checkSessionReads checks that a session's read, of either half, shows every
// claim that the session has read or written, and only claims that were committed.
func (x *index) checkSessionReads(result *CheckResult) {
	for _, register := range x.registers {
		seenBits, hasSeenHalf := map[int]uint64{}, map[sessionHalf]bool{}
		for _, read := range register.reads {
			if read.Session == 0 {
				continue
			}
			result.SubjectCount++
			half := sessionHalf{read.Session, read.Handler}
			if read.isBeforeRegister() && hasSeenHalf[half] {
				result.addViolation("session %d got %s from register %d at %s, after it had read it", read.Session, read.Rejection, register.number, read.End)
			}
			hasSeenHalf[half] = hasSeenHalf[half] || !read.isBeforeRegister()
			requiredBits, possibleBits := register.getSessionBounds(read)
			if requiredBits |= seenBits[read.Session]; read.bits&requiredBits != requiredBits || read.bits&^possibleBits != 0 {
				result.addViolation("session %d read %#b from register %d with %s at %s at %s, expected at least %#b and at most %#b",
					read.Session, read.bits, register.number, read.Handler, read.Node, read.End, requiredBits, possibleBits)
			}
			seenBits[read.Session] |= read.bits
		}
	}
}

// getSessionBounds returns the session's own earlier writes, and the committed writes that were sent before read ended.
func (r *registerHistory) getSessionBounds(read registerRead) (requiredBits, possibleBits uint64) {
	for _, write := range r.writes {
		for _, attempt := range write.attempts {
			if attempt.Session == read.Session && attempt.Code == "" && attempt.End <= read.Start {
				requiredBits |= attempt.Bit
			}
			if attempt.mayHaveExecuted() && attempt.Start <= read.End && (len(r.finalBits) == 0 || r.isInFinalState(write)) {
				possibleBits |= attempt.Bit
			}
		}
	}
	return requiredBits, possibleBits
}
