package executor

// A node that cannot reach the coordinator, while the majority can, reports to a candidate that grants nothing.
// It then also sends its reports through each candidate in turn, and keeps the one through which a grant returns.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
)

// relayReportCount is how many reports get no grant before a node uses a relay, or the next one.
const relayReportCount = 3

// relaySelection belongs to the dispatcher's loop.
type relaySelection struct {
	// These count the reports since the last direct grant, and since the last relayed one or the choice of the relay.
	directReportCount, relayedReportCount int
	candidateIndex                        int
}

func (d *Dispatcher) relayReport(report *budgetpb.BudgetMessage) {
	relay := &d.relay
	if relay.directReportCount++; relay.directReportCount <= relayReportCount || !d.hasWork() {
		return
	}
	if relay.relayedReportCount++; relay.relayedReportCount > relayReportCount {
		relay.candidateIndex, relay.relayedReportCount = relay.candidateIndex+1, 1
	}
	report.Type = budgetpb.MessageType_MESSAGE_TYPE_RELAY_REQUEST
	d.sendMessage(d.coordinators[relay.candidateIndex%len(d.coordinators)], report)
}

func (d *Dispatcher) handleRelayMessage(from group.NodeID, message *budgetpb.BudgetMessage) {
	origin := group.NodeID(message.Origin)
	switch message.Type {
	case budgetpb.MessageType_MESSAGE_TYPE_RELAY_REQUEST:
		message.Type, message.Origin = budgetpb.MessageType_MESSAGE_TYPE_RELAYED_REPORT, uint32(from)
		d.sendMessage(d.coordinators[d.coordinatorIndex], message)
	case budgetpb.MessageType_MESSAGE_TYPE_RELAYED_REPORT:
		if answer := d.coordinator.handleReport(origin, message); len(answer.GetGrants()) > 0 {
			answer.Type, answer.Origin = budgetpb.MessageType_MESSAGE_TYPE_RELAYED_GRANT, message.Origin
			d.sendMessage(from, answer)
		}
	case budgetpb.MessageType_MESSAGE_TYPE_RELAYED_GRANT:
		if origin != d.config.NodeID {
			d.sendMessage(origin, message)
		} else if d.acceptGrants(message) {
			d.relay.relayedReportCount = 0
		}
	}
}
