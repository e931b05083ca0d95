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

func TestFullQueueTakesARequestedSampleInPlaceOfItsLast(t *testing.T) {
	const lastIndex = 2 * maxSampleCount
	sampler := NewSampler(NewFrontier(1))
	for index := uint64(1); index <= lastIndex; index++ {
		sampler.RecordRelease(Sample{Summary: core.Summary{Position: session.Position{Epoch: 1, Index: index}}}, time.Duration(index)*time.Second)
		sampler.SampleRelease()
	}
	require.Len(t, sampler.queue, maxSampleCount)
	require.True(t, sampler.AdvanceSamples(lastIndex-1))
	require.EqualValues(t, maxSampleCount-1, sampler.GetStableSample().Summary.Position.Index)
	require.Equal(t, time.Second, sampler.GetLag((maxSampleCount+1)*time.Second))
	require.True(t, sampler.AdvanceSamples(lastIndex))
	require.False(t, sampler.HasUnstableEntry())
}
