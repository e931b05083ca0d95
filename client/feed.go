package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	// MaxFeedLimit bounds ChangeRequest.Limit.
	MaxFeedLimit = 10_000
	// MaxFeedWait bounds ChangeRequest.Wait.
	MaxFeedWait = time.Second
	// feedPollDelay follows a page that reaches the end of a feed, so that a busy partition's pages hold many entries.
	feedPollDelay = 25 * time.Millisecond
	// Decoding a page takes longer than fetching it, so a consumer that is behind decodes this many in parallel.
	maxPrefetchedPageCount = 3
	// feedPageTimeout extends the timeout of an attempt, for a page that is read from the archive or from disk.
	feedPageTimeout = 2 * time.Second
)

// FeedOrigin is where a consumer without a cursor begins.
type FeedOrigin string

const (
	// FeedStart is where the feed was last enabled.
	FeedStart FeedOrigin = "start"
	// FeedEnd follows every command that has been acknowledged.
	FeedEnd FeedOrigin = "end"
)

// ChangeRequest selects records of one partition's change feed.
type ChangeRequest struct {
	Partition int
	// Exactly one of Cursor and From is set.
	Cursor string
	From   FeedOrigin
	// Tables, each "entity_type/table", limits the feed to their changes and to the records that have one.
	Tables []string
	// Limit bounds the records of a page. 0 selects 1,000.
	Limit int
	// Wait is how long the partition waits for a record before it returns an empty page.
	Wait time.Duration
}

// ChangePage is a result of ReadChanges.
type ChangePage struct {
	Records []ChangeRecord `json:"records"`
	// Cursor follows Records and the records that were filtered out. The next record has NextLeafIndex.
	Cursor        string `json:"cursor"`
	NextLeafIndex uint64 `json:"next_leaf_index"`
	// RemainingCount is a lower bound of the records after Cursor.
	RemainingCount uint64 `json:"remaining_count"`
	// IsCaughtUp means that Cursor follows every command that was acknowledged before the request. Records is then empty.
	IsCaughtUp bool `json:"is_caught_up"`
}

// ChangeRecord is what one audit leaf has committed on its partition. docs/reference/feed.md describes the kinds.
type ChangeRecord struct {
	Partition int    `json:"partition"`
	LeafIndex uint64 `json:"leaf_index"`
	Epoch     uint64 `json:"epoch,string"`
	LogIndex  uint64 `json:"log_index"`
	// Cursor follows this record.
	Cursor    string    `json:"cursor"`
	Kind      string    `json:"kind"`
	Time      time.Time `json:"time"`
	CommandID CommandID `json:"command_id,omitzero"`
	// IsSent marks a command that a handler has sent, or a timer has fired.
	IsSent bool `json:"is_sent,omitzero"`
	// Caller is nil if no client has caused the run, and below protocol 4.
	Caller *Caller `json:"caller,omitzero"`
	// ReferenceVersion is the version of the reference tables that the run has read or created.
	ReferenceVersion uint64 `json:"reference_version,omitzero"`
	// Decision is the record in which the handler of a cross-partition command ran.
	Decision *LeafLocation `json:"decision,omitzero"`

	Module   string `json:"module,omitzero"`
	CodeHash Hash   `json:"code_hash,omitzero"`
	// Callees are the other modules whose handlers ran.
	Callees []FeedCallee `json:"callees,omitzero"`
	Handler string       `json:"handler,omitzero"`
	Home    string       `json:"home,omitzero"`
	// ResultError and BinaryResult replace a Result that JSON cannot hold.
	Result       json.RawMessage `json:"result,omitzero"`
	ResultError  string          `json:"result_error,omitzero"`
	BinaryResult []byte          `json:"result_base64,omitzero"`
	Rejection    *Rejection      `json:"rejection,omitzero"`
	EffectResult *FeedEffect     `json:"effect_result,omitzero"`

	Sends   []FeedSend   `json:"sends,omitzero"`
	Changes []RowChange  `json:"changes"`
	Effects []FeedEffect `json:"effects,omitzero"`
	Timers  []FeedTimer  `json:"timers,omitzero"`
}

