package ledger_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// The endpoint changes after each number of round trips, in both directions, between the archive and a location that lacks end.
func TestChangeOfEndpointHidesNoLossFromAColdStart(t *testing.T) {
	t.Parallel()
	p, backend := newPartitionInMemory(t, 2, 1)
	oldCopy := backend.CopyObjects()
	p.runCommands(1)
	p.archiveBacklog(0)
	p.beginEpoch(2)
	end, err := ledger.ReadEnd(0, p.Machine)
	require.NoError(t, err)
	end.Epochs = append(end.Epochs[:1:1], end.Epochs[1].CloneVT())
	end.Epochs[1].Id = 3
	p.runCommands(1)
	segment, err := p.GetLedger().ReadSegment()
	require.NoError(t, err)
	require.NoError(t, p.archive.WriteSegment(t.Context(), segment, cluster))
	complete := backend.CopyObjects()
	backend.SetFaults(faultstore.Faults{Latency: requestLatency})

	for changeIndex, change := range [][2]map[string][]byte{{complete, complete}, {complete, nil}, {nil, complete}, {complete, oldCopy}, {oldCopy, complete}} {
		for roundTripCount := range 16 {
			backend.ReplaceObjects(change[0])
			var comparison ledger.Comparison
			synctest.Test(t, func(t *testing.T) {
				defer time.AfterFunc(time.Duration(roundTripCount)*requestLatency+requestLatency/2, func() { backend.ReplaceObjects(change[1]) }).Stop()
				comparison, err = openTimedLocations(true, backend).CompareEnd(t.Context(), end, cluster)
			})
			if len(comparison.Tails) == 0 && (err == nil || changeIndex == 0) {
				t.Errorf("the comparison has missed the loss with change %d after %d round trips: %v", changeIndex, roundTripCount, err)
			}
		}
	}
}

// The old copy ends before the deployment, and so before the epoch that has discarded it.
func TestChangeOfEndpointHidesNoLostDeployment(t *testing.T) {
	t.Parallel()
	p, backend := newPartitionInMemory(t, 2, 1)
	oldCopy, kept := backend.CopyObjects(), p.clonePartition()
	p.applyItems(&corepb.Item{Operation: &corepb.Item_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: []byte{1}}}})
	p.writeSegment()
	kept.beginEpoch(2)
	kept.writeSegment()
	complete := backend.CopyObjects()
	backend.SetFaults(faultstore.Faults{Latency: requestLatency})

	for changeIndex, change := range [][2]map[string][]byte{{complete, complete}, {complete, nil}, {nil, complete}, {complete, oldCopy}, {oldCopy, complete}} {
		for roundTripCount := range 16 {
			backend.ReplaceObjects(change[0])
			synctest.Test(t, func(t *testing.T) {
				defer time.AfterFunc(time.Duration(roundTripCount)*requestLatency+requestLatency/2, func() { backend.ReplaceObjects(change[1]) }).Stop()
				decisions, err := openTimedLocations(true, backend).ListLostDecisions(t.Context(), 0, 2, kept.unixNanos-int64(2*time.Second))
				if len(decisions) == 0 && (err == nil || changeIndex == 0) {
					t.Errorf("the listing has missed the deployment with change %d after %d round trips: %v", changeIndex, roundTripCount, err)
				}
			})
		}
	}
}
