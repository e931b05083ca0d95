package segment

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
)

var modelPrefixes = []string{"d", "d", "d", "Le", "Ll", "Lc", "Ln", "La", "ia\x00", "ib\x00", "i", "r"}

// openSnapshot is a Snapshot with the marker of its Checkpoint.
type openSnapshot struct {
	*Snapshot
	marker *storedMarker
}

// modelRun applies random operations to a fixture. Most follow the pattern of a stream, and the others break it.
type modelRun struct {
	*fixture
	random *rand.Rand
	// One operation in irregularOdds uses an arbitrary key.
	irregularOdds int
	// positions holds, for each prefix, the end of the written keys. deletedEnds holds that of the deleted ones.
	positions, deletedEnds map[string]uint64
	snapshots              []openSnapshot
}

func (r *modelRun) makeArbitraryKey(prefix string) []byte {
	position := r.random.Uint64N(r.positions[prefix] + 8)
	if r.random.IntN(2) == 0 {
		position = r.positions[prefix] - min(r.positions[prefix], r.random.Uint64N(12))
	}
	key := makeKey(prefix, position<<8, []string{"", "a", "a\x00", "b"}[r.random.IntN(4)])
	switch r.random.IntN(400) {
	case 0:
		return makeKey(prefix, math.MaxUint64-r.random.Uint64N(3), "a")
	case 1, 2, 3, 4, 5, 6, 7, 8, 9, 10:
		return key[:1+r.random.IntN(len(key))]
	}
	return key
}

func (r *modelRun) makeValue() []byte {
	if r.random.IntN(300) == 0 {
		return bytes.Repeat([]byte{byte(r.random.Uint32())}, 1+r.random.IntN(2*minChunkBytes))
	}
	return fmt.Appendf(nil, "%*d", r.random.IntN(4)*r.random.IntN(30), r.random.IntN(1<<r.random.IntN(30)))
}

func (r *modelRun) runOperation() {
	prefix := modelPrefixes[r.random.IntN(len(modelPrefixes))]
	key, isCommitted := r.makeArbitraryKey(prefix), r.random.IntN(3) == 0
	switch operation := r.random.IntN(100); {
	case r.random.IntN(r.irregularOdds) == 0:
		r.runIrregularWrite(prefix, key)
	case operation < 50:
		r.positions[prefix]++
		position := r.positions[prefix]
		if prefix == "d" {
			position -= min(position, r.random.Uint64N(4))
		}
		r.setValue(makeKey(prefix, position<<8, "a"), r.makeValue())
	case operation < 85:
		r.checkValue(key, isCommitted)
	case operation < 90:
		r.checkScan(key, r.makeArbitraryKey(modelPrefixes[r.random.IntN(len(modelPrefixes))]), isCommitted, 1<<r.random.IntN(6))
	case prefix[0] == 'i':
		for range r.random.IntN(8) {
			r.deletedEnds[prefix] = min(r.deletedEnds[prefix]+1, r.positions[prefix])
			r.setValue(makeKey(prefix, r.deletedEnds[prefix]<<8, "a"), nil)
		}
	case operation < 93:
		start := r.deletedEnds[prefix]
		r.deletedEnds[prefix] = min(start+r.random.Uint64N(25), r.positions[prefix]+1)
		r.deleteRange(makeKey(prefix, start<<8, ""), makeKey(prefix, r.deletedEnds[prefix]<<8, ""))
	}
}

func (r *modelRun) runIrregularWrite(prefix string, key []byte) {
	switch operation := r.random.IntN(100); {
	case operation < 60:
		r.setValue(key, r.makeValue())
	case operation < 92:
		r.setValue(key, nil)
	case operation < 99:
		r.deleteRange(key, r.makeArbitraryKey(prefix))
	default:
		r.deleteRange(key, r.makeArbitraryKey(modelPrefixes[r.random.IntN(len(modelPrefixes))]))
	}
}

func (r *modelRun) runOperations() {
	for range r.random.IntN(24) {
		r.runOperation()
	}
}