// FeedCallee is a version that a handler has called.
type FeedCallee struct {
	Module   string `json:"module"`
	CodeHash Hash   `json:"code_hash"`
}

// LeafLocation names an audit leaf, and so a ChangeRecord.
type LeafLocation struct {
	Partition int    `json:"partition"`
	LeafIndex uint64 `json:"leaf_index"`
}

// RowChange is a row after a write, or in an export.
type RowChange struct {
	Module     string `json:"module"`
	EntityType string `json:"entity_type"`
	EntityID   string `json:"entity_id"`
	Table      string `json:"table"`
	// BinaryKey replaces a Key that is not valid UTF-8.
	Key       string `json:"key"`
	BinaryKey []byte `json:"key_base64,omitzero"`
	IsDeleted bool   `json:"is_deleted,omitzero"`
	// RowError and BinaryRow replace a Row that JSON cannot hold.
	Row       json.RawMessage `json:"row,omitzero"`
	RowError  string          `json:"row_error,omitzero"`
	BinaryRow []byte          `json:"row_base64,omitzero"`
}

// FeedEffect is an intent that was emitted or, with Outcome, its result.
type FeedEffect struct {
	Effect     string `json:"effect"`
	EntityType string `json:"entity_type"`
	EntityID   string `json:"entity_id"`
	// Key is the idempotency key that the gateway receives.
	Key     string `json:"key"`
	Outcome string `json:"outcome,omitzero"`
}

// FeedSend is a command that a handler has sent. Its run is a later record with the same CommandID.
type FeedSend struct {
	CommandID CommandID `json:"command_id,omitzero"`
	Module    string    `json:"module,omitzero"`
	Handler   string    `json:"handler,omitzero"`
}

// FeedTimer is a timer that was set or cancelled.
type FeedTimer struct {
	EntityType  string    `json:"entity_type"`
	EntityID    string    `json:"entity_id"`
	Timer       string    `json:"timer"`
	Key         string    `json:"key"`
	BinaryKey   []byte    `json:"key_base64,omitzero"`
	IsCancelled bool      `json:"is_cancelled,omitzero"`
	DueAt       time.Time `json:"due_at,omitzero"`
	FeedSend
}

// RowPage is a part of an export. It may be empty.
type RowPage struct {
	Rows []RowChange `json:"rows"`
	// The rows are those after TreeSize leaves. The last page always has it.
	TreeSize uint64 `json:"tree_size,omitzero"`
	// Cursor continues the feed from there. The last page has it unless the feed is disabled.
	Cursor string `json:"cursor,omitzero"`
	// NextPageToken is empty on the last page.
	NextPageToken string `json:"next_page_token,omitzero"`
}

// SetFeedEnabled makes partition record its changes from now on, or stop that. It needs the role admin.
// Enabling an enabled feed changes nothing. Disabling it invalidates its cursors.
func (c *Client) SetFeedEnabled(ctx context.Context, partition int, isEnabled bool) error {
	if err := c.Connect(ctx); err != nil {
		return err
	}
	action := "disable"
	if isEnabled {
		action = "enable"
	}
	path := fmt.Sprintf("/v1/partitions/%d/feed/%s", partition, action)
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: path, id: c.NewCommandID()}, &struct{}{})
}

// largeDocument selects the faster decoder for target, and keeps the body.
type largeDocument struct {
	target any
	body   []byte
}

func decodeDocument(body []byte, target any) error {
	if large, isLarge := target.(*largeDocument); isLarge {
		large.body = body
		// A node repeats no name, and the check for that is costly.
		return jsonv2.Unmarshal(body, large.target, jsontext.AllowDuplicateNames(true))
	}
	return json.Unmarshal(body, target)
}

func (c *Client) fetchPage(ctx context.Context, path string, wait time.Duration, target any) (body []byte, err error) {
	document := &largeDocument{target: target}
	call := httpCall{method: http.MethodGet, path: path, extraTimeout: wait + feedPageTimeout, isDownload: true}
	err = c.callHTTP(ctx, call, document)
	return document.body, err
}

