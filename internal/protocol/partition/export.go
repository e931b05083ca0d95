package partition

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// GetMachineStatus returns the audit root and halt reason of the last committed entry, or nil
// if there is no state. It runs on the apply loop.
func (p *Partition) GetMachineStatus() *wire.PartitionStatus {
	if p.machine == nil {
		return nil
	}
	committed := &p.outputs.Committed
	haltReason := cmp.Or(committed.HaltReason, p.coldStartCheck.GetArchiveHaltReason())
	return &wire.PartitionStatus{TreeSize: committed.TreeSize, AuditRoot: committed.AuditRoot, HaltReason: haltReason}
}
