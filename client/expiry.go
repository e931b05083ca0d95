package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// ExpirySetting is the body of a request that sets the retention of a module's rows on one partition.
type ExpirySetting struct {
	// RetentionSeconds of 0 stops the floor and the deletions. The floor stays in force.
	RetentionSeconds int64 `json:"retention_seconds"`
	// MaxFloor is required with a retention. The floor jumps to the log time less the retention, but not beyond
	// MaxFloor, so that a wrong clock on the leader deletes nothing that the caller did not expect.
	MaxFloor time.Time `json:"max_floor,omitzero"`
}

// Expiry describes one module's expiry on one partition.
type Expiry struct {
	Module string `json:"module"`
	// RetentionSeconds is 0 if the partition deletes nothing by itself.
	RetentionSeconds int64 `json:"retention_seconds"`
	// Floor only rises. Rows below it may have been deleted.
	Floor time.Time `json:"floor"`
	// UndatedTime is the time of the rows and effect keys that have none.
	UndatedTime time.Time `json:"undated_time"`
	// NextPass is absent during a pass.
	NextPass        time.Time `json:"next_pass,omitzero"`
	PassCount       uint64    `json:"pass_count"`
	ExpiredRowCount uint64    `json:"expired_row_count"`
	ExpiredKeyCount uint64    `json:"expired_key_count"`
	// KeptRowCount counts the rows below the floor that the last pass has left. The handler has failed for FailedRowCount of them.
	KeptRowCount   uint64 `json:"kept_row_count"`
	FailedRowCount uint64 `json:"failed_row_count"`
}

// SetExpiry applies setting to module on partition, and begins a pass. It needs the role admin, and returns once a restore would keep it.
func (c *Client) SetExpiry(ctx context.Context, partition int, module string, setting ExpirySetting) error {
	if err := c.Connect(ctx); err != nil {
		return err
	}
	body, err := json.Marshal(setting)
	if err != nil {
		return err
	}
	path := fmt.Sprintf("/v1/partitions/%d/expiry/%s", partition, url.PathEscape(module))
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: path, id: c.NewCommandID(), body: body}, &struct{}{})
}
