package daemon

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/bootstrap"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

const (
	defaultLocalLeafCount  = 32_768
	defaultMaxBacklogBytes = 4 << 30
)

// openArchive returns the node's archive, and a function that cancels its requests and closes it.
func (i *instance) openArchive() (archive *checkpoint.Archive, closeArchive func(), err error) {
	configuration := i.config.Archive
	ctx, cancel := context.WithCancel(context.Background())
	store, err := blobstore.Open(ctx, configuration.BlobStore)
	if err != nil {
		cancel()
		return nil, nil, fmt.Errorf("open the archive: %w", err)
	}
	closeArchive = func() {
		cancel()
		_ = store.Close() // The store buffers nothing.
	}
	client := ledger.NewArchive(store)
	i.ledgerArchive = client
	i.recordFounded = func() { bootstrap.RecordFounded(ctx, client, i.config) }
	archive = &checkpoint.Archive{
		Client: successor.ServedArchive{ArchiveClient: client, HasServingRecord: func() bool { return i.successors.HasServingRecord() }},
		RunTask: func(timeout time.Duration, task func(context.Context)) {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				task(ctx)
			}()
		},
		LocalLeafCount:  cmp.Or(configuration.LocalLeafCount, defaultLocalLeafCount),
		MaxBacklogBytes: cmp.Or(configuration.MaxBacklogBytes, defaultMaxBacklogBytes),
	}
	return archive, closeArchive, nil
}
