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

// waitForLostPayment waits until there is exactly one, whose detail contains expectedDetail.
func (n *nightlyTest) waitForLostPayment(expectedDetail string) (lost client.LostPayment) {
	waitUntil(n.T, func() error {
		output := n.run(0, "effects", "lost", "--json").stdout
		if json.Unmarshal([]byte(output), &lost) != nil || !strings.Contains(lost.Detail, expectedDetail) {
			return fmt.Errorf("the lost payments are %q, expected one with detail %q", output, expectedDetail)
		}
		return nil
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
	lost := n.waitForLostPayment("resolved it as applied")
	require.Equal(t, intent.Key, lost.Key)
	require.Equal(t, "open", lost.State)
	require.Contains(t, n.run(0, "status").stdout, "bank is held")

	payments := []map[string]any{{"idempotency_key": lost.Key, "body": lost.Body}}
	n.run(0, "effects", "match", n.writeStatement(time.Now().Add(-time.Hour), 1, payments))
	n.requireLostTransfer(false)
	n.runTransfer("2027-01-03")
	n.waitForReviews()
	_, bankCents := n.listPayments()
	require.Equal(t, 500, bankCents)
}
