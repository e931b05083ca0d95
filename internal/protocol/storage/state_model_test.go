package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// stateChecker runs random operations on a State and on a model. It has enough
// keys to fill filters, to resize and evict caches, and to reuse buffer memory.
type stateChecker struct {
	// afterStep, if set, runs after each execution or commit of executeEntries.
	afterStep func()
	state     *State
	// uncommitted holds the model before each uncommitted entry.
	uncommitted []*kvtest.Store
	expected    *kvtest.Store
	random      *rand.Rand
	keyCount    int
	// streamPosition is where the streams grow.
	streamPosition uint64
	// history has the model after each finished entry, by index.
	history map[uint64]*kvtest.Store
	// snapshots are open.
	snapshots []*Snapshot
	// hintedKeys is the argument of the last PrefetchKeys.
	hintedKeys [][]byte
	// keptValues are results of Get, each with a copy that was made at once.
	keptValues [][2][]byte
}

func newStateChecker(random *rand.Rand, keyCount int) *stateChecker {
	history := map[uint64]*kvtest.Store{0: kvtest.NewStore()}
	return &stateChecker{expected: kvtest.NewStore(), history: history, random: random, keyCount: keyCount}
}

var streamPrefixes = []string{"d", "d", "Le", "Ll", "ia\x00", "ib\x00"}

// makeKey returns a row's key, or one of a stream: the next, a recent one or an old one.
func (c *stateChecker) makeKey() []byte {
	number := c.random.IntN(1 + c.random.IntN(c.keyCount))
	if c.random.IntN(2) == 0 {
		c.streamPosition += uint64(c.random.IntN(2))
		age := min(uint64(number>>c.random.IntN(16)), c.streamPosition)
		return makeStreamKey(streamPrefixes[c.random.IntN(len(streamPrefixes))], c.streamPosition-age)
	}
	return fmt.Appendf(nil, []string{"rentity%d\x00", "rentity%d\x00row", "d%05d", "L%d", "\xFF%d"}[number%5], number/5)
}

func (c *stateChecker) applyEntry(t require.TestingT) {
	c.runOperations(t, c.state)
	c.finishEntry()
}

// executeEntries executes and commits entries at random, and rolls back those that remain.
func (c *stateChecker) executeEntries(t require.TestingT, stepCount int) {
	overlay := c.state.GetOverlay()
	for range stepCount {
		if len(c.uncommitted) == 0 || c.random.IntN(2) == 0 {
			c.uncommitted = append(c.uncommitted, c.expected.Clone())
			overlay.BeginEntry()
			c.runOperations(t, overlay)
		} else {
			c.uncommitted = c.uncommitted[1:]
			overlay.CommitEntry()
			c.finishEntry()
		}
		if c.afterStep != nil {
			c.afterStep()
		}
		if len(c.uncommitted) > 0 {
			key, end := c.makeKey(), c.makeKey()
			require.Equal(t, c.uncommitted[0].Get(key), c.state.Get(key), "committed key %q", key)
			require.Equal(t, scanRows(c.uncommitted[0], key, end, 100), scanRows(c.state, key, end, 100))
		}
		if c.random.IntN(16) == 0 {
			snapshot, err := c.state.NewSnapshot()
			require.NoError(t, err)
			c.snapshots = append(c.snapshots, snapshot)
		}
	}
	c.checkSnapshots(t)
	require.Equal(t, scanAllRows(c.expected), scanAllRows(overlay))
	if overlay.RollBack(); len(c.uncommitted) > 0 {
		c.expected, c.uncommitted = c.uncommitted[0], nil
	}
}

func (c *stateChecker) finishEntry() {
	c.state.FinishEntry(Position{c.state.GetApplied().Index + 1, 1})
	c.history[c.state.GetApplied().Index] = append(c.uncommitted, c.expected)[0].Clone()
}

func (c *stateChecker) checkSnapshots(t require.TestingT) {
	for _, snapshot := range c.snapshots {
		rows := kvtest.NewStore()
		require.NoError(t, snapshot.Scan(nil, keySpaceEnd, func(key, value []byte) bool {
			rows.Set(key, value)
			return true
		}))
		require.Equal(t, scanAllRows(c.history[snapshot.Position.Index]), scanAllRows(rows))
		snapshot.Close()
	}
	c.snapshots = nil
}

