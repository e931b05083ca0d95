package successor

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
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

const (
	// ServedSuffix extends the config's path. The file holds the ID of a cluster whose record the archive has.
	ServedSuffix = ".served"
	// servingPollInterval is that of the checks in memory.
	servingPollInterval = 20 * time.Millisecond
)

// needsServingRecord is false for a cluster that an older release has restored, since its marker has no cut.
func needsServingRecord(configPath string, cluster *config.Cluster) bool {
	content, _ := os.ReadFile(configPath + ServedSuffix) // Without a valid file, the record is repeated.
	return cluster.IsRestored && version.ServingRecords.AppliesAt(cluster.ProtocolVersion) && string(content) != cluster.ID
}

// Peers is what a node knows of the others.
type Peers interface {
	// GetLeader returns 0 if the leader is unknown.
	GetLeader(partition group.ID) group.NodeID
	HasPeerServingRecord() bool
}

// HasServingRecord reports whether the archive has the record, or needs none.
func (w *Watch) HasServingRecord() bool { return !w.isUnserved.Load() }

func (w *Watch) knowsAllLeaders(peers Peers) bool {
	for partition := range group.ID(w.node.Cluster.Placement.GetPartitionCount()) {
		if peers.GetLeader(partition) == 0 {
			return false
		}
	}
	return true
}

// RecordServing returns once this node or another has written the record, or when ctx ends.
func (w *Watch) RecordServing(ctx context.Context, peers Peers) {
	if !w.isUnserved.Load() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isRecorded atomic.Bool
	go func() { isRecorded.Store(w.writeServingRecord(ctx, peers)) }()
	for !isRecorded.Load() && !peers.HasPeerServingRecord() {
		if !delay.SleepFor(ctx, servingPollInterval) {
			return
		}
	}
	_ = config.WriteFileAtomically(w.configPath+ServedSuffix, []byte(w.node.Cluster.ID)) // See needsServingRecord.
	w.isUnserved.Store(false)
}

// writeServingRecord returns false if ctx ends first.
func (w *Watch) writeServingRecord(ctx context.Context, peers Peers) bool {
	cluster := &w.node.Cluster
	var lastReadTime time.Time
	for hasServed := false; !hasServed && !w.knowsAllLeaders(peers); {
		if !delay.SleepFor(ctx, servingPollInterval) {
			return false
		}
		if time.Since(lastReadTime) >= ledger.RetryInterval {
			hasServed, _ = w.archive.HasServed(ctx, cluster.ID) // The periodic check logs an outage.
			lastReadTime = time.Now()
		}
	}
	return w.retryRecord(ctx, func() error { return w.archive.RecordServing(ctx, cluster) }) == nil
}

// ServedArchive delays segments until the record: the lineage of a restored cluster outranks its original's.
type ServedArchive struct {
	checkpoint.ArchiveClient
	HasServingRecord func() bool
}

// WriteSegment implements checkpoint.ArchiveClient.
func (a ServedArchive) WriteSegment(ctx context.Context, segment *auditlog.Segment, cluster *config.Cluster) error {
	for !a.HasServingRecord() {
		if !delay.SleepFor(ctx, servingPollInterval) {
			return errors.New("a restored cluster archives nothing until each partition has had a leader")
		}
	}
	return a.ArchiveClient.WriteSegment(ctx, segment, cluster)
}
