package matching

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	// ClockMargin is how far a gateway's clock may be behind the cluster's.
	ClockMargin = time.Minute
	// clockSkewMargin exceeds the difference between two nodes' clocks, and between two partitions' log times.
	clockSkewMargin = time.Second

	maxKeyBytes = 255
)

// GetSettlingTime returns the time after which every call of a deposed leader is past its Not-After.
func GetSettlingTime(gateway *config.Gateway) time.Duration {
	return executor.SendLeaseDuration + time.Duration(gateway.RequestTimeout) + clockSkewMargin
}

// Statement is one page of a gateway's listing, or a whole listing that an operator supplies.
type Statement struct {
	// The listing has every payment from Since to Until, by the gateway's clock.
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
	// PaymentCount counts the payments of all pages.
	PaymentCount *int      `json:"payment_count"`
	Payments     []Payment `json:"payments"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`

	// digest is set by Matcher.SupplyStatement.
	digest []byte
}

// Payment is a request that moved money.
type Payment struct {
	Key  string          `json:"idempotency_key"`
	Body json.RawMessage `json:"body"`
}

// getSinceUnixNanos requires that s begins before the present.
func (s *Statement) getSinceUnixNanos() int64 {
	if s.Since.Unix() < 0 {
		return 0 // UnixNano may overflow.
	}
	return s.Since.UnixNano()
}

// period is inclusive.
type period struct{ sinceUnixNanos, untilUnixNanos int64 }

func (p period) String() string {
	return formatTime(p.sinceUnixNanos) + " to " + formatTime(p.untilUnixNanos)
}

func (p period) covers(other period) bool {
	return p.sinceUnixNanos <= other.sinceUnixNanos && p.untilUnixNanos >= other.untilUnixNanos
}

// isEquivalent reports whether both are nil, or have the same payments and start.
func (s *Statement) isEquivalent(other *Statement) bool {
	return s == other || s != nil && other != nil && bytes.Equal(s.digest, other.digest) && s.Since.Equal(other.Since)
}

func formatTime(unixNanos int64) string {
	return time.Unix(0, unixNanos).UTC().Format(time.RFC3339Nano)
}

// parsePage's errors never quote a body.
func parsePage(encoded []byte) (*Statement, error) {
	page := &Statement{}
	if err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\uFEFF")), page); err != nil {
		if typeError, isType := errors.AsType[*json.UnmarshalTypeError](err); isType {
			return nil, fmt.Errorf("field %s has the wrong type", typeError.Field)
		} else if syntaxError, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
			return nil, fmt.Errorf("invalid or truncated JSON at byte %d", syntaxError.Offset)
		}
		return nil, errors.New("since and until must be RFC 3339 times")
	}
	if page.Since.IsZero() || page.Until.IsZero() || page.PaymentCount == nil {
		return nil, errors.New("expected the fields since, until and payment_count")
	}
	for index, payment := range page.Payments {
		if payment.Key == "" || len(payment.Key) > maxKeyBytes {
			return nil, fmt.Errorf(
				"payments[%d].idempotency_key has %d bytes, expected 1 to %d",
				index,
				len(payment.Key),
				maxKeyBytes,
			)
		}
		if len(payment.Body) == 0 || payment.Body[0] != '{' {
			return nil, fmt.Errorf("payments[%d].body is not a JSON object", index)
		}
		page.Payments[index].Body = wire.AbridgePaymentBody(payment.Body)
	}
	return page, nil
}

// ParseStatement returns an error unless encoded is a complete listing.
func ParseStatement(encoded []byte) (*Statement, error) {
	statement, isComplete, err := new(Upload).AddPage("", encoded)
	if err == nil && !isComplete {
		err = errors.New("next_cursor is set, expected a complete listing")
	}
	return statement, err
}

// checkCount checks the count of payments in all pages up to s.
func (s *Statement) checkCount(count int) error {
	if count > *s.PaymentCount || s.NextCursor == "" && count < *s.PaymentCount {
		return fmt.Errorf("the listing has %d payments, but payment_count is %d", count, *s.PaymentCount)
	}
	if s.NextCursor != "" && len(s.Payments) == 0 {
		return errors.New("a page without payments has a next_cursor")
	}
	return nil
}

func (s *Statement) checkPeriod(required period, nowUnixNanos int64) error {
	if s.Since.After(time.Unix(0, required.sinceUnixNanos)) || s.Until.Before(time.Unix(0, required.untilUnixNanos)) {
		return fmt.Errorf("the listing covers %s to %s, expected at least %s to %s", s.Since.Format(time.RFC3339Nano),
			s.Until.Format(time.RFC3339Nano), formatTime(required.sinceUnixNanos), formatTime(required.untilUnixNanos))
	}
	if nowUnixNanos < required.untilUnixNanos {
		return fmt.Errorf(
			"calls may be in flight until %s, expected a listing made after that",
			formatTime(required.untilUnixNanos),
		)
	}
	return nil
}
