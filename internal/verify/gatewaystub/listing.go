package gatewaystub

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"time"
)

const (
	// PaymentsPath lists the payouts that moved money or were accepted.
	PaymentsPath = "/v1/payments"

	// A page ends at either bound.
	maxPagePaymentCount = 1000
	maxPageBytes        = 1 << 20
)

// paymentList holds the calls that moved money, oldest first, without pointers.
type paymentList struct {
	payments []payment
	// keys is the concatenation of their keys.
	keys []byte
	// hasWithdrawn is true if any payment is withdrawn.
	hasWithdrawn bool
}

type payment struct {
	// unixNanos never decreases, even if the clock steps back.
	unixNanos        int64
	keyStart, keyEnd int
	body             Location
	// isWithdrawn is true if the payout was accepted, and then declined or returned.
	isWithdrawn bool
}

func (l *paymentList) addPayment(call *Call, body Location) {
	added := payment{call.Time.UnixNano(), len(l.keys), len(l.keys) + len(call.Key), body, false}
	if len(l.payments) > 0 {
		added.unixNanos = max(added.unixNanos, l.payments[len(l.payments)-1].unixNanos)
	}
	l.payments, l.keys = append(l.payments, added), append(l.keys, call.Key...)
}

// withdrawPayment takes the time and the body of an accepted call.
func (l *paymentList) withdrawPayment(unixNanos int64, body Location) {
	later := l.payments[l.countBefore(time.Unix(0, unixNanos)):]
	if index := slices.IndexFunc(later, func(listed payment) bool { return listed.body == body }); index >= 0 {
		later[index].isWithdrawn, l.hasWithdrawn = true, true
	}
}

// countBefore counts the payments before instant.
func (l *paymentList) countBefore(instant time.Time) int {
	return sort.Search(
		len(l.payments),
		func(index int) bool { return !time.Unix(0, l.payments[index].unixNanos).Before(instant) },
	)
}

type listedPayment struct {
	Key  string          `json:"idempotency_key"`
	Body json.RawMessage `json:"body"`
}

type paymentPage struct {
	Since        time.Time       `json:"since"`
	Until        time.Time       `json:"until"`
	PaymentCount int             `json:"payment_count"`
	Payments     []listedPayment `json:"payments"`
	NextCursor   string          `json:"next_cursor,omitempty"`
}

// ListPayments answers a query with since, until and, after the first page, cursor. An error is a failure to read the
// log.
func (b *Bank) ListPayments(query url.Values, now time.Time) (Response, error) {
	since, sinceErr := time.Parse(time.RFC3339, query.Get("since"))
	until, untilErr := time.Parse(time.RFC3339, query.Get("until"))
	offset, cursorErr := strconv.ParseUint("0"+query.Get("cursor"), 10, 31)
	isValid := sinceErr == nil && untilErr == nil && cursorErr == nil && !until.Before(since)
	switch {
	case b.Settings.Down:
		return Response{Status: http.StatusServiceUnavailable, Body: []byte(`{"status":"down"}`)}, nil
	case !isValid:
		body := `{"status":"invalid","detail":"expected ordered RFC 3339 since and until, and a valid cursor"}`
		return Response{Status: http.StatusBadRequest, Body: []byte(body)}, nil
	case !until.Before(now):
		return Response{
			Status: http.StatusTooEarly,
			Body:   []byte(`{"status":"invalid","detail":"until is in the future"}`),
		}, nil
	}
	payments := b.payments.payments[b.payments.countBefore(since):b.payments.countBefore(until.Add(1))]
	if b.payments.hasWithdrawn {
		payments = slices.DeleteFunc(slices.Clone(payments), func(listed payment) bool { return listed.isWithdrawn })
	}
	header := paymentPage{Since: since, Until: until, PaymentCount: len(payments)}
	payments = payments[min(int(offset), len(payments)):]
	var locations []Location
	for byteCount := 0; len(locations) < min(len(payments), maxPagePaymentCount) && byteCount < maxPageBytes; {
		body := payments[len(locations)].body
		locations, byteCount = append(locations, body), byteCount+int(body.Length)
	}
	if len(locations) < len(payments) {
		header.NextCursor = strconv.Itoa(int(offset) + len(locations))
	}
	bodies, err := b.log.ReadBodies(locations)
	if err != nil {
		return Response{}, err
	}
	return Response{Status: http.StatusOK, Body: b.payments.encodePage(header, payments, bodies)}, nil
}

// encodePage takes the bodies of the first payments. They are compact JSON already, which json.Marshal would check again.
func (l *paymentList) encodePage(header paymentPage, payments []payment, bodies [][]byte) []byte {
	const paymentOverheadBytes = 64
	byteCount := 0
	for _, body := range bodies {
		byteCount += len(body) + paymentOverheadBytes
	}
	page := fmt.Appendf(make([]byte, 0, byteCount), `{"since":%q,"until":%q,"payment_count":%d,"payments":[`,
		header.Since.Format(time.RFC3339Nano), header.Until.Format(time.RFC3339Nano), header.PaymentCount)
	for index, body := range bodies {
		if index > 0 {
			page = append(page, ',')
		}
		page = appendJSONString(append(page, `{"idempotency_key":`...), string(l.keys[payments[index].keyStart:payments[index].keyEnd]))
		page = append(append(append(page, `,"body":`...), body...), '}')
	}
	if page = append(page, ']'); header.NextCursor != "" {
		page = fmt.Appendf(page, `,"next_cursor":%q`, header.NextCursor)
	}
	return append(page, '}')
}

func (s *server) handleListing(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	response, err := s.bank.ListPayments(request.URL.Query(), time.Now())
	s.mutex.Unlock()
	if err != nil {
		http.Error(writer, "cannot read the call log", http.StatusInternalServerError)
		return
	}
	if response.Status == http.StatusOK && !s.shards.isLocalRequest(request) {
		if response.Body, err = s.shards.listPayments(request.Context(), request.URL.Query()); err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(response.Status)
	_, _ = writer.Write(response.Body)
}
