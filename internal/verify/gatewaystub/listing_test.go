package gatewaystub_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func TestListingHasEveryPaymentOfItsPeriod(t *testing.T) {
	bank, start := gatewaystub.NewBank(&gatewaystub.MemoryLog{}, rand.New(rand.NewPCG(1, 2))), time.Unix(1e9, 0)
	var expectedKeys []string
	for second := range 3000 {
		bank.Settings.DeclinePercent = float64(second % 2 * 100)
		key, now := strconv.Itoa(second), start.Add(time.Duration(second)*time.Second)
		call := gatewaystub.ParseRequest(gatewaystub.Request{Key: key, Body: fmt.Appendf(nil, `{"second":%d}`, second)})
		bank.BeginCall(call, now)
		_, err := bank.FinishCall(call, now)
		if require.NoError(t, err); second%2 == 0 && second >= 10 && second <= 2900 {
			expectedKeys = append(expectedKeys, key)
		}
	}
	until := start.Add(2900 * time.Second)
	query := url.Values{
		"since": {start.Add(10 * time.Second).Format(time.RFC3339)},
		"until": {until.Format(time.RFC3339)},
	}
	response, err := bank.ListPayments(query, until)
	require.NoError(t, err)
	require.Equal(t, http.StatusTooEarly, response.Status)

	var keys []string
	for pageCount := 0; pageCount == 0 || query.Get("cursor") != ""; pageCount++ {
		var page struct {
			PaymentCount int    `json:"payment_count"`
			NextCursor   string `json:"next_cursor"`
			Payments     []struct {
				Key  string `json:"idempotency_key"`
				Body struct{ Second int }
			}
		}
		response, err := bank.ListPayments(query, until.Add(time.Second))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(response.Body, &page))
		require.Len(t, expectedKeys, page.PaymentCount)
		for _, payment := range page.Payments {
			require.Equal(t, strconv.Itoa(payment.Body.Second), payment.Key)
			keys = append(keys, payment.Key)
		}
		query.Set("cursor", page.NextCursor)
	}
	require.Equal(t, expectedKeys, keys)
}
