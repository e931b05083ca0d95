package ledger_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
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
	segment.RequiringVersions = []*wire.ModuleVersion{{CodeHash: []byte{1}, DeployedUnixNanos: p.unixNanos}}
	require.NoError(t, p.archive.WriteSegment(t.Context(), segment, cluster))
	complete := backend.CopyObjects()
	backend.SetFaults(faultstore.Faults{Latency: requestLatency})

	for name, findLoss := range map[string]func(context.Context, *ledger.Archive) (bool, error){
		"comparison": func(ctx context.Context, archive *ledger.Archive) (bool, error) {
			tails, err := archive.ListTails(ctx, end, cluster)
			return len(tails) > 0, err
		},
		"search": func(ctx context.Context, archive *ledger.Archive) (bool, error) {
			deployments, err := archive.ListLostDeployments(ctx, end, p.unixNanos)
			return len(deployments) > 0, err
		},
	} {
		for changeIndex, change := range [][2]map[string][]byte{{complete, complete}, {complete, nil}, {nil, complete}, {complete, oldCopy}, {oldCopy, complete}} {
			for roundTripCount := range 16 {
				backend.ReplaceObjects(change[0])
				isFound := false
				synctest.Test(t, func(t *testing.T) {
					defer time.AfterFunc(time.Duration(roundTripCount)*requestLatency+requestLatency/2, func() { backend.ReplaceObjects(change[1]) }).Stop()
					isFound, err = findLoss(t.Context(), openTimedLocations(true, backend))
				})
				// A search stops waiting after three ErrUnreadableLoss.
				if !isFound && (err == nil || changeIndex == 0 || errors.Is(err, ledger.ErrUnreadableLoss)) {
					t.Errorf("the %s has missed the loss with change %d after %d round trips: %v", name, changeIndex, roundTripCount, err)
				}
			}
		}
	}
}
