package storage

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
)

const modelGroupCount = 3

// logVersion is a log after one Append, without compaction.
type logVersion struct {
	base       Position
	entries    []*raftpb.Entry
	term, vote uint64
	metadata   string
}

func (v logVersion) getLastIndex() uint64 { return v.base.Index + uint64(len(v.entries)) }

func (v logVersion) getPosition(index uint64) Position {
	if index <= v.base.Index || index > v.getLastIndex() {
		return v.base
	}
	return Position{index, v.entries[index-v.base.Index-1].GetTerm()}
}

// reconcile is the specification of what Open does to a log.
func (v logVersion) reconcile(applied Position) logVersion {
	if v.term < applied.Term {
		v.term, v.vote = applied.Term, 0
	}
	if v.getPosition(applied.Index) != applied {
		v.base, v.entries = applied, nil
	}
	return v
}

func (v logVersion) matchesLog(log *Log) bool {
	first, _ := log.FirstIndex()
	baseTerm, _ := log.Term(first - 1)
	hardState := log.GetHardState()
	if log.GetLastPosition() != v.getPosition(v.getLastIndex()) || v.getPosition(first-1) != (Position{first - 1, baseTerm}) ||
		hardState.Term != v.term || hardState.Vote != v.vote || string(log.GetMetadata()) != v.metadata {
		return false
	}
	entries, err := log.Entries(first, v.getLastIndex()+1, math.MaxUint64)
	return err == nil && slices.EqualFunc(entries, v.entries[first-1-v.base.Index:], func(a, b *raftpb.Entry) bool {
		return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && bytes.Equal(a.Data, b.Data)
	})
}

type stateVersion struct {
	applied Position
	rows    *kvtest.Store
}

// groupModel holds every version that a crash may leave: those from the last confirmed one on.
type groupModel struct {
	log                     *Log
	state                   *State
	logs                    []logVersion
	states                  []stateVersion
	syncedLog, flushedState int
	snapshot                *Snapshot
	expectedSnapshot        stateVersion
}

func (g *groupModel) getLog() logVersion { return g.logs[len(g.logs)-1] }

func (g *groupModel) getState() stateVersion { return g.states[len(g.states)-1] }

func (g *groupModel) appendUpdate(t *rapid.T, update Update, next logVersion) {
	update.HardState = &HardState{Term: next.term, Vote: next.vote, Commit: g.getState().applied.Index}
	g.logs = append(g.logs, next)
	version := len(g.logs) - 1
	g.log.Append(update, func() {
		require.Equal(t, version-1, g.syncedLog, "callbacks run in order")
		g.syncedLog = version
	})
}

type storeModel struct {
	*fixture
	groups [modelGroupCount]*groupModel
	// lastTerm is shared, so that no term is used twice after a crash.
	lastTerm uint64
}

func TestStoreMatchesModel(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		rapid.Check(t, func(t *rapid.T) {
			m := &storeModel{fixture: newFixture(t, rapid.Uint64().Draw(t, "seed"))}
			m.limits.LogBytes, m.limits.DirtyBytes, m.limits.ReadCacheBytes = 8<<10, 1<<10, 2<<10
			for id := range m.groups {
				m.groups[id] = &groupModel{logs: []logVersion{{}}, states: []stateVersion{{rows: kvtest.NewStore()}}}
			}
			m.recoverGroups(t)
			t.Repeat(map[string]func(*rapid.T){
				"append": m.appendRandomEntries, "apply": m.applyEntries, "traffic": m.runTraffic, "wait": m.advanceTime,
				"flush": m.flushState, "snapshot": m.takeSnapshot, "install": m.installSnapshot, "restart": m.restartProcess,
				"": m.checkGroups,
			})
		})
	})
}

func (m *storeModel) drawGroup(t *rapid.T) *groupModel {
	return m.groups[rapid.IntRange(0, modelGroupCount-1).Draw(t, "group")]
}

