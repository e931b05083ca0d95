package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/version"
)

func TestQueryReportsThatItOrACalleeHasReadTheTime(t *testing.T) {
	c := newCallingCluster(t, 0)
	require.True(t, c.runQuery(0, "get:a/1:$time", "a/1").HasReadTime)
	require.True(t, c.runQuery(0, formatCall("middle/read1", "get:a/1:$time"), "a/1").HasReadTime)
	require.False(t, c.runQuery(0, formatCall("middle/read1", "get:a/1:a"), "a/1").HasReadTime)

	// Entries of protocol 4 replay as they ran.
	require.False(t, newTestClusterAtVersion(t, version.Fourth, 0).runQuery(0, "get:a/1:$time", "a/1").HasReadTime)
}
