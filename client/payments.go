package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// Payment is an intent of an effect whose payments finish later, without its payload. It is listed until 7 days after its last status.
type Payment struct {
	Partition int    `json:"partition"`
	Gateway   string `json:"gateway"`
	// Key is the idempotency key that the gateway receives.
	Key       string    `json:"key"`
	Effect    string    `json:"effect"`
	Entity    string    `json:"entity"`
	CreatedAt time.Time `json:"created_at"`
	LeafIndex uint64    `json:"leaf_index"`
	// Status is pending, accepted, applied, declined, returned or final. A review does not change it.
	Status    string    `json:"status"`
	ChangedAt time.Time `json:"changed_at"`
	// AnnouncedStatus is set if an event has stated a later status, which no look-up has confirmed yet.
	AnnouncedStatus string `json:"announced_status,omitempty"`
	// NextLookupAt is zero while the intent is pending or needs review, and once the gateway cannot change Status.
	NextLookupAt time.Time `json:"next_lookup_at,omitzero"`
	// UnconfirmedSince is set while look-ups confirm nothing, and Detail says why.
	UnconfirmedSince time.Time `json:"unconfirmed_since,omitzero"`
	Detail           string    `json:"detail,omitempty"`
}

// PaymentFilter selects a page of the payments of one partition and gateway.
type PaymentFilter struct {
	Partition int
	Gateway   string
	// FirstKey is the least key. For the next page, append "0" to the last key.
	FirstKey string
	// Limit is at most 1,000; 0 selects 100. Only an empty page is the last.
	Limit int
}

// ListPayments returns payments that finish later, in the order of their keys.
func (c *Client) ListPayments(ctx context.Context, filter PaymentFilter) ([]Payment, error) {
	path := fmt.Sprintf("/v1/partitions/%d/payments?gateway=%s&first_key=%s&limit=%d",
		filter.Partition, url.QueryEscape(filter.Gateway), url.QueryEscape(filter.FirstKey), filter.Limit)
	var list struct{ Payments []Payment }
	err := c.callHTTP(ctx, httpCall{method: http.MethodGet, path: path}, &list)
	return list.Payments, err
}
