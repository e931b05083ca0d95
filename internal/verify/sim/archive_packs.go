package sim

// An operator packs the archive every few seconds, and the command often crashes between two of its writes and deletions.
// So every other fault, restore and cold start meets packs, also beside some of their segments or in only some locations.

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

const (
	maxPackGap = 10 * time.Second
	// A packer that crashes has made fewer than maxPackChangeCount changes.
	maxPackChangeCount = 40

	counterSegmentPacked = "outcome.archive_segment_packed"
	counterPackerCrashed = "fault.archive_packer_crashed"
)

var errPackerCrashed = errors.New("simulated crash of the packer")

// isPackSeed includes each seed with three locations, and as many with one.
func isPackSeed(seed uint64) bool { return seed >= firstLocationSeed && seed%locationSeedInterval <= 1 }

// crashingLocation fails all changes once *remainingCount have been made in any location.
type crashingLocation struct {
	blobstore.Backend
	remainingCount *int
}

func (c crashingLocation) Pin(context.Context) (blobstore.Backend, error) { return c, nil }

func (c crashingLocation) applyChange(change func() error) error {
	if *c.remainingCount--; *c.remainingCount < 0 {
		return errPackerCrashed
	}
	return change()
}

func (c crashingLocation) Write(ctx context.Context, name string, content []byte) error {
	return c.applyChange(func() error { return c.Backend.Write(ctx, name, content) })
}

func (c crashingLocation) Delete(ctx context.Context, name string) error {
	return c.applyChange(func() error { return c.Backend.Delete(ctx, name) })
}

// schedulePacking takes a generator of its own, so that packing changes no other choice of an execution.
func (l *archiveLocations) schedulePacking(random *rand.Rand) {
	l.Schedule(time.Duration(random.Int64N(int64(maxPackGap))), func() {
		if l.isStopped {
			return
		}
		remainingCount := drawElement(random, random.IntN(maxPackChangeCount), 1<<30)
		var backends []blobstore.Backend
		for index, backend := range l.backends {
			if index == 0 || l.isReplicated {
				backends = append(backends, crashingLocation{backend, &remainingCount})
			}
		}
		report, err := l.openBackends(backends, true).Pack(context.Background(), ledger.PackOptions{IncludesNewest: true})
		l.counts[counterSegmentPacked] += uint64(report.SegmentCount)
		if remainingCount < 0 {
			l.counts[counterPackerCrashed]++
		}
		mayRefuse := l.hasFault() || len(backends) < len(l.backends) || errors.Is(err, ledger.ErrEmpty) || errors.Is(err, ledger.ErrEarlierProtocol)
		l.require(err == nil || remainingCount < 0 || mayRefuse, "pack the archive: %v", err)
		l.schedulePacking(random)
	})
}
