package rowtable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
)

// exactFilter has no false positives, so a key that the Table fails to add reads as absent.
type exactFilter map[uint64]bool

func (exactFilter) PrefetchHash(uint64) {}

func (f exactFilter) MayContain(_ []byte, hash uint64) bool { return f[hash] }

func (f exactFilter) IsKnownAbsent(_ []byte, hash uint64) bool { return !f[hash] && hash%2 == 0 }

func (f exactFilter) AddHashes(hashes []uint64) {
	for _, hash := range hashes {
		f[hash] = true
	}
}

// tableStore is a Table over an engine in memory.
type tableStore struct {
	*Table
	engine          *kvtest.Store
	checkpoint      *Checkpoint
	engineReadCount int
}

func newTableStore(budget *Budget) *tableStore {
	return &tableStore{Table: New(budget, exactFilter{}), engine: kvtest.NewStore()}
}

func (s *tableStore) readValue(key []byte, isCommitted bool) []byte {
	value, isDecided := s.Get(key, HashKey(key), isCommitted)
	if !isDecided {
		s.engineReadCount++
		value = s.engine.Get(key)
		s.Load(key, HashKey(key), value)
	}
	return value
}

// scanEngine reports many deleted rows in some gaps.
func (s *tableStore) scanEngine(start, end []byte, skippedCount *int, visit visitFunc) error {
	*skippedCount += minSkippedRowCount
	s.engine.Scan(start, end, func(key, value []byte) bool {
		*skippedCount += int(HashKey(key)%4) * minSkippedRowCount / 3
		return visit(key, value)
	})
	return nil
}

func (s *tableStore) scanKeys(t *testing.T, start, end []byte, visit visitFunc) {
	require.NoError(t, s.Scan(start, end, false, visit, s.scanEngine))
}

// writeCheckpoint may be repeated.
func (s *tableStore) writeCheckpoint(t *testing.T) {
	var lastEnd, lastKey []byte
	for start, end := range s.checkpoint.GetDeletedRanges() {
		require.True(t, lastEnd == nil || bytes.Compare(lastEnd, start) < 0)
		s.engine.DeleteRange(start, end)
		lastEnd = end
	}
	s.checkpoint.VisitRows(func(key, value []byte) {
		if bytes.Compare(lastKey, key) >= 0 {
			t.Fatalf("key %q follows key %q", key, lastKey)
		}
		if lastKey = key; value == nil {
			s.engine.Delete(key)
		} else {
			s.engine.Set(key, value)
		}
	})
}

func (s *tableStore) runCheckpoint(t *testing.T) {
	s.checkpoint = s.BeginCheckpoint()
	s.writeCheckpoint(t)
	s.FinishCheckpoint()
	s.checkpoint = nil
}

// tableChecker runs random operations on a Table and on a model.
type tableChecker struct {
	*tableStore
	t        *testing.T
	random   *rand.Rand
	keyCount int
	// versions has the committed rows, and then those after each uncommitted entry. frozenRows are those of the checkpoint.
	versions   []*kvtest.Store
	frozenRows *kvtest.Store
}

func (c *tableChecker) formatKey(class, number int) []byte {
	return fmt.Appendf(nil, []string{"r%05d\x00", "r%05d\x00row", "d%05d", "L%05d"}[class], number)
}

func (c *tableChecker) makeKey() []byte {
	return c.formatKey(c.random.IntN(4), c.random.IntN(1+c.random.IntN(c.keyCount)))
}

func (c *tableChecker) makeValue() []byte {
	maxBytes := 40
	if c.random.IntN(100) == 0 {
		maxBytes = 1 << c.random.IntN(18)
	}
	return fmt.Appendf(nil, "%*d", c.random.IntN(maxBytes), c.random.Uint32())
}

func (c *tableChecker) getModel(isCommitted bool) *kvtest.Store {
	if isCommitted {
		return c.versions[0]
	}
	return c.versions[len(c.versions)-1]
}

func (c *tableChecker) writeValue(key, value []byte, models ...*kvtest.Store) {
	c.Set(key, value)
	for _, model := range models {
		if value == nil {
			model.Delete(key)
		} else {
			model.Set(key, value)
		}
	}
	clear(key)
	clear(value)
}

