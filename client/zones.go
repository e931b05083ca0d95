package client

// Zones may be regions apart. The client times one node of each, so that it needs no configuration and no connection to every node.

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A zone is near if its round trip exceeds that of the nearest by less than nearZoneMargin.
	nearZoneMargin = 4 * time.Millisecond
	// The first of a zone's probes also opens the connection.
	zoneProbeCount    = 4
	zoneProbeTimeout  = 3 * time.Second
	zoneProbeInterval = time.Minute
)

// zoneTable is safe for concurrent use.
type zoneTable struct {
	// isDistant lacks the zones that are near, and is nil before the first measurement.
	isDistant atomic.Pointer[map[string]bool]
	// probeTime is the start of the last measurement.
	probeTime atomic.Pointer[time.Time]
}

func (n *node) getZone() string {
	if zone := n.zone.Load(); zone != nil {
		return *zone
	}
	return ""
}

func (t *zoneTable) isNear(target *node) bool {
	isDistant := t.isDistant.Load()
	return isDistant == nil || target == nil || !(*isDistant)[target.getZone()]
}

// probeZonesIfDue returns at once.
func (c *Client) probeZonesIfDue() {
	zones := &c.router.zones
	if last := zones.probeTime.Load(); (last == nil || time.Since(*last) > zoneProbeInterval) && zones.probeTime.CompareAndSwap(last, new(time.Now())) {
		c.startGoroutine(c.probeZones)
	}
}

func (c *Client) probeZones() {
	nodesByZone := map[string][]*node{}
	for _, member := range c.router.topology.Load().nodesByID {
		nodesByZone[member.getZone()] = append(nodesByZone[member.getZone()], member)
	}
	if len(nodesByZone) < 2 {
		return
	}
	var probes sync.WaitGroup
	roundTrips := map[string]*time.Duration{}
	for zone, members := range nodesByZone {
		roundTrip := new(zoneProbeTimeout)
		roundTrips[zone] = roundTrip
		probes.Go(func() {
			// A second node stands in for one that is down.
			for _, member := range members[:min(len(members), 2)] {
				*roundTrip = min(*roundTrip, c.measureRoundTrip(member))
			}
		})
	}
	probes.Wait()
	nearest, isDistant := zoneProbeTimeout, map[string]bool{}
	for _, roundTrip := range roundTrips {
		nearest = min(nearest, *roundTrip)
	}
	for zone, roundTrip := range roundTrips {
		isDistant[zone] = *roundTrip >= nearest+nearZoneMargin
	}
	c.router.zones.isDistant.Store(&isDistant)
}

// measureRoundTrip returns zoneProbeTimeout if target does not answer.
func (c *Client) measureRoundTrip(target *node) time.Duration {
	ctx, cancel := context.WithTimeout(c.lifetime, zoneProbeTimeout)
	defer cancel()
	least := zoneProbeTimeout
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, target.url+"/healthz", nil)
	for count := 0; err == nil && count < zoneProbeCount; count++ {
		start := time.Now()
		var response *http.Response
		if response, err = c.httpClient.Do(request); err == nil {
			least, err = min(least, time.Since(start)), response.Body.Close()
		}
	}
	return least
}

// listenInOtherZones opens a stream to one of replicas in each zone that has none. If all leaders
// were in a zone that has fallen silent, no other stream would bring the notices of their successors.
func (t *topology) listenInOtherZones(replicas []*node) {
	hasStream := map[string]bool{}
	for _, member := range t.routable {
		hasStream[member.getZone()] = hasStream[member.getZone()] || member.isStarted.Load()
	}
	for _, replica := range replicas {
		if !hasStream[replica.getZone()] {
			hasStream[replica.getZone()] = true
			replica.startStream()
		}
	}
}
