package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerDelaysNothingAfterAnArchiveOutage(t *testing.T) {
	const outageEndTime = 10 * time.Minute
	var pacer sendPacer
	pacer.recordWait(0, time.Second)
	pacer.recordWait(0, outageEndTime)
	require.True(t, pacer.isDue(outageEndTime, outageEndTime))
}

func TestPacerShortensTheDelayOfASlowSegment(t *testing.T) {
	var pacer sendPacer
	pacer.recordWait(0, 3*time.Second)
	require.False(t, pacer.isDue(2*time.Second, 4*time.Second))
	require.True(t, pacer.isDue(time.Minute, time.Minute+2*time.Second))
}

func TestPacedIntentsBecomeDueTogetherAtMultiplesOfTheStep(t *testing.T) {
	var pacer sendPacer
	pacer.recordWait(0, time.Second+time.Millisecond)
	require.True(t, pacer.isDue(0, time.Second+time.Millisecond), "the oldest intent")
	require.False(t, pacer.isDue(time.Millisecond, time.Second+pacingStep-1))
	require.True(t, pacer.isDue(pacingStep-time.Millisecond, time.Second+pacingStep))
}
