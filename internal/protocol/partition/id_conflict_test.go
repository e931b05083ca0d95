package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Routers and clients take id_conflict as true of every copy of a request, so it must not rest on an attempt that can still abort.
func TestIDConflictWaitsForTheOtherRequestsRecord(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	c.blockMessagesTo(1)
	transaction, other := c.newCommand("put:a/1:x:1", "a/1", "b/1"), c.newCommand("put:a/1:x:2", "a/1")
	other.GetCommand().Id = transaction.GetCommand().Id
	c.start(transaction)
	c.RunFor(50 * time.Millisecond)
	require.Equal(t, wire.Code_CODE_OVERLOADED, c.call(other).Code)

	c.getDelays = getDefaultDelays
	c.RunFor(5 * time.Second)
	require.Equal(t, wire.Code_CODE_ID_CONFLICT, c.call(other).Code)
}

func TestIDThatAFenceHasEndedGivesNoConflict(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Fourth, version.Fifth} {
		c := newTestClusterAtVersion(t, 1, 2, 3, protocolVersion)
		transaction, other := c.newCommand("put:a/1:x:1", "a/1", "b/1"), c.newCommand("put:a/1:x:2", "a/1")
		other.GetCommand().Id = transaction.GetCommand().Id
		c.blockMessagesTo(1)
		c.start(transaction)
		c.RunFor(50 * time.Millisecond)
		c.groups[1].rollBack(len(c.groups[1].log))
		c.groups[1].beginEpoch(2)
		c.getDelays = getDefaultDelays
		c.RunFor(5 * time.Second)

		require.Equal(t, wire.Code_CODE_TOO_OLD, c.call(transaction).Code, "protocol %d", protocolVersion)
		require.Equal(t, wire.Code_CODE_TOO_OLD, c.call(other).Code, "protocol %d", protocolVersion)
	}
}
