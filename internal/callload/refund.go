package callload

import (
	"encoding/json"
	"fmt"

	"github.com/nivara-health/quorate/internal/testmodules/calls"
)

// Refund is the payload of the intent that books emits when orders/refund_order calls it.
// Each refund needs a book of its own, to which its callback adds AmountCents.
type Refund struct {
	BookID      string `json:"book_id"`
	AmountCents int64  `json:"amount_cents"`
}

// ParseRefund returns nil for the body of another effect.
func ParseRefund(body []byte) *Refund {
	parsed := &Refund{}
	if json.Unmarshal(body, parsed) != nil || parsed.BookID == "" {
		return nil
	}
	return parsed
}

// FormatRequest returns the request of refund_order.
func (r Refund) FormatRequest(orderID string, fault calls.Fault) string {
	return fmt.Sprintf(`{"order_id":%q,"book_id":%q,"amount_cents":%d,"wallet_id":"","second_wallet_id":"","fault":%d}`,
		orderID, r.BookID, r.AmountCents, fault)
}
