package sim

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/network"
)

// The simulated shares of a machine's processors. Another program runs on each machine in turn, for foreignLoadPeriod.
const (
	leaderBusyShare   = 0.05
	followerBusyShare = 0.02
	foreignBusyShare  = 0.7
	maxBusyNoise      = 0.1
	foreignLoadPeriod = 11 * time.Second
	// foreignTimeSlice is the longest time for which that program delays a heartbeat or its reply.
	foreignTimeSlice = 13 * time.Millisecond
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

// getHeartbeatDelay returns how long message waits for the other program. The nodes measure each other's delays by their gossip.
func (m *machine) getHeartbeatDelay(message network.Message) time.Duration {
	if message.Kind != network.KindGossip || !m.hasForeignLoad() {
		return 0
	}
	return m.simulation.GetElapsed() % foreignTimeSlice
}

// readDiskUsage implements node.Config.ReadDiskUsage. The other program also leaves no room for a lost region's replica.
func (m *machine) readDiskUsage() (dataBytes, freeBytes uint64) {
	if m.hasForeignLoad() {
		return 1 << 20, 0
	}
	return 1 << 20, 1 << 40
}
