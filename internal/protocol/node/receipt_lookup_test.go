package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestLookupFindsTheReceiptOfATransactionPastTheDedupRetention(t *testing.T) {
	c := startTwoPartitionCluster(t, version.Supported.Newest, 2*time.Second)
	command := c.newCommand()
	command.GetCommand().Handler = "cross"
	receipt := c.machines[1].requireSuccess(command.CloneVT()).Receipt
	require.EqualValues(t, 1, receipt.Partition)
	c.scheduler.RunFor(5 * time.Second)
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.machines[1].sendRequest(command.CloneVT()).Code)
	command.GetCommand().Id = c.generateID() // Its entry raises the floor of the decider too.
	c.machines[1].requireSuccess(command)

	findReceipt := func(home string) *wire.Response {
		lookup := &wire.ReceiptRequest{CommandId: receipt.CommandId, Home: home}
		return c.machines[3].sendRequest(&wire.Request{Operation: &wire.Request_FindReceipt{FindReceipt: lookup}})
	}
	found := findReceipt("account:home")
	require.Equal(t, wire.Marshal(receipt), wire.Marshal(found.Receipt), found.Message)
	require.False(t, found.IsHomeUnverified)
	require.Equal(t, wire.Code_CODE_TOO_OLD, findReceipt("account:other").Code, "the decider's leaf has another home")
}