func (r *modelRun) closeSnapshot() {
	snapshot := r.snapshots[0]
	r.snapshots = r.snapshots[1:]
	scan := func(start, end []byte, visit VisitFunc) error {
		return snapshot.Scan(start, end, scanModel(snapshot.marker.rows), visit)
	}
	if _, err := snapshot.marker.checkpoint.WriteFiles(); err == nil {
		requireSameScan(r.t, snapshot.marker.expected, scan, nil, keySpaceEnd, 1<<30)
		requireSameScan(r.t, snapshot.marker.expected, scan, r.makeArbitraryKey("Le"), r.makeArbitraryKey("d"), 1<<r.random.IntN(8))
	}
	snapshot.Close()
	snapshot.Close()
}

func (r *modelRun) runStep() {
	hasUncommitted := len(r.rows.copies) > 1
	switch step := r.random.IntN(200); {
	case step < 70:
		r.beginEntry()
		r.runOperations()
	case step < 160 && hasUncommitted:
		r.commitEntry()
	case step < 160:
		r.runOperations()
		r.store.FinishEntry()
	case step < 164:
		r.rollBack()
	case step < 174:
		r.runTasks()
		r.directory.VerifyRuns(1 << r.random.IntN(14))
	case step < 182:
		if r.addMarker(r.store.BeginCheckpoint()); step < 176 {
			r.snapshots = append(r.snapshots, openSnapshot{r.store.NewSnapshot(), r.markers[len(r.markers)-1]})
		}
	case step < 188:
		r.writeMarkers()
	case step < 193:
		r.markDurable()
	case step < 195 && len(r.snapshots) > 0:
		r.closeSnapshot()
	case step < 197:
		r.store.ReleaseMemory()
		r.checkAll()
	default:
		r.runDisruption()
	}
}

func (r *modelRun) runDisruption() {
	switch r.random.IntN(6) {
	case 0:
		r.directory.EnableFiles()
	case 1:
		r.runOperations()
		r.resetRows(r.markers[len(r.markers)-1])
		if r.store.RestoreCheckpoint(); r.fault != nil {
			r.crash()
		}
	case 2:
		r.importSnapshot()
	case 3:
		r.crash()
	default:
		r.disk.remainingCount = r.random.IntN(12)
	}
}

// importSnapshot replaces the state by a copy of itself, unless the Import is aborted or fails.
func (r *modelRun) importSnapshot() {
	rows := kvtest.NewStore()
	var lastKey []byte
	imported := r.directory.NewImport(func(key, value []byte) {
		require.Negative(r.t, bytes.Compare(lastKey, key))
		lastKey = bytes.Clone(key)
		rows.Set(key, value)
	})
	r.expected.copies[0].Scan(nil, keySpaceEnd, func(key, value []byte) bool {
		imported.AddRecord(key, value)
		return true
	})
	if _, err := imported.Finish(); err != nil || r.random.IntN(4) == 0 {
		imported.Abort()
		return
	}
	r.rollBack()
	r.rows.copies = []*kvtest.Store{rows}
	r.addMarker(r.store.Replace(imported))
}

func (r *modelRun) crash() {
	r.snapshots = nil
	r.restart(r.random.IntN(r.writtenCount))
	r.checkAll()
}

func TestStoreMatchesModelThroughRollbacksAndCrashes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, limits := rand.New(rand.NewPCG(seed, 0)), GetSmallLimits()
			limits.MaxMemtableBytes <<= random.IntN(4)
			limits.MaintenanceBytes <<= random.IntN(4)
			limits.MinFlushBytes >>= random.IntN(4)
			r := &modelRun{
				fixture: newFixture(t, seed, limits), random: random, irregularOdds: 1 << (1 + random.IntN(10)),
				positions: map[string]uint64{}, deletedEnds: map[string]uint64{},
			}
			if seed%4 > 0 {
				r.directory.EnableFiles()
			}
			for range 1000 {
				if r.runStep(); r.fault != nil {
					require.ErrorIs(t, r.fault, errInjected)
					r.checkAll()
					r.crash()
				}
			}
			r.disk.remainingCount = -1
			for len(r.snapshots) > 0 {
				r.closeSnapshot()
			}
			r.rollBack()
			r.checkAll()
			r.deleteRange(nil, keySpaceEnd)
			r.writeDurableCheckpoint()
			r.checkAll()
			require.NoError(t, r.fault)
			require.Empty(t, r.listFiles(), "files remain although every record is deleted")
			require.Zero(t, r.directory.GetStatistics().MemtableBytes)
		})
	}
}
