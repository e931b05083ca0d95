package client

import (
	"context"
	"net"
	"net/http"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// CountBackloggedCalls includes the finished calls that a backlog still holds.
func (c *Client) CountBackloggedCalls() (callCount int) {
	pacers := c.router.topology.Load().pacers
	for index := range pacers {
		b := &pacers[index].backlog
		b.mutex.Lock()
		callCount += len(b.refused) + len(b.unsent)
		b.mutex.Unlock()
	}
	return callCount
}

// GetStandbyConnection returns nil unless a connection to nodeURL waits for a stream.
func (c *Client) GetStandbyConnection(nodeURL string) net.Conn {
	if standby := c.getNode(nodeURL).standby.Load(); standby != nil {
		return standby
	}
	return nil
}

// ReceiveLeaderNotice acts as if a node had sent notice.
func (c *Client) ReceiveLeaderNotice(notice *wire.LeaderNotice) {
	c.handleLeaderNotices([]*wire.LeaderNotice{notice})
}

// SendOperation takes the path of an operator's call, which uses the HTTP API.
func (c *Client) SendOperation(ctx context.Context) error {
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: "/v1/operation", id: c.NewCommandID()}, &struct{}{})
}
