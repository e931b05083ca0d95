package client

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
)

const (
	// maxUnpagedStatementBytes is the most that a node accepts in one request.
	maxUnpagedStatementBytes = 32 << 20
	// A page ends once its payments have statementPageBytes.
	statementPageBytes = 4 << 20
)

// statementPage leaves the validation of its fields to the node.
type statementPage struct {
	Since        json.RawMessage   `json:"since"`
	Until        json.RawMessage   `json:"until"`
	PaymentCount json.RawMessage   `json:"payment_count"`
	Payments     []json.RawMessage `json:"payments"`
	NextCursor   string            `json:"next_cursor"`
}

// postStatementPages sends all pages to one node, which joins them.
func (c *Client) postStatementPages(ctx context.Context, path string, page statementPage) error {
	if err := c.Connect(ctx); err != nil {
		return err
	}
	destination := cmp.Or(c.router.selectNode(nil), c.router.seeds[0])
	uploadID, remaining := c.NewCommandID().String(), page.Payments
	for {
		call := httpCall{
			method: http.MethodPost, path: path + "?cursor=" + page.NextCursor, nodeURL: destination.url, id: c.NewCommandID(),
		}
		count := 0
		for byteCount := 0; count < len(remaining) && byteCount < statementPageBytes; count++ {
			byteCount += len(remaining[count])
		}
		if page.Payments, remaining, page.NextCursor = remaining[:count], remaining[count:], ""; len(remaining) > 0 {
			page.NextCursor = uploadID + "-" + strconv.Itoa(len(remaining))
		}
		var err error
		if call.body, err = json.Marshal(page); err == nil {
			err = c.callHTTP(ctx, call, &struct{}{})
		}
		if err != nil || len(remaining) == 0 {
			return err
		}
	}
}
