package core

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// ListPendingCommandIDs returns, in order, the IDs of the clients' commands whose outcome this home has not applied.
// The decided ones have committed on one of machines, which are all partitions of a consistent cut.
func (m *Machine) ListPendingCommandIDs(machines []*Machine) (decided, undecided [][]byte) {
	isDecided := map[uint64]bool{}
	for _, decider := range machines {
		// The home has logged what it has acknowledged, so the channel has every outcome that is missing here.
		channel := decider.channels.GetChannel(m.partition)
		for sequence := channel.GetAcknowledged().GetSequence() + 1; sequence <= channel.GetSent().GetSequence(); sequence++ {
			message := &corepb.ChannelMessage{}
			if err := message.UnmarshalVT(decider.channels.ReadMessage(m.partition, sequence)); err != nil {
				decider.store.RecordFault(err)
			}
			if outcome := message.GetOutcome(); len(outcome.GetDeciderLeafHash()) > 0 && outcome.Home == uint32(m.partition) {
				isDecided[outcome.Number] = true
			}
		}
	}
	for held := range m.holds.ListHomeCommands() {
		switch id := bytes.Clone(held.Attempt.Command.Id); {
		case state.IsSent(id):
		// A route without another partition is that of a decided change to the reference tables.
		case isDecided[held.Attempt.Number] || len(held.Attempt.Route) == 1:
			decided = append(decided, id)
		default:
			undecided = append(undecided, id)
		}
	}
	slices.SortFunc(decided, bytes.Compare)
	slices.SortFunc(undecided, bytes.Compare)
	return decided, undecided
}
