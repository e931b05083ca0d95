package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// SendQueue counts one partition's sent commands and timers.
type SendQueue struct {
	// QueuedCount includes the timers, also cancelled ones until they are due.
	QueuedCount uint64 `json:"queued_count"`
	QueuedBytes uint64 `json:"queued_bytes"`
	// NextDue is a time before which no queued command is due for its first run. It is zero if none is queued.
	NextDue time.Time `json:"next_due,omitzero"`
	// DiscardedCount are the blocked and failed commands that an operator has dropped.
	DiscardedCount uint64 `json:"discarded_count"`
	// BlockedCount are the queued commands that no deployed version can run yet, or whose caller is held.
	BlockedCount  uint64 `json:"blocked_count"`
	BlockedReason string `json:"blocked_reason,omitempty"`
	// FailedCount are the queued commands whose last run ended in a panic, an error or an exhausted limit,
	// and the retries in flight.
	FailedCount uint64 `json:"failed_count"`
	// ExecutedCount are the sent commands that have committed with their home on
	// this partition. It includes RejectedCount, those that their handler rejected.
	ExecutedCount uint64 `json:"executed_count"`
	RejectedCount uint64 `json:"rejected_count"`
}

// FailedSend is a sent command that waits for a retry, or whose retry is in flight. NextTryAt has then passed.
type FailedSend struct {
	Partition int       `json:"partition"`
	CommandID CommandID `json:"command_id"`
	// SenderModule is empty if the command was sent under protocol version 1.
	SenderModule string `json:"sender_module,omitempty"`
	Module       string `json:"module"`
	Handler      string `json:"handler"`
	// Home is empty until a version of Module has taken the command.
	Home string `json:"home,omitempty"`
	// Code is a rejection code of the runtime, "blocked" or "send_queue_full". It and Message describe the last try.
	Code          string    `json:"code"`
	Message       string    `json:"message"`
	TryCount      uint64    `json:"try_count"`
	FirstFailedAt time.Time `json:"first_failed_at"`
	NextTryAt     time.Time `json:"next_try_at"`
}

// FailedSendPage is a result of ListFailedSends. NextCursor is empty on the last page.
type FailedSendPage struct {
	Sends      []FailedSend `json:"sends"`
	NextCursor string       `json:"next_cursor,omitempty"`
}

// ListFailedSends returns a page of partition's blocked and failed sends. The first page has an empty cursor.
// A send that is being retried may be on several pages. Below protocol 3, it may be on none.
func (c *Client) ListFailedSends(ctx context.Context, partition int, cursor string) (page FailedSendPage, err error) {
	path := fmt.Sprintf("/v1/partitions/%d/sends?cursor=%s", partition, url.QueryEscape(cursor))
	err = c.callHTTP(ctx, httpCall{method: http.MethodGet, path: path}, &page)
	return page, err
}

// DiscardBlockedSends makes partition drop the sends to a module's handler that are blocked or have failed.
// Sends that fail later are kept. Retries run it once. Call it for every partition: a deployment can move a send.
// Below protocol 3, it fails with CodeNotFound if the partition has no such send.
// It waits for the sends that are being retried, which may commit, and fails with CodeOutcomeUnknown if they stay undecided.
func (c *Client) DiscardBlockedSends(ctx context.Context, partition int, module, handler string) error {
	return c.postSendDiscard(ctx, FailedSend{Partition: partition, Module: module, Handler: handler}, "")
}

// DiscardFailedSend drops one result of ListFailedSends. It fails with CodeNotFound if a retry commits it first.
func (c *Client) DiscardFailedSend(ctx context.Context, send FailedSend) error {
	return c.postSendDiscard(ctx, send, "/"+send.CommandID.String())
}

func (c *Client) postSendDiscard(ctx context.Context, target FailedSend, idSegment string) error {
	if err := c.Connect(ctx); err != nil {
		return err
	}
	path := fmt.Sprintf("/v1/partitions/%d/sends/%s/%s%s/discard",
		target.Partition, url.PathEscape(target.Module), url.PathEscape(target.Handler), idSegment)
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: path, id: c.NewCommandID()}, &struct{}{})
}