func (c *tableChecker) checkValue(key []byte) {
	isCommitted := c.random.IntN(2) == 0
	if expected, value := c.getModel(isCommitted).Get(key), c.readValue(key, isCommitted); !bytes.Equal(expected, value) {
		c.t.Fatalf("key %q with isCommitted %v has value %.50q, expected %.50q", key, isCommitted, value, expected)
	}
}

func listRows(store kv.Store, start, end []byte, limit int) (rows [][]byte) {
	store.Scan(start, end, func(key, value []byte) bool {
		rows = append(rows, slices.Concat(key, value))
		return len(rows) < limit
	})
	return rows
}

// checkScan also reads and scans within the scan.
func (c *tableChecker) checkScan(start, end []byte, limit int) {
	isCommitted := c.random.IntN(2) == 0
	var rows [][]byte
	require.NoError(c.t, c.Scan(start, end, isCommitted, func(key, value []byte) bool {
		if operation := c.random.IntN(200); operation == 0 && c.scanDepth == 1 {
			c.checkScan(c.makeKey(), c.makeKey(), 40)
		} else if operation < 20 {
			c.checkValue(c.makeKey())
		}
		rows = append(rows, slices.Concat(key, value))
		return len(rows) < limit
	}, c.scanEngine))
	require.Equal(c.t, listRows(c.getModel(isCommitted), start, end, limit), rows, "isCommitted %v", isCommitted)
}

func (c *tableChecker) advanceCheckpoint() {
	if c.checkpoint == nil {
		c.checkpoint = c.BeginCheckpoint()
		c.frozenRows = c.versions[0].Clone()
		return
	}
	c.writeCheckpoint(c.t)
	require.Equal(c.t, listRows(c.frozenRows, nil, []byte{0xFF}, 1<<30), listRows(c.engine, nil, []byte{0xFF}, 1<<30))
	if c.random.IntN(2) == 0 {
		c.FinishCheckpoint()
		c.checkpoint = nil
	}
}

func (c *tableChecker) runOperation() {
	latest := c.getModel(false)
	switch operation := c.random.IntN(1000); {
	case operation < 400:
		c.writeValue(c.makeKey(), c.makeValue(), latest)
	case operation < 500:
		c.writeValue(c.makeKey(), nil, latest)
	case operation < 506:
		class, first, isDeletion := c.random.IntN(4), c.random.IntN(c.keyCount), c.random.IntN(2) == 0
		for number := first; number < min(first+c.keyCount/3, c.keyCount); number++ {
			c.writeValue(c.formatKey(class, number), map[bool][]byte{false: c.makeValue()}[isDeletion], latest)
		}
	case operation < 511:
		start := c.makeKey()
		end := append(bytes.Clone(start[:4+c.random.IntN(2)]), '9')
		if operation == 510 {
			end = c.makeKey()
		}
		c.DeleteRange(start, end)
		latest.DeleteRange(start, end)
	case operation < 860:
		c.checkValue(c.makeKey())
	case operation < 900:
		c.checkScan(c.makeKey(), c.makeKey(), 1<<c.random.IntN(10))
	case operation < 925:
		c.BeginEntry()
		c.versions = append(c.versions, latest.Clone())
	case operation < 955 && len(c.versions) > 1:
		c.CommitEntry()
		c.versions = c.versions[1:]
	case operation >= 955 && operation < 959:
		c.RollBack()
		c.versions = c.versions[:1]
	case operation >= 959 && operation < 966:
		c.advanceCheckpoint()
	case operation >= 966 && operation < 972:
		c.UndoEntries()
		c.writeValue([]byte("A"), c.makeValue(), c.versions...) // No other operation covers this key.
		c.RedoEntries()
	default:
		c.EvictRows()
	}
}

func TestTableMatchesModel(t *testing.T) {
	for seed := range uint64(64) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			budget := NewBudget(1 << (10 + random.IntN(12)))
			var checkers [2]*tableChecker
			for index := range checkers {
				checkers[index] = &tableChecker{
					tableStore: newTableStore(budget), t: t, random: random,
					keyCount: 1 << (3 + random.IntN(9)), versions: []*kvtest.Store{kvtest.NewStore()},
				}
			}
			for range 10_000 {
				checkers[random.IntN(len(checkers))].runOperation()
			}
			for _, c := range checkers {
				c.checkScan(nil, []byte{0xFF}, 1<<30)
				c.Close()
			}
			require.Zero(t, budget.GetHeldBytes())
		})
	}
}
