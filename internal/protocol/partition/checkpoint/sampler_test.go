package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/session"
)

func TestSamplesSpanTheLongestIntervalOfSegments(t *testing.T) {
	const tick = 100 * time.Millisecond
	sampler, lastIndex := NewSampler(NewFrontier(1)), uint64(maxSegmentInterval/tick)
	for index := uint64(1); index <= lastIndex+10; index++ {
		sampler.RecordRelease(Sample{Summary: core.Summary{Position: session.Position{Epoch: 1, Index: index}}}, time.Duration(index)*tick)
		require.False(t, sampler.AdvanceSamples(0))
	}
	require.True(t, sampler.AdvanceSamples(lastIndex))
	require.InDelta(t, lastIndex, sampler.GetStableSample().Summary.Position.Index, float64(sparseSampleInterval/tick))
}
