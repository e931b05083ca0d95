package node

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/version"
)

// busySmoothingDivisor is the inverse weight of a sample in the moving average of the busy share.
const busySmoothingDivisor = 4

// loadMeter averages the share of the node's processors that is in use, by any process.
type loadMeter struct{ busyShareBits atomic.Uint64 }

func (m *loadMeter) getBusyShare() float64 { return math.Float64frombits(m.busyShareBits.Load()) }

func (m *loadMeter) addSample(busyShare float64) {
	average := m.getBusyShare()
	average += (min(max(busyShare, 0), 1) - average) / busySmoothingDivisor
	m.busyShareBits.Store(math.Float64bits(average))
}

// GetBusyShare returns the share of the node's processors that was in use in about the last 2 s; 0 if it is unknown.
func (n *Node) GetBusyShare() float64 { return n.load.getBusyShare() }

// GetDelegate returns the node that makes this node's gateway calls, or 0 if it makes them itself.
func (n *Node) GetDelegate() group.NodeID {
	if !n.isStarted.Load() {
		return 0
	}
	return n.dispatcher.GetDelegate()
}

// sampleLoad runs on the gossiper's loop, once per control.ReportInterval.
func (n *Node) sampleLoad() {
	if n.config.ReadBusyShare != nil {
		n.load.addSample(n.config.ReadBusyShare())
	}
}

// listFollowers implements executor.DispatcherConfig.ListFollowers. Protocol 1 has no delegation.
func (n *Node) listFollowers() (followers []group.NodeID) {
	if n.GetProtocolVersion() < version.Second {
		return nil
	}
	for _, entry := range n.directory.getPartitions() {
		if status := entry.status.Load(); status.Leading {
			followers = append(followers, status.CurrentNodes...)
		}
	}
	slices.Sort(followers)
	return slices.DeleteFunc(slices.Compact(followers), func(id group.NodeID) bool { return id == n.config.ID })
}
