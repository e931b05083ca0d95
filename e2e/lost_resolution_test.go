//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
)

// waitForLostRecord waits for the end of the comparison, and returns the line of "effects lost" that contains text.
func (n *nightlyTest) waitForLostRecord(text string) (lost client.LostPayment) {
	waitUntil(n.T, func() error {
		result := n.run(0, "effects", "lost", "--json")
		for line := range strings.Lines(result.stdout) {
			if strings.Contains(line, text) && !strings.Contains(result.stderr, "has not been matched") {
				return json.Unmarshal([]byte(line), &lost)
			}
		}
		return fmt.Errorf("the output is %q, expected a line with %q", result.stdout+result.stderr, text)
	})
	return lost
}

func TestRestoreDoesNotRepeatATransferThatWasPaidByOtherMeans(t *testing.T) {
	var (
		stubURL    atomic.Pointer[url.URL]
		isRefusing atomic.Bool
	)
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL = stubURL.Load() }}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isRefusing.Load() {
			w.WriteHeader(http.StatusBadRequest)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	n := startNightlyTestWithConfig(t, func(node *config.Node) {
		gateway := &node.Cluster.Gateways[0]
		parsedURL, err := url.Parse(gateway.URL)
		require.NoError(t, err)
		stubURL.CompareAndSwap(nil, parsedURL) // The nodes share one list of gateways.
		gateway.URL, gateway.BulkURL = server.URL, ""
	})
	n.createBackup()
	isRefusing.Store(true)
	n.runTransfer("2027-01-01")
	var intent struct{ Key string }
	require.NoError(t, json.Unmarshal([]byte(n.waitForReviews()), &intent))
	n.run(0, "effects", "resolve", intent.Key, "applied")
	isRefusing.Store(false)

	n.restoreToOwnNodes()
	n.addClaim("C", 500)
	n.runTransfer("2027-01-02")
	decision := n.waitForLostRecord("resolve_applied:" + intent.Key)
	n.run(1, "effects", "acknowledge", decision.Key)
	require.Contains(t, n.run(1, "effects", "release").stderr, "are open")

	var body struct{ Payment json.RawMessage }
	require.NoError(t, json.Unmarshal(decision.Body, &body))
	require.JSONEq(t, `{"provider_id": "r01/P", "claim_ids": ["A", "B"], "amount_cents": 8000}`, string(body.Payment))
	payments := []map[string]any{{"idempotency_key": intent.Key, "body": body.Payment}}
	n.run(0, "effects", "match", n.writeStatement(time.Now().Add(-time.Hour), 1, payments))
	n.releaseAndDecline()
	n.run(0, "effects", "acknowledge", decision.Key)
	n.requireLostTransfer(false)
	n.runTransfer("2027-01-03")
	n.waitForReviews()
	_, bankCents := n.listPayments()
	require.Equal(t, 500, bankCents)
}
