package partition

import "github.com/nivara-health/quorate/internal/wire"

// GetMachineStatus describes the applied state, or returns nil if there is none. It runs on the apply loop.
func (p *Partition) GetMachineStatus() *wire.PartitionStatus {
	if p.machine == nil {
		return nil
	}
	return p.machine.GetStatus()
}
