package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestEndOfAHoldReportsAPauseOnAnyPartition(t *testing.T) {
	var summary holdSummary
	summary.addOutbox(client.Outbox{})
	require.Equal(t, "Payments through gateway bank resume.", summary.describeEnd("bank"))
	summary.addOutbox(client.Outbox{Paused: true})
	summary.addOutbox(client.Outbox{})
	require.Contains(t, summary.describeEnd("bank"), "Gateway bank is still paused")
}
