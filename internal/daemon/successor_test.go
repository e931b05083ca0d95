package daemon

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/ledger"
)

// stallingBackend leaves its first listing unanswered, and then lists a restore.
type stallingBackend struct {
	blobstore.Backend
	hasStalled atomic.Bool
}

func (b *stallingBackend) List(ctx context.Context, prefix string, _ bool) ([]string, error) {
	if !b.hasStalled.Swap(true) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return []string{prefix + "1"}, nil
}

func TestStalledCheckDoesNotDelayTheStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := ledger.NewArchive(blobstore.NewWithBackend(&stallingBackend{}, nil))
		node := &config.Node{Cluster: config.Cluster{ID: "original"}}
		watch := &successorWatch{archive, node, filepath.Join(t.TempDir(), "superseded"), slog.Default()}
		ctx, cancel := context.WithTimeout(t.Context(), predecessorStopTime)
		defer cancel()
		var fault error
		watch.poll(ctx, func(err error) { fault = err })
		require.ErrorIs(t, fault, ErrSuperseded)
	})
}
