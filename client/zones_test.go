package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayedHosts answers each request after its host's delay.
type delayedHosts map[string]time.Duration

func (d delayedHosts) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(d[request.URL.Host])
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// newZonedClient knows one partition, which a1 leads. The first letter of a host is its zone.
func newZonedClient(ctx context.Context, delays delayedHosts) *Client {
	c := &Client{lifetime: ctx, httpClient: &http.Client{Transport: delays}, nodes: map[string]*node{}}
	current := &topology{nodesByID: map[uint32]*node{}, leaders: make([]atomic.Uint32, 1)}
	for index, host := range []string{"a1", "a2", "b1", "b2", "c1"} {
		member := c.getNode("http://" + host)
		member.zone.Store(new(host[:1]))
		current.nodesByID[uint32(index+1)], current.routable = member, append(current.routable, member)
	}
	current.replicas = map[int][]*node{0: current.routable}
	current.setLeader(0, 1)
	c.router.topology.Store(current)
	return c
}

func TestSessionReadsGoToTheNearestZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const far = 40 * time.Millisecond
		delays := delayedHosts{"a1": far, "a2": far, "b1": far, "b2": far, "c1": time.Millisecond}
		c := newZonedClient(t.Context(), delays)
		c.probeZonesIfDue()
		c.goroutines.Wait()
		require.Equal(t, "http://c1", c.router.selectFollower(0, false).url)
		require.Equal(t, "http://c1", c.router.selectFollower(0, true).url)

		delays["a1"], delays["c1"] = time.Millisecond, far
		time.Sleep(zoneProbeInterval)
		c.probeZonesIfDue()
		c.goroutines.Wait()
		require.Equal(t, "http://a2", c.router.selectFollower(0, false).url)
		require.Nil(t, c.router.selectFollower(0, true), "the leader is near, and has the session's position")
	})
}

func TestSilentLeaderMakesTheClientListenInEachOtherZone(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No stream is dialed.
	current := newZonedClient(ctx, nil).router.topology.Load()
	current.nodesByID[1].startStream()
	current.connectSuccessors(current.nodesByID[1])
	var started []string
	for _, member := range current.routable {
		if member.isStarted.Load() {
			started = append(started, member.url)
		}
	}
	require.Equal(t, []string{"http://a1", "http://b1", "http://c1"}, started)
}
