package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestIDThatEndedAsTooOldIsTooOldForAnotherRequest(t *testing.T) {
	// Entries of protocol 4 replay as they ran.
	for protocolVersion, expected := range map[uint32]wire.Code{version.Fourth: wire.Code_CODE_ID_CONFLICT, version.Fifth: wire.Code_CODE_TOO_OLD} {
		c := newTestClusterAtVersion(t, protocolVersion, 0, 1)
		command := c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
		pending := c.submit(command)
		c.backUp(1)(2)
		c.deliverAll()
		require.Equal(t, wire.Code_CODE_TOO_OLD, c.getFinalResult(command.Home, pending).Code)
		other := c.submit(coretest.NewCommand(command.Id, "add:a/1:a", "a/1"))
		require.Nil(t, other.Record)
		require.Equal(t, expected, other.Code, "protocol %d", protocolVersion)
	}
}
