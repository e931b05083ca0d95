package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

func TestFloorFollowsALoweredRetention(t *testing.T) {
	c := newTestCluster(t, 0)
	applyRetention := func(unixNanos int64, newRetention time.Duration) time.Duration {
		entry := &corepb.Entry{Version: c.protocolVersion, UnixNanos: unixNanos, DedupRetentionNanos: int64(newRetention)}
		c.applyEntry(0, group.Entry{Data: wire.Marshal(entry)})
		return time.Duration(c.unixNanos - c.partitions[0].GetStatus().DedupFloorUnixNanos)
	}
	require.Equal(t, retention/2, applyRetention(c.unixNanos, retention/2))
	// Leaders with both configs alternate, after a clock has jumped ahead.
	for range 3 {
		applyRetention(c.unixNanos+int64(24*time.Hour), retention)
		require.Equal(t, retention/2, applyRetention(c.unixNanos, retention/2))
	}
}
