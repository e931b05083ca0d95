package sim

import "time"

// The simulated shares of a machine's processors. Another program runs on each machine in turn, for foreignLoadPeriod.
const (
	leaderBusyShare   = 0.12
	followerBusyShare = 0.04
	foreignBusyShare  = 0.6
	maxBusyNoise      = 0.1
	foreignLoadPeriod = 11 * time.Second
)

// readBusyShare implements node.Config.ReadBusyShare.
func (m *machine) readBusyShare() float64 {
	s := m.simulation
	busyShare := s.random.Float64() * maxBusyNoise
	if s.machines[int(s.GetElapsed()/foreignLoadPeriod)%len(s.machines)] == m {
		busyShare += foreignBusyShare
	}
	for _, report := range m.node.ListReplicas() {
		if report.Status.Leading {
			busyShare += leaderBusyShare
		} else {
			busyShare += followerBusyShare
		}
	}
	return busyShare
}
