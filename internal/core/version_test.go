package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestEntryOfLaterProtocolVersionStopsMachine(t *testing.T) {
	machine, err := Open(Config{Placement: &placement.Table{RootPartitionCount: 1}, Store: kvtest.NewStore()}, 0)
	require.NoError(t, err)
	_, err = machine.Apply(group.Entry{Index: 1, Data: wire.Marshal(&corepb.Entry{Version: version.Supported.Newest + 1})})
	require.ErrorContains(t, err, "install a build that implements it")
}
