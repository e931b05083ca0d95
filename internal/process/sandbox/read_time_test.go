package sandbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
)

func TestOutcomeReportsWhetherTheHandlerHasReadTheTime(t *testing.T) {
	hasReadTime := func(module testModule, invocation *execution.Invocation, host execution.Host, expectedRejection string) bool {
		outcome, err := module.Invoke(invocation, host)
		require.NoError(t, err)
		require.Equal(t, expectedRejection, outcome.Rejection.GetCode())
		return outcome.HasReadTime
	}
	module := loadModule(t, sharedLoader, buildNondeterministic)
	require.True(t, hasReadTime(module, module.newInvocation(t, "read_time", formatRequest(0)), newMemoryHost(), ""), "time.Now")
	require.False(t, hasReadTime(module, module.newInvocation(t, "get_output", formatRequest(0)), newMemoryHost(), ""))

	claims := loadModule(t, sharedLoader, buildClaims)
	host := setUpClaims(t, claims)
	require.True(t, hasReadTime(claims, newClaim(t, claims, 1, "99213"), host, ""), "ctx.Now")
	require.False(t, hasReadTime(claims, claims.newInvocation(t, "get_claim", `{"member_id": "r05/M170001", "claim_id": "C1"}`), host, "unknown_claim"))
}
