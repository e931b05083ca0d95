package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The rows of a staged version are stale once the owner has activated it, and only the staged flag shows that.
func TestEarlierStateServesNoQueryAcrossAChangeOfReferenceVersion(t *testing.T) {
	c := newTestCluster(t, 0, 1).addReferenceTables()
	captureState := func() EarlierState {
		machine := c.partitions[1].Machine
		state := EarlierState{Machine: machine, Summary: new(machine.Summarize())}
		require.True(t, state.CanServe(nil))
		return state
	}
	unstaged := captureState()
	c.submit(c.newPublishCommand("put:@fees:k:new"))
	c.deliver(0, 1)
	staged := captureState()
	require.False(t, unstaged.CanServe(nil))
	c.deliverAll()
	require.False(t, unstaged.CanServe(nil))
	require.False(t, staged.CanServe(nil))
}
