package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// scrubPass returns the number of steps, each of which a new leader runs, and their last error.
func (p *replicatedPartition) scrubPass(now time.Time) (stepCount int, lastErr error) {
	for ; ; stepCount++ {
		archive := openNodeLocations(p.backends...)
		delay, err := archive.ScrubLocations(p.Context(), archive.NewMaintainer(cluster, "n1"), now)
		if delay > ledger.ScrubStepInterval {
			return stepCount, lastErr
		} else if err != nil {
			lastErr = err
		}
		require.Less(p, stepCount, 10)
	}
}

func TestScrubReplacesEveryOldCopyThatIsMissingOrDamaged(t *testing.T) {
	p, now := newPackablePartition(t), time.Now()
	p.requirePack()
	for range 300 {
		p.archiveLeaves(1)
	}
	p.requireRepair()
	expected, names := p.copyLocations(), listLedgerNames(p.backends[0])
	faulty := p.copyLocations()
	for index, name := range names {
		if faulty[index%3][name] = flipLastBit(faulty[index%3][name]); index%2 == 0 {
			delete(faulty[index%3], name)
		}
	}
	p.replaceLocations(faulty)
	stepCount, err := p.scrubPass(now)
	require.NoError(t, err)
	require.Equal(t, 2, stepCount)
	for index, actual := range p.copyLocations() {
		for _, name := range names {
			require.Equal(t, expected[index][name], actual[name], name)
		}
	}

	lostName := names[slices.IndexFunc(names, func(name string) bool { return strings.Count(name, "-") == 3 })]
	faulty = p.copyLocations()
	for _, objects := range faulty {
		objects[lostName] = flipLastBit(objects[lostName])
	}
	p.replaceLocations(faulty)
	stepCount, _ = p.scrubPass(now.Add(24 * time.Hour))
	require.Zero(t, stepCount)
	stepCount, err = p.scrubPass(now.Add(31 * 24 * time.Hour))
	require.ErrorIs(t, err, blobstore.ErrDamaged)
	require.Equal(t, 2, stepCount, "an object that is damaged everywhere does not end the pass")
}
