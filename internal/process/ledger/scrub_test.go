package ledger_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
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

func TestRepairAndScrubKeepTheContentOfAVersionRecord(t *testing.T) {
	const name = "ledger/versions/0000000000000001-01"
	p := newReplicatedPartition(t)
	require.NoError(t, blobstore.NewWithBackend(p.backends[0], faultstore.GetKeys).Write(t.Context(), name, []byte("record")))
	p.requireRepair()
	intact := p.backends[0].CopyObjects()[name]
	replaceCopies := func(contents ...[]byte) {
		locations := p.copyLocations()
		for index, content := range contents {
			if locations[index][name] = content; content == nil {
				delete(locations[index], name)
			}
		}
		p.replaceLocations(locations)
	}
	scrubLocations := func(context.Context) error {
		_, err := p.scrubPass(time.Now())
		return err
	}
	for _, repair := range []func(context.Context) error{p.maintainer.RepairAll, scrubLocations} {
		replaceCopies(flipLastBit(intact), intact, intact)
		require.NoError(t, repair(t.Context()))
		require.Equal(t, intact, p.backends[0].CopyObjects()[name])
	}

	// An empty substitute would be authentic, and so hide the record once that is readable again.
	replaceCopies(flipLastBit(intact), flipLastBit(intact), nil)
	require.NoError(t, p.repairLocations())
	require.NoError(t, p.maintainer.RepairAll(t.Context()))
	require.NotContains(t, p.backends[2].CopyObjects(), name)
	for _, status := range p.maintainer.ListStatuses() {
		require.Equal(t, quorumstore.StateCurrent, status.State, status.Detail)
	}
}
