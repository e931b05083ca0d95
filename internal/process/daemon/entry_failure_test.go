package daemon

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func TestOnlyAFaultOfTheHostStopsTheNode(t *testing.T) {
	running := &instance{faults: make(chan error, 1)}
	running.reportFault(fmt.Errorf("group 0: %w", group.ErrEntryFailed))
	require.Empty(t, running.faults)
	running.reportFault(errors.New("write log: input/output error"))
	require.Len(t, running.faults, 1)
}
