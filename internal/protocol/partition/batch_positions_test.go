package partition

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/session"
)

// replayedEntry is a partition's state after an entry, with the entry's channel batches.
type replayedEntry struct {
	position      session.Position
	peerPositions session.Vector
	// sentSequences and receivedSequences are indexed by peer.
	sentSequences, receivedSequences []uint64
	batches                          []*corepb.ChannelBatch
}

func (c *testCluster) replayEntries(id group.ID) (entries []replayedEntry) {
	machine, err := core.Open(core.Config{Partition: id, Placement: &c.config.Placement, Store: kvtest.NewStore(), Loader: coretest.Loader{}}, 0)
	require.NoError(c.t, err)
	for index, logged := range c.groups[id].log {
		logged.Index = uint64(index + 1)
		_, err := machine.Apply(logged)
		require.NoError(c.t, err)
		summary, decoded := machine.Summarize(), &corepb.Entry{}
		entry := replayedEntry{position: summary.Position}
		entry.peerPositions, err = session.Decode(summary.PeerPositions)
		require.NoError(c.t, err)
		for peer := range c.groups {
			channel := machine.GetChannels().GetChannel(group.ID(peer))
			entry.sentSequences = append(entry.sentSequences, channel.GetSent().GetSequence())
			entry.receivedSequences = append(entry.receivedSequences, channel.GetReceived().GetSequence())
		}
		require.NoError(c.t, decoded.UnmarshalVT(logged.Data))
		for _, item := range decoded.Items {
			if batch := item.GetChannelBatch(); batch != nil {
				entry.batches = append(entry.batches, batch)
			}
		}
		entries = append(entries, entry)
	}
	return entries
}

// dependsOn reports whether the intents of e wait until the archive has cause.
func (e *replayedEntry) dependsOn(cause session.Position) bool {
	_, causeIndex := session.UnpackIndex(cause.Index)
	return cause.Partition == e.position.Partition || slices.ContainsFunc(e.peerPositions.GetPositions(cause.Partition), func(position session.Position) bool {
		_, index := session.UnpackIndex(position.Index)
		return position.Epoch > cause.Epoch || position.Epoch == cause.Epoch && index >= causeIndex
	})
}

// runTransactionsAndColdStarts loses and reorders batches, but no committed entry.
func (c *testCluster) runTransactionsAndColdStarts(random *rand.Rand) {
	c.getDelays = func(group.NodeID, group.ID) []time.Duration {
		return []time.Duration{time.Duration(random.IntN(40)) * time.Millisecond}[:min(1, random.IntN(4))]
	}
	for step := range 60 {
		order := random.Perm(len(c.groups))
		switch g := c.groups[order[0]]; random.IntN(8) {
		case 0:
			g.beginEpoch(uint64(step + 2))
		case 1:
			g.elect(group.NodeID(1+random.IntN(len(g.replicas))), random.IntN(2) == 0)
		default:
			home, other := fmt.Sprintf("%c/%d", 'a'+order[0], step), fmt.Sprintf("%c/%d", 'a'+order[1], step)
			c.start(c.newCommand("add:"+home+":a add:"+other+":a", home, other))
		}
		c.RunFor(time.Duration(random.IntN([]int{10, 2000}[random.IntN(2)])) * time.Millisecond)
	}
}

// A restore keeps a logged batch only if it keeps the sender's first entry with the batch's epoch and cursors.
// If the receiver's positions lacked that entry or a cause of it, the receiver could pay for a command that the restore discards.
func TestPositionsCoverTheCausesOfEachLoggedBatch(t *testing.T) {
	t.Parallel()
	omittedCount := 0
	for seed := range uint64(30) {
		c := newTestCluster(t, seed, 3, 3)
		c.runTransactionsAndColdStarts(rand.New(rand.NewPCG(seed, 0)))
		histories := [][]replayedEntry{c.replayEntries(0), c.replayEntries(1), c.replayEntries(2)}
		for _, entry := range slices.Concat(histories...) {
			receiver := entry.position.Partition
			for _, batch := range entry.batches {
				originIndex := slices.IndexFunc(histories[batch.Sender], func(origin replayedEntry) bool {
					return origin.position.Epoch == batch.SenderEpoch && origin.receivedSequences[receiver] >= batch.Received.GetSequence() &&
						origin.sentSequences[receiver] >= batch.Start.GetSequence()+uint64(len(batch.Messages))
				})
				require.GreaterOrEqual(t, originIndex, 0)
				origin := histories[batch.Sender][originIndex]
				for _, cause := range append(slices.Clone(origin.peerPositions), origin.position) {
					require.True(t, entry.dependsOn(cause), "seed %d: entry %+v has the positions %+v, which lack %+v", seed, entry.position, entry.peerPositions, cause)
				}
				if len(batch.Positions) == 0 {
					omittedCount++
				}
			}
		}
	}
	require.Positive(t, omittedCount)
}

// Few of these batches are logged, so the test above would rarely find a wrong entry in one.
func TestBatchWithoutPositionsNamesAnEntryWithItsReceivedCursor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		c := newTestCluster(t, seed, 3, 3)
		batchesByReceiver := map[group.ID][]*corepb.ChannelBatch{}
		c.observeBatch = func(to group.ID, message *corepb.PeerMessage) {
			if message.PositionsOmitted && message.Hop == corepb.Hop_HOP_UNSPECIFIED {
				batchesByReceiver[to] = append(batchesByReceiver[to], message.ChannelBatch)
			}
		}
		c.runTransactionsAndColdStarts(rand.New(rand.NewPCG(seed, 0)))
		histories := [][]replayedEntry{c.replayEntries(0), c.replayEntries(1), c.replayEntries(2)}
		require.Len(t, batchesByReceiver, len(c.groups))
		for receiver, batches := range batchesByReceiver {
			for _, batch := range batches {
				_, index := session.UnpackIndex(batch.SenderIndex)
				origin := histories[batch.Sender][index-1]
				require.Equal(t, batch.SenderEpoch, origin.position.Epoch, "seed %d", seed)
				require.Equal(t, batch.Received.GetSequence(), origin.receivedSequences[receiver], "seed %d: batch %v", seed, batch)
			}
		}
	}
}
