package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// SendQueue counts one partition's sent commands and timers.
type SendQueue struct {
	// QueuedCount includes the timers, also cancelled ones until they are due.
	QueuedCount uint64 `json:"queued_count"`
	QueuedBytes uint64 `json:"queued_bytes"`
	// DiscardedCount are the blocked commands that DiscardBlockedSends has dropped.
	DiscardedCount uint64 `json:"discarded_count"`
	// BlockedCount are the queued commands that no deployed version can run yet.
	BlockedCount  uint64 `json:"blocked_count"`
	BlockedReason string `json:"blocked_reason,omitempty"`
	// ExecutedCount are the sent commands that have run with their home on
	// this partition. It includes RejectedCount, those that their handler rejected.
	ExecutedCount uint64 `json:"executed_count"`
	RejectedCount uint64 `json:"rejected_count"`
}

// DiscardBlockedSends makes partition drop, within a minute, the blocked sends to a module's handler.
// Later sends are kept. Retries run it once. It fails with CodeNotFound if the partition has no blocked send.
func (c *Client) DiscardBlockedSends(ctx context.Context, partition int, module, handler string) error {
	if err := c.Connect(ctx); err != nil {
		return err
	}
	path := fmt.Sprintf("/v1/partitions/%d/sends/%s/%s/discard", partition, url.PathEscape(module), url.PathEscape(handler))
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: path, id: c.NewCommandID()}, &struct{}{})
}
