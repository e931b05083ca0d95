package causality

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
)

// In these tests, partition 0 sends and partition 1 receives.

func sendMessages(sent uint64) *backuppb.TracedEntry {
	return &backuppb.TracedEntry{Channels: []*backuppb.ChannelProgress{{Peer: 1, Sent: sent}}}
}

func receiveBatch(dependency *backuppb.Dependency) *backuppb.TracedEntry {
	return &backuppb.TracedEntry{Dependencies: []*backuppb.Dependency{dependency}}
}

func beginEpoch(epochID uint64) *backuppb.TracedEntry { return &backuppb.TracedEntry{Epoch: epochID} }

func TestCutIsTheSameInAnyOrder(t *testing.T) {
	type history = []*backuppb.TracedEntry
	for name, test := range map[string]struct {
		sender, receiver history
		skippedEpochIDs  []uint64
		// expectedCount is the number of the receiver's entries in the cut.
		expectedCount uint64
	}{
		"a message that was never archived": {
			sender:   history{sendMessages(1)},
			receiver: history{receiveBatch(&backuppb.Dependency{Sent: 1}), receiveBatch(&backuppb.Dependency{Sent: 2}), {}}, expectedCount: 1,
		},
		"an acknowledgement that was never archived": {
			sender: history{sendMessages(1)}, receiver: history{receiveBatch(&backuppb.Dependency{Received: 1})},
		},
		"a sequence that a later epoch has given to another message": {
			sender: history{beginEpoch(5), sendMessages(1), beginEpoch(6), sendMessages(2)},
			receiver: history{
				receiveBatch(&backuppb.Dependency{SenderEpoch: 5, Sent: 1}), receiveBatch(&backuppb.Dependency{SenderEpoch: 5, Sent: 2}),
			}, expectedCount: 1,
		},
		"an epoch that the sender never begins": {
			sender: history{beginEpoch(5)}, receiver: history{receiveBatch(&backuppb.Dependency{SenderEpoch: 6, IsAgreeingComparison: true})},
		},
		"a skipped epoch": {
			sender: history{beginEpoch(5), sendMessages(1), beginEpoch(7)}, skippedEpochIDs: []uint64{6},
			receiver: history{
				receiveBatch(&backuppb.Dependency{SenderEpoch: 6, IsAgreeingComparison: true}), receiveBatch(&backuppb.Dependency{SenderEpoch: 6, Sent: 1}),
			}, expectedCount: 1,
		},
		"a mismatch":        {sender: history{{}}, receiver: history{receiveBatch(&backuppb.Dependency{IsMismatch: true})}},
		"an unknown sender": {sender: history{{}}, receiver: history{receiveBatch(&backuppb.Dependency{Sender: 2})}},
	} {
		for seed := range uint64(20) {
			frontier, random := NewFrontier([][]uint64{test.skippedEpochIDs, nil}), rand.New(rand.NewPCG(seed, 0))
			histories, addedCounts, reportedIndexes := [2]history{test.sender, test.receiver}, [2]int{}, [2]uint64{}
			for addedCounts[0]+addedCounts[1] < len(test.sender)+len(test.receiver) {
				if id := random.IntN(2); addedCounts[id] < len(histories[id]) {
					entry := histories[id][addedCounts[id]]
					// Archived indexes skip.
					entry.PreviousIndex, entry.Index = uint64(addedCounts[id])*10, uint64(addedCounts[id]+1)*10
					addedCounts[id]++
					frontier.AddTrace(group.ID(id), &backuppb.Trace{Entries: history{entry}, LastIndex: entry.Index}, func(advanced group.ID) {
						reportedIndexes[advanced] = frontier.GetCommitIndex(advanced)
					})
				}
			}
			require.Equal(t, [2]uint64{uint64(len(test.sender)) * 10, test.expectedCount * 10}, reportedIndexes, "%s, seed %d", name, seed)
		}
	}
}
