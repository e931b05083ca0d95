package daemon

import (
	"context"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/process/readlog"
)

// readLogDirectoryName is in the data directory, because its files have the IDs of entities.
const readLogDirectoryName = "reads"

func (i *instance) openReadLog() (*readlog.Log, error) {
	return readlog.Open(readlog.Config{
		NodeID: i.config.ID, Directory: filepath.Join(i.config.DataDirectory, readLogDirectoryName), IsStrict: i.config.Cluster.StrictReadLog, Logger: i.logger,
		WriteObject: func(ctx context.Context, name string, blocks ...[]byte) error {
			return i.ledgerArchive.WriteOwnedObject(ctx, &i.config.Cluster, name, blocks...)
		},
	})
}

func collectReadLog(emit emitter, statistics readlog.Statistics) {
	emit("read_log_records_total", "Reads that the log of reads has taken.", float64(statistics.AcceptedCount))
	emit("read_log_dropped_total", "Reads that were answered without a record, because the backlog was full.", float64(statistics.DroppedCount))
	emit("read_log_refusals_total", "Reads that were refused because a strict log could not record them.", float64(statistics.RefusedCount))
	emit("read_log_backlog_bytes", "Records of reads that the archive lacks.", float64(statistics.BacklogBytes))
}
