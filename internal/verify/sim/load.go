package sim

import "time"

// The simulated shares of a machine's processors. Another program runs on each machine in turn, for foreignLoadPeriod.
const (
	leaderBusyShare   = 0.05
	followerBusyShare = 0.02
	foreignBusyShare  = 0.7
	maxBusyNoise      = 0.1
	foreignLoadPeriod = 11 * time.Second
)

// loadSettleCount lets leaders and replicas move by load between the faults of one execution.
const loadSettleCount = 2

// readCPUShares implements node.Config.ReadCPUShares.
func (m *machine) readCPUShares() (busyShare, processShare float64) {
	for _, report := range m.node.ListReplicas() {
		if report.Status.Leading {
			processShare += leaderBusyShare
		} else {
			processShare += followerBusyShare
		}
	}
	busyShare = processShare + m.simulation.random.Float64()*maxBusyNoise
	if m.hasForeignLoad() {
		busyShare += foreignBusyShare
	}
	return busyShare, processShare
}

func (m *machine) hasForeignLoad() bool {
	s := m.simulation
	return s.machines[int(s.GetElapsed()/foreignLoadPeriod)%len(s.machines)] == m
}

// readDiskUsage implements node.Config.ReadDiskUsage. The other program also leaves no room for a lost region's replica.
func (m *machine) readDiskUsage() (dataBytes, freeBytes uint64) {
	if m.hasForeignLoad() {
		return 1 << 20, 0
	}
	return 1 << 20, 1 << 40
}
