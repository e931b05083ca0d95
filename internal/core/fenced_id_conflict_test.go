package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestIDThatEndedAsTooOldIsTooOldForAnotherRequest(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	command := c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
	pending := c.submit(command)
	c.backUp(1)(2)
	c.deliverAll()
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.getFinalResult(command.Home, pending).Code)
	other := c.submit(coretest.NewCommand(command.Id, "add:a/1:a", "a/1"))
	require.Nil(t, other.Record)
	knownbug.ExpectFailure(t, "fenced_id_reports_conflict", func() error {
		if other.Code != wire.Code_CODE_TOO_OLD {
			return fmt.Errorf("the code is %s, expected too_old, since no request with the ID has committed", other.Code)
		}
		return nil
	})
}
