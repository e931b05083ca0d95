package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestPageOfAnExportStaysWithItsHolderAtAChangeOfLeader(t *testing.T) {
	f := newRouterFixture(t, 1)
	read := &wire.FeedRequest_ReadExport{ReadExport: &wire.ExportToken{Node: 2}}
	f.send(&wire.Request{Operation: &wire.Request_Feed{Feed: &wire.FeedRequest{Operation: read}}})
	f.setLeader(3)
	require.Empty(t, f.nodes[3].responders)
	f.nodes[2].answer(wire.Code_CODE_OK)
	f.requireAnswer(wire.Code_CODE_OK)
}
