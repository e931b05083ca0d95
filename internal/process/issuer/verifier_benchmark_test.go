package issuer_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/issuer"
	"github.com/nivara-health/quorate/internal/process/issuer/issuertest"
)

// BenchmarkVerifyToken reports the time for a token of one of 40,000 tenants, and for its first use on a node.
func BenchmarkVerifyToken(b *testing.B) {
	mock, tokens := issuertest.Start(b), make([]string, 40_000)
	verifier := issuer.NewVerifier(issuer.Options{OIDC: mock.GetConfig(), GetTime: time.Now, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, verifier.RefreshKeys(b.Context()))
	for index := range tokens {
		tokens[index] = mock.IssueToken(fmt.Sprint("r05/P", index), nil)
	}
	verifyToken := func(token string) {
		if _, err := verifier.VerifyToken(b.Context(), token); err != nil {
			b.Fatal(err)
		}
	}
	startTime := time.Now()
	for _, token := range tokens {
		verifyToken(token)
	}
	firstUseNanos := float64(time.Since(startTime)) / float64(len(tokens))
	for index := 0; b.Loop(); index++ {
		verifyToken(tokens[index%len(tokens)])
	}
	b.ReportMetric(firstUseNanos, "ns/first-use")
}