func (m *storeModel) appendRandomEntries(t *rapid.T) {
	g := m.drawGroup(t)
	next, update := g.getLog(), Update{}
	first := next.getLastIndex() + 1
	if next.term == 0 || rapid.IntRange(0, 3).Draw(t, "changesTerm") == 3 {
		m.lastTerm++
		next.term, next.vote = m.lastTerm, rapid.Uint64().Draw(t, "vote")
		first = rapid.Uint64Range(g.getState().applied.Index+1, first).Draw(t, "first")
	}
	next.entries = slices.Clone(next.entries[:first-1-next.base.Index])
	for offset, size := range rapid.SliceOfN(rapid.SampledFrom([]int{300, 0, 20, 2000, 9000}), 0, 4).Draw(t, "sizes") {
		update.Entries = append(update.Entries, newEntry(first+uint64(offset), next.term, size))
	}
	if next.entries = append(next.entries, update.Entries...); len(update.Entries) == 0 {
		update.TruncateFrom = first
	}
	if rapid.IntRange(0, 5).Draw(t, "setsMetadata") == 5 {
		next.metadata = rapid.StringN(0, 3, -1).Draw(t, "metadata")
		update.Metadata = append([]byte{}, next.metadata...)
	}
	g.appendUpdate(t, update, next)
}

func drawKey(t *rapid.T) []byte {
	return rapid.SliceOfN(rapid.SampledFrom([]byte{'a', 'b', 'L', 0, 0xFF}), 0, 2).Draw(t, "key")
}

func (m *storeModel) applyEntries(t *rapid.T) {
	g := m.drawGroup(t)
	for range rapid.IntRange(1, 6).Draw(t, "entryCount") {
		index := g.getState().applied.Index + 1
		if index > g.getLog().getLastIndex() {
			return
		}
		next := stateVersion{g.getLog().getPosition(index), g.getState().rows.Clone()}
		for range rapid.IntRange(0, 8).Draw(t, "operationCount") {
			runRandomOperation(t, g.state, next.rows, index)
		}
		g.states = append(g.states, next)
		g.state.FinishEntry(next.applied)
		g.log.AllowCompaction(index)
	}
}

func runRandomOperation(t *rapid.T, state *State, expected *kvtest.Store, index uint64) {
	key := drawKey(t)
	switch rapid.SampledFrom([]string{"set", "get", "set", "delete", "scan", "deleteRange"}).Draw(t, "operation") {
	case "set":
		value := fmt.Appendf(nil, "%*d", rapid.SampledFrom([]int{1, 100, 600}).Draw(t, "valueBytes"), index)
		state.Set(key, value)
		expected.Set(key, value)
	case "get":
		require.Equal(t, expected.Get(key), state.Get(key))
	case "delete":
		state.Delete(key)
		expected.Delete(key)
	case "scan":
		end, limit := drawKey(t), rapid.IntRange(1, 30).Draw(t, "limit")
		require.Equal(t, scanRows(expected, key, end, limit), scanRows(state, key, end, limit))
	case "deleteRange":
		end := drawKey(t)
		state.DeleteRange(key, end)
		expected.DeleteRange(key, end)
	}
}

func (m *storeModel) runTraffic(t *rapid.T) {
	for range 4 {
		m.appendRandomEntries(t)
		m.applyEntries(t)
		m.advanceTime(t)
	}
}

// advanceTime stops after a number of events, so that a crash can fall between any two.
func (m *storeModel) advanceTime(t *rapid.T) {
	eventCount := rapid.IntRange(0, 40).Draw(t, "eventCount")
	m.scheduler.RunUntil(time.Second, func() bool {
		eventCount--
		return eventCount < 0
	})
}

func (m *storeModel) flushState(t *rapid.T) {
	g := m.drawGroup(t)
	version := len(g.states) - 1
	g.state.Flush(func() { g.flushedState = max(g.flushedState, version) })
}

