package delay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepForEndsWithDurationOrContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.True(t, SleepFor(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(start))
		require.False(t, SleepFor(ctx, time.Hour))
		require.Equal(t, time.Minute, time.Since(start))
		require.False(t, SleepFor(ctx, 0))
	})
}