func (c *stateChecker) runOperations(t require.TestingT, store kv.Store) {
	for range c.random.IntN(100) {
		// The hinted keys are written, deleted and read in this entry and in later ones.
		if len(c.hintedKeys) == 0 || c.random.IntN(200) == 0 {
			c.hintedKeys = c.hintedKeys[:0]
			for range 1 + c.random.IntN(80) {
				c.hintedKeys = append(c.hintedKeys, c.makeKey())
			}
			store.PrefetchKeys(c.hintedKeys)
		}
		key := c.makeKey()
		if c.random.IntN(3) == 0 {
			key = bytes.Clone(c.hintedKeys[c.random.IntN(len(c.hintedKeys))])
		}
		switch operation := c.random.IntN(200); {
		case operation < 80:
			maxBytes := 40
			if operation == 0 {
				maxBytes = 1 << c.random.IntN(17)
			} else if operation < 20 {
				maxBytes = 256
			}
			value := fmt.Appendf(nil, "%*d", c.random.IntN(maxBytes), c.random.Uint32())
			store.Set(key, value)
			c.expected.Set(key, value)
			clear(value)
		case operation < 100:
			store.Delete(key)
			c.expected.Delete(key)
		case operation < 195:
			value := store.Get(key)
			require.Equal(t, c.expected.Get(key), value, "key %q", key)
			c.keptValues = append(c.keptValues, [2][]byte{value, bytes.Clone(value)})
		case operation < 199:
			end, limit := c.makeKey(), 1<<c.random.IntN(10)
			require.Equal(t, scanRows(c.expected, key, end, limit), scanRows(store, key, end, limit))
		default:
			end := append(bytes.Clone(key[:len(key)-1]), '9')
			if c.random.IntN(8) == 0 {
				end = c.makeKey()
			} else if prefixBytes := len(key) - 8; c.random.IntN(2) == 0 && prefixBytes > 0 {
				key = key[:prefixBytes] // In a stream, these are the oldest records.
			}
			store.DeleteRange(key, end)
			c.expected.DeleteRange(key, end)
		}
		clear(key)
	}
}

func (c *stateChecker) checkAllRows(t require.TestingT) {
	require.NoError(t, c.state.Err())
	require.Zero(t, c.state.store.GetStatistics().HashMismatchCount)
	c.checkSummary(t)
	require.Equal(t, scanAllRows(c.expected), scanAllRows(c.state))
	for _, kept := range c.keptValues {
		require.Equal(t, kept[1], kept[0], "a result of Get has changed")
	}
}

func TestManyKeysMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		f := newSimulatedFixture(t, seed)
		f.limits.ReadCacheBytes = 1 << rapid.IntRange(10, 20).Draw(t, "cacheBits")
		f.limits.FilterBytes = 1 << rapid.IntRange(6, 16).Draw(t, "filterBits")
		f.limits.DirtyBytes = 1 << rapid.IntRange(10, 20).Draw(t, "dirtyBits")
		f.limits.NodeDirtyBytes = f.limits.DirtyBytes
		f.limits.Segments.MaxMemtableBytes <<= rapid.IntRange(0, 6).Draw(t, "memtableShift")
		var checkers [2]*stateChecker
		for id := range checkers {
			keyCount := 1 << rapid.IntRange(4, 12).Draw(t, "keyBits")
			checkers[id] = newStateChecker(rand.New(rand.NewPCG(seed, uint64(id))), keyCount)
		}
		openStates := func() {
			f.openStore()
			for id, c := range checkers {
				_, c.state = f.openGroup(group.ID(id))
			}
		}
		openStates()
		drawChecker := func(t *rapid.T) *stateChecker { return checkers[rapid.IntRange(0, 1).Draw(t, "group")] }
		applyEntries := func(t *rapid.T) {
			c := drawChecker(t)
			for range rapid.IntRange(1, 40).Draw(t, "entryCount") {
				c.applyEntry(t)
				f.scheduler.RunFor(time.Duration(c.random.IntN(3)) * 20 * time.Millisecond)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"apply": applyEntries, "applyMore": applyEntries,
			"execute":       func(t *rapid.T) { drawChecker(t).executeEntries(t, rapid.IntRange(1, 20).Draw(t, "stepCount")) },
			"checkSummary":  func(t *rapid.T) { drawChecker(t).checkSummary(t) },
			"flush":         func(t *rapid.T) { drawChecker(t).state.Flush(nil) },
			"upgradeFormat": func(*rapid.T) { f.store.UpgradeFormat() },
			"reopenGroup": func(t *rapid.T) {
				id := rapid.IntRange(0, 1).Draw(t, "group")
				checkers[id].state.Close()
				_, checkers[id].state = f.openGroup(group.ID(id))
			},
			"restart": func(*rapid.T) {
				f.closeStore()
				openStates()
			},
			"crash": func(t *rapid.T) {
				durableIndexes := [2]uint64{checkers[0].state.GetDurableIndex(), checkers[1].state.GetDurableIndex()}
				f.losePower()
				openStates()
				for id, c := range checkers {
					require.GreaterOrEqual(t, c.state.GetApplied().Index, durableIndexes[id])
					c.expected = c.history[c.state.GetApplied().Index].Clone()
					c.checkAllRows(t)
				}
			},
			"install": func(t *rapid.T) {
				source, target := drawChecker(t), drawChecker(t)
				snapshot, err := source.state.NewSnapshot()
				require.NoError(t, err)
				target.state.FinishInstall(copyState(t, snapshot, target.state, 4096), Position{target.state.GetApplied().Index + 1, 1}, nil)
				target.expected = source.expected.Clone()
				target.history[target.state.GetApplied().Index] = source.expected.Clone()
			},
		})
		for _, c := range checkers {
			c.checkAllRows(t)
		}
	})
}

// The tasks of a shortage flush memtables and begin checkpoints between two entries, also while others are uncommitted.
func TestManyKeysMatchModelInAShortage(t *testing.T) {
	shortageCount := 0
	for seed := range uint64(12) {
		f, c := newSimulatedFixture(t, seed), newStateChecker(rand.New(rand.NewPCG(seed, 0)), 64<<(seed%6))
		f.limits.ReadCacheBytes, f.limits.DirtyBytes, f.limits.NodeDirtyBytes = 64<<10, 1<<20, 16<<10
		f.limits.DirtyInterval, f.limits.Segments.MaintenanceBytes = time.Hour, 1<<20
		c.afterStep = func() {
			if f.store.LimitCaches(int64(c.random.IntN(2)) << 30); f.store.rowBudget.HasShortage() {
				shortageCount++
			}
			f.scheduler.RunFor(time.Duration(c.random.IntN(3)) * maintenanceInterval)
		}
		c.state = f.openStreamState(true)
		for range 3 {
			c.executeEntries(t, 30)
			c.checkAllRows(t)
			f.losePower()
			c.state = f.openStreamState(true)
			c.expected = c.history[c.state.GetApplied().Index].Clone()
			c.checkAllRows(t)
		}
	}
	require.Positive(t, shortageCount)
}

// With real loops, batches are written and filters are replaced while entries are applied.
func TestManyKeysMatchModelConcurrently(t *testing.T) {
	device, err := osdisk.Open(t.TempDir(), osdisk.Options{})
	require.NoError(t, err)
	defer device.Close()
	limits := GetSmallLimits()
	limits.FilterBytes = 4 << 10
	c := newStateChecker(rand.New(rand.NewPCG(1, 0)), 8000)
	for round := range 3 {
		runtime := systemloop.New()
		store, err := Open(Options{Disk: device, Runtime: runtime, Limits: limits})
		require.NoError(t, err)
		if round > 0 {
			store.UpgradeFormat()
		}
		c.state = store.OpenOfflineState(1)
		for range 50 {
			for range 5 {
				c.applyEntry(t)
			}
			c.executeEntries(t, 10)
		}
		c.checkAllRows(t)
		c.state.Flush(nil)
		runtime.Stop()
		require.NoError(t, store.Close())
	}
}
