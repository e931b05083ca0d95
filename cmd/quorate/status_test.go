package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestStatusWarnsOfAHalfFullSendQueue(t *testing.T) {
	partition := client.PartitionStatus{Serving: true}
	partition.Sends.QueuedBytes = 511 << 20
	require.NotContains(t, describePartitionState(partition), "timers")
	partition.Sends.QueuedBytes = 512 << 20
	require.Contains(t, describePartitionState(partition), "timers take 512 MiB, and a module's commands are refused from 1024 MiB")
}

func TestStatusNamesWhatAPartitionWaitsFor(t *testing.T) {
	require.Equal(t, "not serving: it reads the archive", describePartitionState(client.PartitionStatus{UnavailableReason: "it reads the archive"}))
}
