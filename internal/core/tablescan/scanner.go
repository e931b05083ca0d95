// Package tablescan reads ranges of a store in steps of bounded work. Every pass over a partition's keys uses it.
//
// A step visits keys in order until one of its bounds is reached, and the first key that it has not visited is the cursor
// of the next step. It reads that key too, so a step that has visited the last key of its ranges is known to be the last.
//
// Most steps run in a log entry, so their ends are replicated state: a change of a bound, or of the point at which
// it is compared, needs a protocol version. That is why the bounds are parameters, although one set would serve every pass.
package tablescan

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/state"
)

// After maxSkippedRowCount consecutive rows of other tables, ScanTables seeks to the end of the current table.
const maxSkippedRowCount = 32

// Scanner performs one step, over one range or several in ascending order.
type Scanner struct {
	// Scan is that of a kv.Store.
	Scan func(start, end []byte, visit func(key, value []byte) bool)
	// The step ends before the next key once VisitCount or VisitBytes has reached its bound. 0 is no bound.
	MaxVisitCount, MaxVisitBytes int
	// CountsKeyBytes adds the keys to VisitBytes, which otherwise has only the values.
	CountsKeyBytes bool
	// EndsBefore may be nil. It is called once for each key within the bounds, and ends the step before that key if it is true.
	EndsBefore func(key, value []byte) bool

	VisitCount, VisitBytes int
	// NextKey is nil until the step ends before a key. No further key is visited after that.
	NextKey []byte
}

func (s *Scanner) isBoundReached() bool {
	return s.MaxVisitCount > 0 && s.VisitCount >= s.MaxVisitCount || s.MaxVisitBytes > 0 && s.VisitBytes >= s.MaxVisitBytes
}

// ScanWithSeeks visits the keys in [start, end). If visit returns a key, which must follow its argument, the scan continues there.
// The arguments of visit are valid only during its call.
func (s *Scanner) ScanWithSeeks(start, end []byte, visit func(key, value []byte) (seekKey []byte)) {
	for s.NextKey == nil && bytes.Compare(start, end) < 0 {
		var seekKey []byte
		s.Scan(start, end, func(key, value []byte) bool {
			if s.isBoundReached() || s.EndsBefore != nil && s.EndsBefore(key, value) {
				s.NextKey = bytes.Clone(key)
				return false
			}
			if s.VisitCount, s.VisitBytes = s.VisitCount+1, s.VisitBytes+len(value); s.CountsKeyBytes {
				s.VisitBytes += len(key)
			}
			seekKey = visit(key, value)
			return seekKey == nil
		})
		if start = seekKey; seekKey == nil {
			return
		}
	}
}

// ScanRange is ScanWithSeeks for every key. visit may be nil.
func (s *Scanner) ScanRange(start, end []byte, visit func(key, value []byte)) {
	s.ScanWithSeeks(start, end, func(key, value []byte) []byte {
		if visit != nil {
			visit(key, value)
		}
		return nil
	})
}

// GetRemainingRange returns the range of the keys with prefix that do not precede cursor, which may be nil.
// If cursor follows them all, start is not before end.
func GetRemainingRange(prefix, cursor []byte) (start, end []byte) {
	return slices.MaxFunc([][]byte{prefix, cursor}, bytes.Compare), kv.GetPrefixEnd(prefix)
}

// ScanPrefix is ScanRange over the result of GetRemainingRange.
func (s *Scanner) ScanPrefix(prefix, cursor []byte, visit func(key, value []byte)) {
	start, end := GetRemainingRange(prefix, cursor)
	s.ScanRange(start, end, visit)
}

// ScanTables visits the rows of tables, of all entities of entityType, from cursor on. The rows of other tables count toward the bounds.
func (s *Scanner) ScanTables(entityType string, tables []string, cursor []byte, visit func(key, value []byte)) {
	start, end := GetRemainingRange(append([]byte{state.RowPrefix}, entityType+":"...), cursor)
	skippedCount := 0
	s.ScanWithSeeks(start, end, func(key, value []byte) (seekKey []byte) {
		if table := state.GetRowTable(key); slices.Contains(tables, string(table)) {
			skippedCount = 0
			visit(key, value)
		} else if skippedCount++; skippedCount == maxSkippedRowCount {
			skippedCount, seekKey = 0, kv.GetPrefixEnd(kv.AppendRowKey(nil, state.GetRowEntity(key), string(table), ""))
		}
		return seekKey
	})
}
