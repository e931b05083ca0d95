package sandbox_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

// setUpClaims returns a host with one member and one provider, which discards further writes.
func setUpClaims(t testing.TB, module testModule) *memoryHost {
	host := newMemoryHost()
	for handler, request := range map[string]string{
		"register_provider": `{"provider_id": "r05/P1234", "bank_account": "DE89370400440532013000"}`,
		"enroll_member": `{"member_id": "r05/M170001", "deductible_cents": 1000, "coinsurance_percent": 20,
			"out_of_pocket_max_cents": 500000, "coverage_start": "2026-01-01", "coverage_end": "2028-12-31"}`,
	} {
		outcome, err := module.Invoke(module.newInvocation(t, handler, request), host)
		require.NoError(t, err)
		require.Nil(t, outcome.Rejection)
	}
	host.isReadOnly = true
	return host
}

func newClaim(t testing.TB, module testModule, lineCount int, procedureCode string) *execution.Invocation {
	lines := strings.Repeat(fmt.Sprintf(`,{"procedure_code": %q, "billed_cents": 12500}`, procedureCode), lineCount)
	return module.newInvocation(t, "submit_claim", `{"claim_id": "C-000000123456", "member_id": "r05/M170001",
		"provider_id": "r05/P1234", "service_date": "2027-01-07", "lines": [`+lines[1:]+`]}`)
}

func TestLargestClaimsFitDefaultLimits(t *testing.T) {
	module := loadModule(t, sharedLoader, buildClaims)
	host, in := setUpClaims(t, module), module.newInstance(t)
	defer in.Close()
	for procedureCode, expectedCode := range map[string]string{"99213": "", strings.Repeat("9", 1000): "invalid_claim"} {
		result, err := in.Run(newClaim(t, module, 999, procedureCode), host)
		require.NoError(t, err)
		require.Equal(t, expectedCode, result.Outcome.Rejection.GetCode())
		require.Less(t, result.ConsumedFuel, int64(sandbox.DefaultFuelLimit/100))
		require.Less(t, len(in.GetMemory()), int(sandbox.DefaultMemoryLimitPages)<<16/4)
		require.True(t, in.Reset())
		require.True(t, in.EqualsImage())
	}
	require.Positive(t, host.intentCount)
}

func BenchmarkSubmitClaim(b *testing.B) {
	module := loadModule(b, sharedLoader, buildClaims)
	for _, lineCount := range []int{1, 5, 10, 999} {
		b.Run(fmt.Sprintf("lines=%d", lineCount), func(b *testing.B) {
			benchmarkInvoke(b, module, newClaim(b, module, lineCount, "99213"), setUpClaims(b, module))
		})
	}
	b.Run("parallel", func(b *testing.B) {
		rows, invocation := setUpClaims(b, module).rows, newClaim(b, module, 5, "99213")
		b.ResetTimer()
		b.RunParallel(func(iterations *testing.PB) {
			for host := (&memoryHost{rows: rows, isReadOnly: true}); iterations.Next(); {
				if outcome, err := module.Invoke(invocation, host); err != nil || outcome.Rejection != nil {
					b.Error(outcome.Rejection, err)
				}
			}
		})
	})
	b.Run("unchecked_state", func(b *testing.B) {
		invocation := newClaim(b, module, 5, "99213")
		invocation.ChecksPackageState = false
		benchmarkInvoke(b, module, invocation, setUpClaims(b, module))
	})
	b.Run("full_reset", func(b *testing.B) {
		module := loadModule(b, newLoader(b, sandbox.Options{}.WithFullReset()), buildClaims)
		benchmarkInvoke(b, module, newClaim(b, module, 5, "99213"), setUpClaims(b, module))
	})
	b.Run("host_error", func(b *testing.B) {
		host, invocation := setUpClaims(b, module), newClaim(b, module, 5, "99213")
		host.err = errTestHost
		for b.Loop() {
			if _, err := module.Invoke(invocation, host); err == nil {
				b.Fatal("expected the host's error")
			}
		}
	})
}

func benchmarkInvoke(b *testing.B, module testModule, invocation *execution.Invocation, host execution.Host) {
	b.ReportAllocs()
	for b.Loop() {
		if outcome, err := module.Invoke(invocation, host); err != nil || outcome.Rejection != nil {
			b.Fatal(outcome.Rejection, err)
		}
	}
	in := module.newInstance(b)
	defer in.Close()
	result, err := in.Run(invocation, host)
	require.NoError(b, err)
	b.ReportMetric(float64(result.ConsumedFuel), "fuel/op")
	b.ReportMetric(float64(in.CountMarkedCards()), "cards/op")
	b.ReportMetric(float64(len(in.GetMemory())), "memory-bytes")
}

func BenchmarkLoad(b *testing.B) {
	artifact, err := buildClaims()
	require.NoError(b, err)
	require.NoError(b, sharedLoader.Verify(artifact))
	for name, directory := range map[string]string{"compile": "", "cached": sharedCacheDirectory} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				loader := sandbox.NewLoader(sandbox.Options{CacheDirectory: directory})
				require.NoError(b, loader.Verify(artifact))
				loader.Close()
			}
		})
	}
}
