package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDisablingExcusesOnlyTheLossOfEarlierCursors(t *testing.T) {
	c := &feedConsumer{simulation: &simulation{nemesis: &nemesis{}}}
	require.Panics(t, func() { c.discardCopy(0, "never disabled") })
	c.disableEndTime = 2 * time.Second
	require.NotPanics(t, func() { c.discardCopy(time.Second, "exported before the disabling") })
	require.Panics(t, func() { c.discardCopy(3*time.Second, "exported after the disabling") })
}
