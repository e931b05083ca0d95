//go:build !race

package node_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

var (
	costPartitionCount = flag.Int("partition-count", 48, "number of partitions of TestReplicationOfATransactionOmitsKnownPositions")
	costCommandRate    = flag.Int("command-rate", 500, "its commands a second")
)

// deployTransfer deploys a handler whose two entities are in its request.
func (c *testCluster) deployTransfer() {
	artifact := execution.CompressArtifact(&wire.Artifact{Wasm: c.generateID(), Manifest: wire.Marshal(&wire.Manifest{
		Module: "pair", EntityTypes: []*wire.EntityType{{Name: "wallet"}},
		Handlers: []*wire.Handler{{
			Name: "transfer", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND,
			Request:  []*wire.Field{{Name: "from", Number: 1, Kind: wire.FieldKind_FIELD_KIND_STRING}, {Name: "to", Number: 2, Kind: wire.FieldKind_FIELD_KIND_STRING}},
			Entities: []*wire.EntityDeclaration{{EntityType: "wallet", IdTemplate: "{from}"}, {EntityType: "wallet", IdTemplate: "{to}"}},
		}},
	})})
	c.machines[1].requireSuccess(&wire.Request{Operation: &wire.Request_Deploy{Deploy: &wire.DeployRequest{OperationId: c.generateID(), CompressedArtifact: artifact}}})
}

// runTransfers sends commands between random accounts for duration, and returns how many have a receipt.
func (c *testCluster) runTransfers(commandsPerSecond int, duration time.Duration) (receiptCount int) {
	for range commandsPerSecond * int(duration.Seconds()) {
		var payload []byte
		ids := []string{fmt.Sprint(c.scheduler.GetRandom().Uint32()), fmt.Sprint(c.scheduler.GetRandom().Uint32())}
		for index, id := range ids {
			payload = protowire.AppendString(protowire.AppendTag(payload, protowire.Number(index+1), protowire.BytesType), id)
		}
		command := &wire.Command{Id: c.generateID(), Module: "pair", Handler: "transfer", Home: "wallet:" + ids[0], Payload: payload}
		c.machines[1].Handle(&wire.Request{Operation: &wire.Request_Command{Command: command}}, func(response *wire.Response) {
			if response.Code == wire.Code_CODE_OK {
				receiptCount++
			}
		})
		c.scheduler.RunFor(time.Second / time.Duration(commandsPerSecond))
	}
	return receiptCount
}

// A batch carries a position of every partition, and most are known to its receiver.
func TestReplicationOfATransactionOmitsKnownPositions(t *testing.T) {
	t.Parallel()
	countBytes := func(partitionCount int) (replicationBytes, channelBytes int) {
		c, _ := startManyPartitions(t, partitionCount, 3)
		c.deployTransfer()
		c.runTransfers(*costCommandRate, 2*time.Second)
		byteCounts := map[network.Kind]int{}
		c.observeMessage = func(_, _ group.NodeID, message network.Message) { byteCounts[message.Kind] += len(message.Payload) }
		receiptCount := c.runTransfers(*costCommandRate, 2*time.Second)
		require.Greater(t, receiptCount, *costCommandRate*19/10)
		replicationBytes, channelBytes = byteCounts[network.KindReplica]/receiptCount, byteCounts[network.KindPartition]/receiptCount
		t.Logf("%d partitions: a command has %d bytes of replication, and %d between partitions", partitionCount, replicationBytes, channelBytes)
		return replicationBytes, channelBytes
	}
	baseReplicationBytes, baseChannelBytes := countBytes(8)
	replicationBytes, channelBytes := countBytes(*costPartitionCount)
	// With whole vectors in the log, each of the two followers would add as much as the channels do.
	require.Less(t, replicationBytes-baseReplicationBytes, 3*(channelBytes-baseChannelBytes)/2)
}
