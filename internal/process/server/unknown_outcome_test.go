package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestUnansweredNodeChangeHasAnUnknownOutcome(t *testing.T) {
	change := &wire.Request{Operation: &wire.Request_ChangeNode{ChangeNode: &wire.NodeChange{}}}
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, newUnknownOutcome(change, "timeout").code)
	query := &wire.Request{Operation: &wire.Request_Query{Query: &wire.Query{}}}
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, newUnknownOutcome(query, "timeout").code)
}
