package partition

import (
	"fmt"
)

// maxListedPeers bounds the partitions that a message names.
const maxListedPeers = 8

// getUnreadableReason says why the state may hold half of a transaction, or is empty.
func (p *Partition) getUnreadableReason() string {
	if peers := p.machine.ListUnconfirmedPeers(); len(peers) > 0 && !p.machine.IsHalted() {
		return fmt.Sprintf("the partition has had a cold start and waits for %d partitions, including %v, to confirm that no transaction was lost",
			len(peers), peers[:min(len(peers), maxListedPeers)])
	}
	return p.machine.GetHaltReason()
}