func (m *storeModel) takeSnapshot(t *rapid.T) {
	g := m.drawGroup(t)
	if g.snapshot != nil {
		g.snapshot.Close()
	}
	snapshot, err := g.state.NewSnapshot()
	require.NoError(t, err)
	require.Equal(t, g.getState().applied, snapshot.Position)
	g.snapshot, g.expectedSnapshot = snapshot, g.getState()
}

// installSnapshot installs an earlier snapshot of any group, or an empty state.
func (m *storeModel) installSnapshot(t *rapid.T) {
	source, g := m.drawGroup(t), m.drawGroup(t)
	m.lastTerm++
	next := stateVersion{Position{g.getState().applied.Index + rapid.Uint64Range(1, 5).Draw(t, "distance"), m.lastTerm}, kvtest.NewStore()}
	install := g.state.BeginInstall()
	if install.isComplete = true; source.snapshot != nil {
		install = copyState(t, source.snapshot, g.state, rapid.IntRange(1, 2000).Draw(t, "chunkBytes"))
		source.snapshot, next.rows = nil, source.expectedSnapshot.rows
	}
	switch rapid.SampledFrom([]string{"finish", "finish", "abort", "abandon", "crash"}).Draw(t, "ending") {
	case "abort":
		install.Abort()
	case "crash":
		g.states = append(g.states, next)
		g.state.FinishInstall(install, next.applied, nil)
		m.advanceTime(t)
		m.restartProcess(t)
	case "finish":
		g.states = append(g.states, next)
		m.waitForCallback(func(done func()) { g.state.FinishInstall(install, next.applied, done) })
		g.flushedState = len(g.states) - 1
		g.appendUpdate(t, Update{Reset: &next.applied}, g.getLog().reconcile(next.applied))
	}
}

func (m *storeModel) restartProcess(t *rapid.T) {
	switch rapid.SampledFrom([]string{"power", "kill", "close"}).Draw(t, "failure") {
	case "power":
		m.losePower()
	case "kill":
		m.killProcess()
	case "close":
		m.closeStore()
		for _, g := range m.groups {
			g.syncedLog, g.flushedState = len(g.logs)-1, len(g.states)-1
		}
	}
	m.recoverGroups(t)
}

func (m *storeModel) recoverGroups(t *rapid.T) {
	m.openStore()
	for id, old := range m.groups {
		log, state := m.openGroup(group.ID(id))
		applied := state.GetApplied()
		states, logs := old.states[old.flushedState:], old.logs[old.syncedLog:]
		stateIndex := slices.IndexFunc(states, func(v stateVersion) bool { return v.applied == applied })
		require.NotEqual(t, -1, stateIndex, "group %d lost flushed state", id)
		logIndex := slices.IndexFunc(logs, func(v logVersion) bool { return v.reconcile(applied).matchesLog(log) })
		require.NotEqual(t, -1, logIndex, "group %d lost synced entries", id)
		require.GreaterOrEqual(t, log.GetHardState().Commit, applied.Index)
		require.LessOrEqual(t, log.GetHardState().Commit, log.GetLastPosition().Index)
		g := &groupModel{log: log, state: state, logs: []logVersion{logs[logIndex].reconcile(applied)}, states: []stateVersion{states[stateIndex]}}
		require.Equal(t, scanAllRows(g.getState().rows), scanAllRows(state))
		m.groups[id] = g
	}
}

func (m *storeModel) checkGroups(t *rapid.T) {
	require.NoError(t, m.store.Err())
	for id, g := range m.groups {
		require.True(t, g.getLog().matchesLog(g.log), "log of group %d", id)
		first, _ := g.log.FirstIndex()
		require.LessOrEqual(t, first-1, g.state.GetDurableIndex())
		key := drawKey(t)
		require.Equal(t, g.getState().rows.Get(key), g.state.Get(key))
	}
}
