package partition

import (
	"fmt"
)

// maxListedPeers bounds the partitions that a message names.
const maxListedPeers = 8

// getUnreadableReason says why the state may hold half of a transaction or lack archived entries, or is empty.
func (p *Partition) getUnreadableReason() string {
	if reason := p.coldStartCheck.GetColdStartReason(); reason != "" {
		return reason
	}
	if peers := p.machine.GetChannels().ListUnconfirmedPeers(); len(peers) > 0 && !p.machine.GetChannels().IsHalted() {
		return fmt.Sprintf("the partition has had a cold start and waits for %d partitions, including %v, to confirm that no transaction was lost",
			len(peers), peers[:min(len(peers), maxListedPeers)])
	}
	// A deposed leader takes its successor's messages for a mismatch, in an entry that never commits.
	if p.machine.GetChannels().IsHalted() && p.outputs.committed.HaltReason == "" {
		return "the replica waits for the commit of an entry"
	}
	return p.outputs.committed.HaltReason
}
