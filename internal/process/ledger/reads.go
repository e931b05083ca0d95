package ledger

// The log of reads shares the archive's keys, locations, repair and scrub. Package readlog defines its objects.
// They belong to no epoch, so a restore neither discards nor hides any.

import (
	"context"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	// ReadsPrefix begins the names of the log of reads.
	ReadsPrefix = "reads/"
	// readsRepairPeriod is how far each comparison looks back. An object that arrives later has two copies until the scrub.
	readsRepairPeriod = 5 * time.Minute
)

// GetReadsDirectory returns that of the objects whose first record is from the minute of recordTime.
func GetReadsDirectory(recordTime time.Time) string {
	return ReadsPrefix + recordTime.UTC().Format("20060102/1504/")
}

// WriteOwnedObject writes an object, unless the location fails CheckOwner.
func (a *Archive) WriteOwnedObject(ctx context.Context, cluster *config.Cluster, name string, blocks ...[]byte) error {
	return a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		return pinned.store.Write(ctx, name, blocks...)
	})
}

// CheckExists returns an error unless the location is the archive of some cluster.
func (a *Archive) CheckExists(ctx context.Context) error { return a.checkIdentity(ctx) }

// copyReads completes the directories from that of the last comparison on, and returns where the next begins.
func (r *repair) copyReads(ctx context.Context) (next epochProgress, _ error) {
	first, nextFirst := r.previous[ReadsPrefix].Last, GetReadsDirectory(time.Now().Add(-readsRepairPeriod))
	isOwned := func(name string) bool {
		isOwned := IsArchiveName(name) && (name >= first || strings.HasPrefix(first, name))
		if isOwned {
			next.Last = nextFirst // Without any object, the progress does not depend on the clock.
		}
		return isOwned
	}
	next.Last = first
	err := r.copyTree(ctx, quorumstore.Directory{Prefix: ReadsPrefix, IsOwned: isOwned})
	return next, err
}
