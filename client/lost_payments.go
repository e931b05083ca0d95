package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// PaymentHold says that a partition makes no call to a gateway until the
// gateway's payments have been matched against the history.
type PaymentHold struct {
	// Since is the time after which commands may have paid and then been lost.
	Since time.Time `json:"since"`
	// Causes is empty unless the hold is manual: it then ends only after [Client.ReleaseHold]. A cause is
	// "earlier_cut", "new_archive", "accepted_loss", "earlier_protocol", "unreadable_history" or "lost_payment".
	Causes []string  `json:"causes,omitempty"`
	Stage  HoldStage `json:"stage"`
	// RefusesCommands is true while the partition takes no new command, until the lost decisions are listed and no lost deployment is open.
	RefusesCommands bool `json:"refuses_commands"`
	// NeedsStatement is true if the comparison cannot use the gateway's listing. See [Client.SupplyStatement].
	NeedsStatement bool `json:"needs_statement"`
	// A statement must cover the period from StatementSince to StatementUntil.
	StatementSince time.Time `json:"statement_since"`
	StatementUntil time.Time `json:"statement_until"`
}

// HoldStage is the progress of a hold. Only a manual hold leaves the first.
type HoldStage string

const (
	// HoldComparing means that the gateway's payments have not been compared with the history yet.
	HoldComparing HoldStage = "comparing"
	// HoldAwaitingRelease means that [Client.ListLostPayments] is complete.
	HoldAwaitingRelease HoldStage = "awaiting_release"
	// HoldReleasing means that lost-payment handlers run. The hold ends once no lost payment is open.
	HoldReleasing HoldStage = "releasing"
)

// HoldRelease is an operator's request to end a hold.
type HoldRelease struct {
	// OriginalArchive attests that the archive is no older copy. It replaces a statement, unless the hold is manual.
	OriginalArchive bool   `json:"original_archive,omitempty"`
	Note            string `json:"note,omitempty"`
}

// LostPayment is a payment at a gateway that the cluster's history lacks, has with another body, or has declined.
type LostPayment struct {
	Gateway string `json:"gateway"`
	Key     string `json:"key"`
	// Body is the gateway's.
	Body         json.RawMessage `json:"body"`
	HasOtherBody bool            `json:"has_other_body"`
	// State is "open", which keeps payments held, "accepted" by the module, "resubmitted" or "overridden".
	// A decision is "open" while it needs a remedy, and otherwise "decision".
	State string `json:"state"`
	// IsDecision is true if the record is no payment. Key then has the form
	// "action:target@time", and Body describes an operator's decision that the history lacks.
	IsDecision bool `json:"is_decision"`
	// Detail says why an open payment has not been accepted, or names the remedy of an open decision.
	Detail       string `json:"detail,omitempty"`
	Acknowledged bool   `json:"acknowledged"`
}

// LostPaymentPage is one page of lost payments, in order of key. NextCursor is empty on the last.
type LostPaymentPage struct {
	Payments   []LostPayment `json:"payments"`
	NextCursor string        `json:"next_cursor,omitempty"`
}

// MaxAcknowledgedKeyCount bounds Acknowledgement.Keys.
const MaxAcknowledgedKeyCount = 1000

// Acknowledgement is an operator's statement to have dealt with lost payments.
type Acknowledgement struct {
	Keys []string `json:"keys"`
	// Booked is required if one of the payments is open. It states that the module's state already accounts for it.
	Booked bool   `json:"booked,omitempty"`
	Note   string `json:"note,omitempty"`
}

func formatGatewayPath(gateway, suffix string) string {
	return "/v1/gateways/" + url.PathEscape(gateway) + suffix
}

// ListLostPayments returns the page at cursor, which is empty for the first. An empty gateway selects all.
func (c *Client) ListLostPayments(ctx context.Context, gateway, cursor string) (page LostPaymentPage, err error) {
	path := formatGatewayPath(gateway, "/lost-payments?cursor="+url.QueryEscape(cursor))
	if gateway == "" {
		path = "/v1/lost-payments?cursor=" + url.QueryEscape(cursor)
	}
	err = c.callHTTP(ctx, httpCall{method: http.MethodGet, path: path}, &page)
	return page, err
}

// AcknowledgeLostPayments commits acknowledgement for all of its keys, or for none.
func (c *Client) AcknowledgeLostPayments(ctx context.Context, gateway string, acknowledgement Acknowledgement) error {
	body, err := json.Marshal(acknowledgement)
	if err != nil {
		return err
	}
	return c.postToGateway(ctx, formatGatewayPath(gateway, "/lost-payments/acknowledge"), body)
}

// ReleaseHold returns once the request is recorded, or if there is no hold. The lost-payment handlers and the release follow.
func (c *Client) ReleaseHold(ctx context.Context, gateway string, release HoldRelease) error {
	body, err := json.Marshal(release)
	if err != nil {
		return err
	}
	return c.postToGateway(ctx, formatGatewayPath(gateway, "/release"), body)
}

// SupplyStatement gives one node the complete JSON listing of a gateway whose payments
// are held. It returns once the hold cannot end without it; the matching follows.
func (c *Client) SupplyStatement(ctx context.Context, gateway string, statement []byte) error {
	path := formatGatewayPath(gateway, "/statement")
	var page statementPage
	err := json.Unmarshal(bytes.TrimPrefix(statement, []byte("\uFEFF")), &page)
	switch isPaged := len(statement) > maxUnpagedStatementBytes; {
	case page.NextCursor != "", err != nil && isPaged: // A node would keep a first page, and match nothing.
		return newError(CodeInvalidRequest, "statement: expected one complete JSON listing, without next_cursor")
	case isPaged:
		return c.postStatementPages(ctx, path, page)
	}
	return c.postToGateway(ctx, path, statement)
}

func (c *Client) postToGateway(ctx context.Context, path string, body []byte) error {
	if err := c.Connect(ctx); err != nil {
		return err
	}
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: path, id: c.NewCommandID(), body: body}, &struct{}{})
}
