package daemon

// A later restore must keep the cut of a restored cluster that has answered, and ignore one that was abandoned. So a
// restored node neither answers nor archives until the archive says that its cluster serves. No partition can serve before
// each has had a cold start, so the first node that knows a leader of each writes that record. Its peers pass that on, so a
// node that is added during an outage of the archive serves too.

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

const (
	// servedSuffix extends the config's path. The file holds the ID of a cluster whose record the archive has.
	servedSuffix = ".served"
	// servingPollInterval is that of the checks in memory.
	servingPollInterval = 20 * time.Millisecond
)

// needsServingRecord is false for a cluster that an older release has restored, since its marker has no cut.
func needsServingRecord(configPath string, cluster *config.Cluster) bool {
	content, _ := os.ReadFile(configPath + servedSuffix) // Without a valid file, the record is repeated.
	return cluster.IsRestored && version.ServingRecords.AppliesAt(cluster.ProtocolVersion) && string(content) != cluster.ID
}

func (i *instance) knowsAllLeaders() bool {
	for partition := range group.ID(i.config.Cluster.Placement.PartitionCount) {
		if i.node.GetLeader(partition) == 0 {
			return false
		}
	}
	return true
}

// recordServing returns once this node or another has written the record, or when ctx ends.
func (i *instance) recordServing(ctx context.Context) {
	if !i.successors.isUnserved.Load() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isRecorded atomic.Bool
	go func() { isRecorded.Store(i.writeServingRecord(ctx)) }()
	for !isRecorded.Load() && !i.node.HasPeerServingRecord() {
		if !delay.SleepFor(ctx, servingPollInterval) {
			return
		}
	}
	_ = config.WriteFileAtomically(i.configPath+servedSuffix, []byte(i.config.Cluster.ID)) // See needsServingRecord.
	i.successors.isUnserved.Store(false)
}

// writeServingRecord returns false if ctx ends first.
func (i *instance) writeServingRecord(ctx context.Context) bool {
	watch, cluster := i.successors, &i.config.Cluster
	var lastReadTime time.Time
	for hasServed := false; !hasServed && !i.knowsAllLeaders(); {
		if !delay.SleepFor(ctx, servingPollInterval) {
			return false
		}
		if time.Since(lastReadTime) >= archiveRetryInterval {
			hasServed, _ = watch.archive.HasServed(ctx, cluster.ID) // The periodic check logs an outage.
			lastReadTime = time.Now()
		}
	}
	return watch.retryRecord(ctx, func() error { return watch.archive.RecordServing(ctx, cluster) }) == nil
}

// servedArchive delays segments until the record: the lineage of a restored cluster outranks its original's.
type servedArchive struct {
	checkpoint.ArchiveClient
	instance *instance
}

// WriteSegment implements checkpoint.ArchiveClient.
func (a servedArchive) WriteSegment(ctx context.Context, segment *core.Segment, cluster *config.Cluster) error {
	for a.instance.successors.isUnserved.Load() {
		if !delay.SleepFor(ctx, servingPollInterval) {
			return errors.New("a restored cluster archives nothing until each partition has had a leader")
		}
	}
	return a.ArchiveClient.WriteSegment(ctx, segment, cluster)
}