func (c *Client) fetchChanges(ctx context.Context, request ChangeRequest, target any) (body []byte, err error) {
	query := url.Values{"table": request.Tables, "wait_ms": {strconv.FormatInt(request.Wait.Milliseconds(), 10)}}
	if request.Cursor != "" {
		query.Set("cursor", request.Cursor)
	}
	if request.From != "" {
		query.Set("from", string(request.From))
	}
	if request.Limit != 0 {
		query.Set("limit", strconv.Itoa(request.Limit))
	}
	path := fmt.Sprintf("/v1/partitions/%d/feed?%s", request.Partition, query.Encode())
	return c.fetchPage(ctx, path, max(request.Wait, 0), target)
}

// ReadChanges returns the next page of a partition's change feed. It fails with CodeCursorLost if the
// feed does not continue from request.Cursor; the consumer must then replace its copy with ExportRows.
func (c *Client) ReadChanges(ctx context.Context, request ChangeRequest) (*ChangePage, error) {
	page := &ChangePage{}
	if _, err := c.fetchChanges(ctx, request, page); err != nil {
		return nil, err
	}
	return page, nil
}

// pageEnd is the part of a ChangePage that the next request depends on.
type pageEnd struct {
	Cursor         string `json:"cursor"`
	RemainingCount uint64 `json:"remaining_count"`
}

// decodeInBackground returns a function that waits for the page in body.
func decodeInBackground(body []byte) func() (*ChangePage, error) {
	getPage := sync.OnceValues(func() (*ChangePage, error) {
		page := &ChangePage{}
		if err := decodeDocument(body, &largeDocument{target: page}); err != nil {
			return nil, fmt.Errorf("decode a page of the change feed: %w", err)
		}
		return page, nil
	})
	go func() { _, _ = getPage() }()
	return getPage
}

// FollowChanges yields page after page, empty ones too, until ctx ends. It ignores request.Wait.
// After an error it continues from the same cursor if the code is retryable, and otherwise ends.
func (c *Client) FollowChanges(ctx context.Context, request ChangeRequest) iter.Seq2[*ChangePage, error] {
	return func(yield func(*ChangePage, error) bool) {
		next := request
		var decoding []func() (*ChangePage, error)
		for next.Wait = 0; ; {
			var end pageEnd
			body, err := c.fetchChanges(ctx, next, &end)
			if err == nil {
				next.Cursor, next.From, next.Wait = end.Cursor, "", MaxFeedWait
				decoding = append(decoding, decodeInBackground(body))
			}
			isBehind := err == nil && end.RemainingCount > 0
			for ; len(decoding) > maxPrefetchedPageCount || len(decoding) > 0 && !isBehind; decoding = decoding[1:] {
				if page, err := decoding[0](); !yield(page, err) || err != nil {
					return
				}
			}
			if err != nil && (!yield(nil, err) || !GetCode(err).IsRetryable() || ctx.Err() != nil || c.lifetime.Err() != nil) {
				return
			}
			if !isBehind {
				delay.SleepFor(ctx, feedPollDelay)
			}
		}
	}
}

// ExportRows yields the rows that tables, each "entity_type/table", have at one position of partition,
// and then at most one error. After CodeCursorLost, discard the rows and export again.
func (c *Client) ExportRows(ctx context.Context, partition int, tables ...string) iter.Seq2[*RowPage, error] {
	return func(yield func(*RowPage, error) bool) {
		for query := (url.Values{"table": tables}); ; {
			page, path := &RowPage{}, fmt.Sprintf("/v1/partitions/%d/rows?%s", partition, query.Encode())
			if _, err := c.fetchPage(ctx, path, 0, page); err != nil {
				yield(nil, err)
				return
			}
			if !yield(page, nil) || page.NextPageToken == "" {
				return
			}
			query = url.Values{"page_token": {page.NextPageToken}}
		}
	}
}
