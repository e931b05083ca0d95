package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestEndOfReconciliationWaitsForOverdueSendsButNotForConstantLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogDuration = 20 * time.Second
		startTime := time.Now()
		require.NoError(t, waitForOverdueSends(t.Context(), func(context.Context) (*client.Status, error) {
			partition := client.PartitionStatus{LogTime: time.Now(), Sends: client.SendQueue{NextDue: time.Now()}}
			if time.Since(startTime) < backlogDuration {
				partition.Sends.NextDue = startTime.Add(-time.Hour)
			}
			return &client.Status{Partitions: []client.PartitionStatus{{}, partition}}, nil
		}))
		require.GreaterOrEqual(t, time.Since(startTime), backlogDuration)
	})
}
