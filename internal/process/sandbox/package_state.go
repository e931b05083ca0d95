package sandbox

// The reset after each invocation would silently discard a handler's write to package state. A module that exports
// quorate_list_state names the memory of that state, and an invocation that leaves it changed is rejected.
// Only the ranges on marked cards are compared, so the cost does not grow with the state, and it consumes no fuel.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

const (
	exportListState = "quorate_list_state"
	// A listing has at most maxStateRangeCount ranges, in at most maxStateMessageCount messages.
	maxStateRangeCount   = 1 << 23
	maxStateMessageCount = 1 << 17
	maxVariableNameBytes = 512
)

// stateRange is memory that is reachable from the variable names[nameIndex].
type stateRange struct{ start, end, nameIndex uint32 }

// packageState is the part of the image that no invocation may change.
type packageState struct {
	names []string
	// ranges is sorted and disjoint after buildIndex.
	ranges []stateRange
	// firstRangeIndexes holds, for each card up to the last one with state, the first range that does not end before it.
	firstRangeIndexes []uint32
}

// listPackageState runs on the instance from which the image has been captured. A node of an earlier release
// loads the module without it, so a failure of the guest must not fail the load: BuildArtifact reports it.
func (m *compiledModule) listPackageState(in *instance) error {
	export := in.engineModule.ExportedFunction(exportListState)
	if export == nil || !hasSignature(export.Definition(), ":") {
		return nil
	}
	in.listedState = &packageState{}
	outcome, err := in.call(export, &execution.Invocation{}, nil, initializationFuelLimit)
	if err != nil {
		return fmt.Errorf("%s: %w", exportListState, err)
	}
	if m.listingFailure = outcome.Rejection; m.listingFailure == nil {
		m.state = *in.listedState
		m.state.buildIndex(uint32(len(m.image.memory)))
	}
	return nil
}

// addStateRanges takes a message of the export, in the format of modulebuild/statewalk.
func (in *instance) addStateRanges(message []byte) {
	s := in.listedState
	name, bounds, _ := bytes.Cut(message, []byte("\n"))
	if len(s.ranges)+len(bounds)/8 > maxStateRangeCount || len(s.names) == maxStateMessageCount {
		in.abort(execution.RejectionMemoryExhausted, "the state has more than %d ranges or %d variables", maxStateRangeCount, maxStateMessageCount)
	}
	for ; len(bounds) >= 8; bounds = bounds[8:] {
		added := stateRange{binary.LittleEndian.Uint32(bounds), binary.LittleEndian.Uint32(bounds[4:]), uint32(len(s.names))}
		s.ranges = appendRange(s.ranges, added)
	}
	s.names = append(s.names, convertText(name, maxVariableNameBytes))
}

// appendRange omits an empty range, and joins adjacent ones of one variable.
func appendRange(ranges []stateRange, added stateRange) []stateRange {
	if added.start >= added.end {
		return ranges
	}
	if last := len(ranges) - 1; last >= 0 && ranges[last].end == added.start && ranges[last].nameIndex == added.nameIndex {
		ranges[last].end = added.end
		return ranges
	}
	return append(ranges, added)
}

func (s *packageState) buildIndex(imageBytes uint32) {
	slices.SortFunc(s.ranges, func(a, b stateRange) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.nameIndex, b.nameIndex))
	})
	var disjoint []stateRange
	coveredEnd := uint32(0)
	for _, current := range s.ranges {
		current.start, current.end = max(current.start, coveredEnd), min(current.end, imageBytes)
		disjoint, coveredEnd = appendRange(disjoint, current), max(coveredEnd, current.end)
	}
	s.ranges = disjoint
	for index, current := range s.ranges {
		for len(s.firstRangeIndexes)*rewrite.CardBytes-rewrite.CardPrefixBytes < int(current.end) {
			s.firstRangeIndexes = append(s.firstRangeIndexes, uint32(index))
		}
	}
}

// findChange returns the rejection for the first range in which memory differs from image, or nil. It requires collectWritten.
func (s *packageState) findChange(memory *linearMemory, image []byte) *wire.Rejection {
	for _, written := range memory.written {
		card := int(written.start+rewrite.CardPrefixBytes) / rewrite.CardBytes
		if card >= len(s.firstRangeIndexes) {
			break
		}
		for _, current := range s.ranges[s.firstRangeIndexes[card]:] {
			if current.start >= written.end {
				break
			}
			if start, end := max(current.start, written.start), min(current.end, written.end); !bytes.Equal(memory.guest[start:end], image[start:end]) {
				return &wire.Rejection{Code: execution.RejectionHandlerError, Message: "handler changed the package-level state " +
					s.names[current.nameIndex] + ", which is reset after each run: keep it in a table, or exempt its package with //quorate:allow-reset"}
			}
		}
	}
	return nil
}
