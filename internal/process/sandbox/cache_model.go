package sandbox

// An instruction takes 30 times as long in a chain of cache misses, so no limit on instructions both ends such a loop soon and
// admits a large request. A run therefore also has a limit on its misses, which does not grow with its input. They are modelled
// from the lines that the guest loads in each slice of fuel, so every replica counts the same.

import (
	"encoding/binary"
	"math/bits"

	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

const (
	// cachedRangeCount ranges of each slice count as hits. If they miss, they take under 1 ns for each unit of fuel.
	cachedRangeCount = 8192
	// instructionsPerCacheMiss divides the instruction limit into the limit on misses.
	instructionsPerCacheMiss = 25
)

// cacheModel belongs to one call.
type cacheModel struct {
	// hasClearedLines is false while the line table may have the marks of earlier calls.
	hasClearedLines bool
	// countedFuel is the remaining fuel at the last count.
	countedFuel int64
	// cacheMissCount includes those of callees.
	cacheMissCount uint64
}

// countCacheMisses counts at most once for each slice. It omits the first, so a short run never reads the table.
func (in *instance) countCacheMisses(remainingFuel int64) {
	if !in.invocation.LimitsCacheMisses || in.countedFuel-remainingFuel < fuelSlice {
		return
	}
	in.countedFuel = remainingFuel
	lines := in.memory.cards[in.module.lineTableOffset:]
	if !in.hasClearedLines {
		in.hasClearedLines = true
		clear(lines[:in.memory.peakGuestBytes/rewrite.LineBytes+1])
		return
	}
	in.cacheMissCount += uint64(max(takeRangeCount(lines[:len(in.memory.guest)/rewrite.LineBytes])-cachedRangeCount, 0))
}

// takeRangeCount clears lines, whose length is a multiple of 8, and returns how many ranges the marked ones form. A line continues
// a range if it is adjacent to its end, or was loaded in the same interval, as in a scan of wide structs. A processor prefetches those.
func takeRangeCount(lines []byte) (rangeCount int) {
	precedingIndex, precedingInterval := 0, byte(0)
	for offset := 0; offset < len(lines); offset += 8 {
		for marks := binary.LittleEndian.Uint64(lines[offset:]); marks != 0; {
			shift := bits.TrailingZeros64(marks) &^ 7
			index, interval := offset+shift/8, byte(marks>>shift)
			if index != precedingIndex+1 && interval != precedingInterval {
				rangeCount++
			}
			precedingIndex, precedingInterval, marks = index, interval, marks&^(0xff<<shift)
		}
	}
	clear(lines)
	return rangeCount
}
