package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestStatementAboveTheRequestLimitReachesOneNodeWhole(t *testing.T) {
	const paymentCount = 9
	payment := fmt.Sprintf(`,{"idempotency_key":"K","body":{"note":"%s"}}`, strings.Repeat("x", 1<<20))
	statement := fmt.Appendf(nil, `{"since":"2027-01-01T00:00:00Z","until":"2027-01-02T00:00:00Z","payment_count":%d,"payments":[%s]}%s`,
		paymentCount, strings.Repeat(payment, paymentCount)[1:], strings.Repeat(" ", 24<<20))
	connection := newClient(t, servertest.StartCluster(t, 3), client.Config{})
	// A node looks for holds only once it has all payments.
	require.ErrorContains(t, connection.SupplyStatement(t.Context(), "bank", statement), "no partition holds the payments")
}

// A node accepts such a file as a first page, and then waits for the others.
func TestStatementThatIsOnlyAFirstPageIsRefused(t *testing.T) {
	const statement = `{"since":"2027-01-01T00:00:00Z","until":"2027-01-02T00:00:00Z","payment_count":2,
		"payments":[{"idempotency_key":"K","body":{}}],"next_cursor":"1"}`
	connection := newClient(t, servertest.StartCluster(t, 1), client.Config{})
	for _, prefix := range []string{"", "\uFEFF"} {
		require.ErrorContains(t, connection.SupplyStatement(t.Context(), "bank", []byte(prefix+statement)), "without next_cursor")
	}
}
