package storage

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
)

// The other tests run on one goroutine; this one gives the race detector real loops.
func TestGroupsRunConcurrently(t *testing.T) {
	const groupCount, entryCount, rowCount = 4, 400, 20
	f := newRealFixture(t, 1)
	runtime := systemloop.New()
	store, err := Open(Options{Disk: f.disk, Runtime: runtime, Limits: f.limits})
	require.NoError(t, err)

	var running sync.WaitGroup
	for id := range group.ID(groupCount) {
		raftLoop, applyLoop := runtime.NewLoop("raft"), runtime.NewLoop("apply")
		log, state := store.OpenGroup(id, raftLoop, applyLoop)
		var appendEntry func(index uint64)
		appendEntry = func(index uint64) {
			if log.AllowCompaction(index - 1); index > entryCount {
				running.Done()
				return
			}
			log.Append(Update{Entries: []*raftpb.Entry{newEntry(index, 1, 300)}}, func() {
				applyLoop.Post(func() {
					scanAllRows(state)
					setRows(state, rowCount*int(1+index%3), Position{index, 1})
					raftLoop.Post(func() { appendEntry(index + 1) })
				})
			})
		}
		running.Add(1)
		raftLoop.Post(func() { appendEntry(1) })
	}
	running.Wait()
	require.Eventually(t, func() bool { return store.GetStatistics().LogBytes < entryCount*300 }, time.Minute, 10*time.Millisecond)
	runtime.Stop()
	require.NoError(t, store.Err())
	require.NoError(t, store.Close())

	f.openStore()
	for id := range group.ID(groupCount) {
		log, state := f.openGroup(id)
		require.Equal(t, Position{entryCount, 1}, log.GetLastPosition())
		require.Equal(t, Position{entryCount, 1}, state.GetApplied())
		require.Len(t, scanAllRows(state), 3*rowCount)
	}
}
