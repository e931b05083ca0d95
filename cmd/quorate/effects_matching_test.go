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

func TestPaymentsAreNotSaidToResumeWhileAnotherGatewayIsHeld(t *testing.T) {
	var summary holdSummary
	hold := &client.PaymentHold{}
	summary.addPartition("bank", []client.Outbox{{Gateway: "bank"}, {Gateway: "card"}, {Gateway: "wire", Hold: hold}})
	summary.addPartition("bank", []client.Outbox{{Gateway: "ach", Hold: hold}, {Gateway: "bank"}, {Gateway: "wire", Hold: hold}})
	require.Nil(t, summary.hold)
	require.Equal(t, "Gateway bank has no hold, but its payments wait for the hold of gateway ach and wire; see 'quorate effects lost'.", summary.describeEnd("bank"))
	require.Equal(t, "it has no hold, but its payments wait for the hold of gateway ach and wire", summary.describe())
}
