package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestStatusCallsAnIndexReadyOnlyIfEveryPartitionCanScanIt(t *testing.T) {
	newIndex := func(name, phase string, oversizedRowCount uint64) client.Index {
		return client.Index{Module: "payer", Name: name, Phase: phase, VisitedRowCount: 10, OversizedRowCount: oversizedRowCount}
	}
	retired := newIndex("retired", client.IndexReady, 0)
	retired.RetiredAt = time.Unix(1, 0)
	ready := []client.Index{newIndex("a", client.IndexReady, 0), newIndex("b", client.IndexReady, 0), newIndex("c", client.IndexReady, 0), retired}
	mixed := []client.Index{newIndex("a", client.IndexReady, 0), newIndex("b", client.IndexBuilding, 0), newIndex("c", client.IndexReady, 3), retired}
	require.Equal(t, []string{
		"Index payer/a: ready.",
		"Index payer/b: built on 1 of 2 partitions, 20 rows read. Scans fail until all have it.",
		"Index payer/c: 3 rows have keys that exceed a limit. Scans of their ranges fail until they are changed or deleted.",
	}, describeIndexes([]client.PartitionStatus{{Indexes: ready}, {Indexes: mixed}}))
	require.Contains(t, describeIndexes([]client.PartitionStatus{{Indexes: ready}, {Error: "unavailable"}})[0], "built on 1 of 2")
}
