package sim

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/topology"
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

const (
	// simulatedCores is so little that the few commands of a simulation decide where the leaders are.
	simulatedCores = 0.01
	// The host of one machine in weakMachineInterval leaves it weakMachineShare of them, so that it also gives up replicas.
	// That ends like any other fault, since a lost region's replicas rightly wait while the only machine for them has no room.
	weakMachineInterval = 4
	weakMachineShare    = 0.1
	weakMachineDuration = 45 * time.Second
)

// readCPUUsage implements node.Config.ReadCPUUsage.
func (m *machine) readCPUUsage() topology.CPUUsage {
	usage := topology.CPUUsage{Cores: simulatedCores, AvailableCores: simulatedCores}
	for _, report := range m.node.ListReplicas() {
		switch {
		case m.simulation.isAddedPartition(report.Group): // A spare is idle.
		case report.Status.Leading:
			usage.ProcessShare += leaderBusyShare
		default:
			usage.ProcessShare += followerBusyShare
		}
	}
	usage.BusyShare = usage.ProcessShare + m.simulation.random.Float64()*maxBusyNoise
	if m.id%weakMachineInterval == 0 && m.simulation.GetElapsed() < weakMachineDuration {
		usage.AvailableCores *= weakMachineShare
	}
	if m.hasForeignLoad() {
		usage.BusyShare += foreignBusyShare
		usage.AvailableCores *= 1 - foreignBusyShare
	}
	return usage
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
