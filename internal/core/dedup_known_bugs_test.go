package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/knownbug"
	"github.com/nivara-health/quorate/internal/wire"
)

func TestOneLeaderWithALowerRetentionExpiresNoID(t *testing.T) {
	c := newTestCluster(t, 0)
	command := c.newCommand("add:a/1:a", "a/1")
	c.submit(command)
	c.advanceTime(retention / 2)
	require.True(t, c.submit(command).Replayed)
	entry := &corepb.Entry{Version: c.protocolVersion, UnixNanos: c.unixNanos, DedupRetentionNanos: int64(time.Second)}
	c.applyEntry(0, group.Entry{Data: wire.Marshal(entry)})
	result := c.submit(command)
	require.Equal(t, "1", c.run("get:a/1:a", "a/1"))
	knownbug.ExpectFailure(t, "one_leader_lowers_retention", func() error {
		if !result.Replayed {
			return fmt.Errorf("a retry within the other leaders' retention got %s, expected its receipt", result.Code)
		}
		return nil
	})
}
