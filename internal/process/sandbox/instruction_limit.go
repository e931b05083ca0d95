package sandbox

// Fuel alone cannot bound a run's duration. A large request needs a limit at which a loop of cache misses runs
// for over 10 s. A module therefore has a second, lower limit on its instructions, which grows with a run's input.
// It is the Wasm's last custom section, which the code hash covers and a node of an earlier release ignores.

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
)

// Bounds of a module's instruction limit. The least one exceeds the fuel of a throttled run.
const (
	DefaultInstructionLimit uint64 = 100_000_000
	MinInstructionLimit     uint64 = 10_000_000
)

// instructionsPerInputByte is about twice what the largest set_fees of the claims module needs.
const instructionsPerInputByte = 4000

// instructionLimitHeader is a custom section's ID, size and name. The limit follows in 8 bytes, little-endian.
const instructionLimitHeader = "\x00\x22\x19quorate.instruction_limit"

// AppendInstructionLimit returns wasm with a section that states limit.
func AppendInstructionLimit(wasm []byte, limit uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(slices.Clip(wasm), instructionLimitHeader...), limit)
}

// parseInstructionLimit returns math.MaxUint64 for a module without a limit.
func parseInstructionLimit(wasm []byte) uint64 {
	if start := len(wasm) - 8; start > 0 && bytes.HasSuffix(wasm[:start], []byte(instructionLimitHeader)) {
		return max(binary.LittleEndian.Uint64(wasm[start:]), MinInstructionLimit)
	}
	return math.MaxUint64
}

// addInputAllowance takes the size of a request, of rows that were read, or of a callee's result.
func (in *instance) addInputAllowance(byteCount int) {
	in.guestFuel -= int64(byteCount) * instructionsPerInputByte
}

// countExcessInstructions returns the Outcome.ExcessInstructionCount of the call so far.
func (in *instance) countExcessInstructions() uint64 {
	return uint64(max(in.guestFuel-in.fuelReserve-int64(in.fuel.Get()), 0))
}

// checkInstructionLimit charges the whole fuel limit for a run that it ends, so that a loop throttles its module.
func (in *instance) checkInstructionLimit() {
	limit := in.module.instructionLimit
	hasExcessInstructions := in.invocation.LimitsInstructions && in.countExcessInstructions() > limit
	if !hasExcessInstructions && in.cacheMissCount <= limit/instructionsPerCacheMiss {
		return
	}
	in.guestFuel, in.fuelReserve = int64(in.countExcessInstructions()), 0
	in.fuel.Set(0)
	if hasExcessInstructions {
		in.abort(execution.RejectionFuelExhausted, "module exceeded its limit of %d instructions, which //quorate:instruction-limit sets", limit)
	}
	in.abort(execution.RejectionFuelExhausted, "module exceeded its limit of %d cache misses, which grows with //quorate:instruction-limit",
		limit/instructionsPerCacheMiss)
}
