package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// destination is where a creation's objects go: through this process, or from each node to its own location.
type destination interface {
	// prepareManifest precedes the first export. It may make the backup an incremental one.
	prepareManifest(ctx context.Context) error
	// storeParts calls storeGroup for each of groups, as many at a time as the destination takes.
	storeParts(ctx context.Context, groups []*groupExport, storeGroup func(context.Context, *groupExport) error) error
	// storePart stores the group's next part.
	storePart(ctx context.Context, g *groupExport) (*backuppb.StoredPart, error)
	storeManifest(ctx context.Context, manifest *Manifest) error
	// discardObjects follows a failure.
	discardObjects(ctx context.Context) error
}

// rateLimit is safe for concurrent use.
type rateLimit struct {
	// bytesPerSecond is 0 for no limit.
	bytesPerSecond int64
	mutex          sync.Mutex
	readyUnixNanos int64
}

// addBytes returns the delay after which the next read is permitted. The read began at startUnixNanos.
func (l *rateLimit) addBytes(byteCount uint64, startUnixNanos, nowUnixNanos int64) time.Duration {
	if l.bytesPerSecond == 0 {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readyUnixNanos = max(l.readyUnixNanos, startUnixNanos) + int64(byteCount)*int64(time.Second)/l.bytesPerSecond
	return time.Duration(l.readyUnixNanos - nowUnixNanos)
}

// directDestination reads the blocks from the nodes, and writes them to CreateOptions.Store.
type directDestination struct {
	*creation
	limit rateLimit
}

func (d *directDestination) prepareManifest(context.Context) error { return nil }

func (d *directDestination) storeParts(ctx context.Context, groups []*groupExport, storeGroup func(context.Context, *groupExport) error) error {
	return runForEach(ctx, d.Concurrency, groups, storeGroup)
}

func (d *directDestination) storePart(ctx context.Context, g *groupExport) (*backuppb.StoredPart, error) {
	encoded, stored, err := g.parts.BuildPart(d.PartBytes, func(sequence uint64) (block *backuppb.Block, _ error) {
		startUnixNanos := d.Source.GetUnixNanos()
		err := d.retryStep(ctx, func() error {
			response, err := d.sendStep(ctx, g.node, &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_READ, Group: g.Group, Sequence: sequence})
			if block = response.GetBlock(); err == nil && block == nil {
				return errors.New("the response has no block")
			}
			return err
		})
		d.waitAndRenew(ctx, d.limit.addBytes(uint64(block.SizeVT()), startUnixNanos, d.Source.GetUnixNanos()))
		return block, err
	})
	if err != nil {
		return nil, err
	}
	return stored, d.Store.Write(ctx, export.MakePartName(d.manifest.Name, g.Group, len(g.PartHashes)), encoded)
}

func (d *directDestination) storeManifest(ctx context.Context, manifest *Manifest) error {
	if err := d.Store.Write(ctx, manifestPrefix+manifest.Name, wire.Marshal(manifest.Manifest)); err != nil {
		return err
	}
	// The location may have changed between two writes.
	return manifest.CheckParts(ctx, d.Store)
}

func (d *directDestination) discardObjects(ctx context.Context) error {
	if err := deleteObjects(ctx, d.Store, d.manifest.Name); !errors.Is(err, blobstore.ErrNotFound) {
		return err
	}
	return nil
}
