package node

// This file runs the partitions that are added to a running cluster. control/spares.go has the protocol.
// It runs on the gossiper's loop, or before Start.

import (
	"context"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// archiveListingTimeout is below the time after which the router gives up on a request.
const archiveListingTimeout = 1500 * time.Millisecond

var spareCreatedStep = probe.NewStep("node.spare_created")

// founder enters added partitions into the directory, and creates this node's replicas of those that are being founded.
type founder struct {
	config    *Config
	directory *directory.Directory
	// confirmCatalog is catalogcache.Cache.ConfirmCatalog, with done on the gossiper's loop.
	confirmCatalog func(done func(isConfirmed bool))
	createReplica  func(*directory.Entry)
	// isConfirmed means that the catalog is at least as new as the control group was at some time in this process.
	// A partition that it shows as founding had not started then, so no earlier process has taken part in it.
	isConfirmed, isConfirming bool
}

// createReplicas runs periodically.
func (f *founder) createReplicas() {
	for _, entry := range f.directory.GetPartitions() {
		switch {
		case !entry.IsFounding.Load() || entry.Hosted.Load() != nil || !slices.Contains(entry.Founders, f.config.ID):
		case f.isConfirmed:
			spareCreatedStep.Record()
			f.createReplica(entry)
		case !f.isConfirming:
			f.isConfirming = true
			f.confirmCatalog(func(isConfirmed bool) { f.isConfirming, f.isConfirmed = false, isConfirmed })
		}
	}
}

// addPartitions extends the directory to the partitions of catalog. It never shrinks: a partition
// that a cold start of the control group has lost runs until the process ends.
func (f *founder) addPartitions(catalog *wire.Catalog) {
	knownCount, partitionCount := len(f.directory.GetPartitions()), topology.CountPartitions(catalog.Topology)
	if partitionCount <= knownCount {
		return
	}
	cluster := *f.config.Cluster
	cluster.AuditMemberships = slices.Concat(cluster.AuditMemberships, catalog.AddedMemberships)
	f.config.Store.GetRestartMarker().Grow(partitionCount)
	for id := knownCount; id < min(partitionCount, len(cluster.AuditMemberships)); id++ {
		membership, err := audit.ParseMembership(audit.GetNoteText(cluster.AuditMemberships[id]))
		if err != nil || int(membership.Partition) != id {
			f.config.Logger.Error("ignoring a partition whose membership is invalid, or does not follow cluster.audit_memberships", "partition", id, "error", err)
			return
		}
		f.directory.AddPartition(&cluster, membership.ListNodes(), catalog.Topology.Groups[id])
	}
}

// countArchivedPartitions implements control.Config.CountArchivedPartitions.
func countArchivedPartitions(archive *checkpoint.Archive, done func(int, error)) {
	if archive == nil {
		done(0, nil)
		return
	}
	archive.RunTask(archiveListingTimeout, func(ctx context.Context) { done(archive.Client.CountPartitions(ctx)) })
}
