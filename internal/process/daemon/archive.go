package daemon

import (
	"cmp"
	"context"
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
	keys, err := blobstore.ReadKeys(configuration.KeyFile)
	if err != nil {
		return nil, nil, err
	}
	for index := range i.config.Cluster.Gateways {
		i.config.Cluster.Gateways[index].SealTargets(keys[0])
	}
	ctx, cancel := context.WithCancel(context.Background())
	client, err := ledger.OpenNodeArchive(ctx, i.config)
	if err != nil {
		cancel()
		return nil, nil, err
	}
	closeArchive = func() {
		cancel()
		client.Close()
	}
	i.ledgerArchive, i.locations = client, client.NewMaintainer(&i.config.Cluster, i.config.ID.String())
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
