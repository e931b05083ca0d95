package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommittedBufferAnswersReadsUntilItIsReleased(t *testing.T) {
	const rowCount = 80
	for name, releaseBuffer := range map[string]func(*State){
		"later writes": func(state *State) { setRows(state, rowCount/2, Position{4, 1}) },
		"the interval": (*State).writeOldRows,
	} {
		f, state := openStateWithRows(t, rowCount)
		setRows(state, rowCount, Position{2, 1})
		state.freezeDirty()
		state.commitFrozen()
		state.FinishEntry(Position{3, 1})
		for _, key := range makeRowKeys(rowCount) {
			require.Equal(t, fmt.Sprintf("%100d", 2), string(state.Get(key)), name)
		}
		require.Zero(t, f.store.GetStatistics().EngineReadCount, name)
		releaseBuffer(state)
		require.True(t, state.frozen == nil || state.frozen.rowCount == 0, name)
	}
}
