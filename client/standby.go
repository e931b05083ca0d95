package client

// A leader that falls silent is replaced within about 300 ms. The client uses that time to connect to the other
// replicas, so that the successor's first commands wait for no handshake. It opens at most one stream in each zone: one to every
// node would cost a heartbeat and a copy of each leader notice for good (journal/failover.md).

import (
	"context"
	"net"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	// suspectedSilenceTicks is a silence of one to two monitor intervals.
	suspectedSilenceTicks = 2
	// standbyLifetime is also the least time between two standby connections to a node.
	// It is below the time for which a node waits for a request.
	standbyLifetime = 5 * time.Second
)

// standbyConnection has finished its handshakes and carried no request.
type standbyConnection struct {
	net.Conn
	// cancel closes the connection.
	cancel context.CancelFunc
}

// hasFallenSilent runs once in each tick. It reports whether an attempt has waited for a whole tick without a byte.
func (n *node) hasFallenSilent() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	hadAttempts := n.hadAttemptsAtTick
	n.hadAttemptsAtTick = len(n.sent) > 0
	return hadAttempts && n.silentTicks.Load() >= suspectedSilenceTicks
}

// connectSuccessors opens standby connections to the replicas of the partitions that leader leads.
func (t *topology) connectSuccessors(leader *node) {
	for partition := range t.leaders {
		if t.nodesByID[t.leaders[partition].Load()] == leader {
			t.listenInOtherZones(t.replicas[partition])
			for _, replica := range t.replicas[partition] {
				replica.openStandby()
			}
		}
	}
}

func (n *node) openStandby() {
	n.mutex.Lock()
	hasStream := n.abort != nil || n.isDown()
	n.mutex.Unlock()
	if !hasStream && !n.isOpeningStandby.Swap(true) {
		n.client.startGoroutine(n.keepStandby)
	}
}

// keepStandby closes its connection after standbyLifetime, unless a stream has taken it.
func (n *node) keepStandby() {
	defer n.isOpeningStandby.Store(false)
	ctx, cancel := context.WithCancel(n.client.lifetime)
	dialTimeout := time.AfterFunc(silenceTimeout, cancel)
	connection, err := n.openConnection(ctx)
	if dialTimeout.Stop() && err == nil {
		n.standby.Store(&standbyConnection{connection, cancel})
	} else {
		cancel()
	}
	delay.SleepFor(n.client.lifetime, standbyLifetime)
	if unused := n.standby.Swap(nil); unused != nil {
		unused.cancel()
	}
}
