package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/version"
)

// publicationDeliveries are the pairs of sender and receiver that publish a change from partition 0 to partitions 1 and 2.
var publicationDeliveries = [][2]group.ID{{0, 1}, {1, 0}, {0, 2}, {2, 0}, {0, 1}, {1, 0}, {0, 2}, {2, 0}}

// compareAllChannels confirms every channel, and delivers no message.
func (c *testCluster) compareAllChannels() {
	for range 3 {
		for sender := range group.ID(len(c.partitions)) {
			for receiver := range group.ID(len(c.partitions)) {
				if sender != receiver {
					c.applyBatch(receiver, c.partitions[sender].BuildChannelBatch(receiver, 0, 0, 0).CloneVT())
				}
			}
		}
	}
	for _, partition := range c.partitions {
		require.Empty(c.t, partition.channels.ListUnconfirmedPeers())
	}
}

// requireServedFee reads the fee on each partition that may serve, and returns their number.
func (c *testCluster) requireServedFee(expected string) (servingCount int) {
	for index, partition := range c.partitions {
		if !partition.AwaitsReferenceVersion() {
			require.Equal(c.t, expected, c.readLocalFee(fmt.Sprintf("%c/1", 'a'+index)), "partition %d", index)
			servingCount++
		}
	}
	return servingCount
}

func TestRestoreServesNoReferenceVersionBeforeAKeptReceipt(t *testing.T) {
	for keptCount := range len(publicationDeliveries) {
		t.Run(fmt.Sprintf("%d deliveries are kept", keptCount), func(t *testing.T) {
			c := newTestCluster(t, 0, 1, 2).addReferenceTables()
			c.publishScript("put:@fees:k:old")
			update := c.newPublishCommand("put:@fees:k:new")
			pending := c.submit(update)
			for _, delivery := range publicationDeliveries[:keptCount] {
				c.deliver(delivery[0], delivery[1])
			}
			restoreAll := c.backUpPartitions()
			c.deliverAll()
			receipt := c.getFinalResult(update.Home, pending).Record.Receipt.CloneVT()

			restoreAll(2)
			c.compareAllChannels()
			c.backUpPartitions()(3) // A cold start interrupts the wait.
			c.compareAllChannels()
			for _, delivery := range publicationDeliveries {
				c.requireServedFee("new")
				c.deliver(delivery[0], delivery[1])
			}
			require.Equal(t, 3, c.requireServedFee("new"))
			require.Equal(t, receipt.AuditRoot, c.submit(update).Record.Receipt.AuditRoot, "the restore has kept the receipt")
		})
	}
}

func TestRestoredTimerWaitsForTheDecidedReferenceVersion(t *testing.T) {
	c := newTestCluster(t, 0, 1).addReferenceTables()
	c.publishScript("put:@fees:k:old")
	c.submit(c.newCommand("timer:b/1:t:30000:copy.@fees.k.b/1", "b/1"))
	c.submit(c.newPublishCommand("put:@fees:k:new"))
	c.backUpPartitions()(2)
	c.compareAllChannels()
	c.advanceTime(time.Minute)
	c.applyItems(1)
	c.deliverAll()
	c.runSendsFor(time.Second)
	require.Equal(t, "new", c.run("get:b/1:a", "b/1"))
}

func TestPartitionStopsAwaitingAReferenceVersionThatTheOwnerHasLost(t *testing.T) {
	c := newTestCluster(t, 0, 1).addReferenceTables()
	c.publishScript("put:@fees:k:old")
	c.backUp(1)(2)
	staleBatch := c.partitions[0].BuildChannelBatch(1, 0, 0, 0).CloneVT()
	c.applyBatch(0, c.partitions[1].BuildChannelBatch(0, 0, 0, 0).CloneVT())
	restoreOwner := c.backUp(0)
	c.submit(c.newPublishCommand("put:@fees:k:new"))
	c.compareAllChannels()
	c.applyBatch(1, staleBatch)
	require.True(t, c.partitions[1].AwaitsReferenceVersion(), "an earlier batch of the same epoch has ended the wait")

	restoreOwner(3)
	c.compareAllChannels()
	require.Equal(t, 2, c.requireServedFee("old"))
}

func TestReferenceVersionIsNotAwaitedBelowProtocol4(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Third, 0, 1).addReferenceTables()
	c.publishScript("put:@fees:k:old")
	c.submit(c.newPublishCommand("put:@fees:k:new"))
	c.backUpPartitions()(2)
	c.compareAllChannels()
	require.Equal(t, 2, c.requireServedFee("old"))
	require.Zero(t, c.partitions[0].BuildChannelBatch(1, 0, 0, 0).DecidedReferenceVersion)
}
