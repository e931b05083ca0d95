package sandbox_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/sandbox"
	"github.com/nivara-health/quorate/internal/wire"
)

func BenchmarkCacheModel(b *testing.B) {
	artifact, err := buildOnce("testdata/cachemiss", sandbox.Limits{})()
	require.NoError(b, err)
	for _, sandboxVersion := range []uint32{1, 2} {
		variant := artifact.CloneVT()
		variant.SandboxVersion = sandboxVersion
		module := loadModule(b, sharedLoader, func() (*wire.Artifact, error) { return variant, nil })
		for _, handler := range []string{"follow_indexes", "add_columns", "count_samples"} {
			b.Run(fmt.Sprint(handler, "/version=", sandboxVersion), func(b *testing.B) {
				for b.Loop() {
					outcome, err := module.Invoke(module.newInvocation(b, handler, `{"id": "s1"}`), newMemoryHost())
					require.NoError(b, err)
					b.ReportMetric(float64(outcome.ConsumedFuel), "fuel/op")
				}
			})
		}
	}
}
