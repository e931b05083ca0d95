package ledger_test

import (
	"maps"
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

func TestLastSegmentMayBeginInAnEarlierDirectory(t *testing.T) {
	t.Parallel()
	p, _ := newPartitionInMemory(t, 1, 10)
	p.runCommands(directoryLeafCount)
	deposed, oldDisk := p.clonePartition(), p.clonePartition()
	deposed.applyMark(deposed.writeSegment())
	deposed.runCommands(1)
	deposed.writeSegment()
	for range 5 {
		p.runCommands(1)
	}
	expectedIndex := p.writeSegment().LastIndex

	observation, err := p.archive.ReadObservation(t.Context(), cluster)
	require.NoError(t, err)
	require.Equal(t, expectedIndex, observation.EpochEnds[0][0].Index)
	oldDisk.beginEpoch(2)
	end, err := ledger.ReadEnd(0, oldDisk.Machine)
	require.NoError(t, err)
	comparison, err := p.archive.CompareEnd(t.Context(), end, cluster)
	require.NoError(t, err)
	require.Equal(t, []ledger.Tail{{EpochID: 1, Index: expectedIndex}}, comparison.Tails)
}

func readLastIndex(t *testing.T, archive *ledger.Archive, after ledger.Position) (lastIndex uint64, _ error) {
	for entry, err := range archive.ReadEntries(t.Context(), 0, 0, after) {
		if err != nil {
			return 0, err
		}
		lastIndex = entry.Index
	}
	return lastIndex, nil
}

func TestUnreadablePackFailsOnlyTheReadersOfItsSegments(t *testing.T) {
	t.Parallel()
	for _, expectedErr := range []error{blobstore.ErrColdStorage, blobstore.ErrDamaged} {
		p, backend := newPartitionInMemory(t, 1, 5)
		getPosition := func() ledger.Position { return ledger.Position{Index: p.index, TreeSize: p.GetTree().GetSize()} }
		beforePack := getPosition()
		p.runCommands(5)
		p.archiveBacklog(0)
		packEnd, err := ledger.ReadEnd(0, p.Machine)
		require.NoError(t, err)
		afterPack := getPosition()
		p.runCommands(5)
		p.archiveBacklog(0)
		_, err = p.archive.Pack(t.Context(), packAll)
		require.NoError(t, err)

		var faulty blobstore.Backend = coldPackBackend{backend}
		if expectedErr == blobstore.ErrDamaged { //nolint:errorlint // It selects the fault.
			faulty = backend
			backend.SetFaults(faultstore.Faults{AfterRead: func(name string, content []byte) {
				if strings.Contains(name, "/packs/") {
					content[20] ^= 1
				}
			}})
		}
		p.archive = ledger.NewArchiveAt(blobstore.NewWithBackend(faulty, faultstore.GetKeys))
		p.runCommands(5)
		p.archiveBacklog(0)
		lastIndex, err := readLastIndex(t, p.archive, afterPack)
		require.NoError(t, err)
		require.Equal(t, p.GetLedger().GetArchiveState().ArchivedIndex, lastIndex)
		_, err = readLastIndex(t, p.archive, beforePack)
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, faulty != backend, p.archive.CheckEnd(t.Context(), packEnd) == nil, "only damage hides the end of a backup")
	}
}

func TestLooseSegmentsUnderADeletedKeyDoNotHideTheirPack(t *testing.T) {
	p := newPackablePartition(t)
	expected := p.readContent(p.archive)
	names, err := p.archive.ListSegmentNames(t.Context(), 0)
	require.NoError(t, err)
	p.requirePack()
	rolledBack := blobstore.NewWithBackend(p.backends[2], func() ([]blobstore.Key, error) { return []blobstore.Key{{1}}, nil })
	for _, name := range names[:len(names)-1] {
		require.NoError(t, rolledBack.Write(t.Context(), name, nil))
	}
	require.True(t, equalContents(expected, p.readContent(p.archive)))
}

func TestRekeySkipsADamagedSegmentOnlyIfAPackHasIt(t *testing.T) {
	p := newPackablePartition(t)
	names, err := p.archive.ListSegmentNames(t.Context(), 0)
	require.NoError(t, err)
	p.requirePack()
	store := blobstore.NewWithBackend(p.backends[2], faultstore.GetKeys)
	rekeyAfterDamage := func(name string) error {
		require.NoError(t, store.WriteEncoded(t.Context(), name, []byte("damaged")))
		_, _, err := store.RekeyAll(t.Context(), ledger.IsArchiveName, ledger.NewArchive(quorumstore.NewUnchecked(store)).IsSegmentPacked)
		return err
	}
	require.NoError(t, rekeyAfterDamage(names[0]))
	require.ErrorIs(t, rekeyAfterDamage(names[len(names)-1]), blobstore.ErrDamaged)
}

func TestVotesUnderADeletedKeyDoNotKeepALocationFromJoining(t *testing.T) {
	p := newReplicatedPartition(t)
	for _, backend := range p.backends[:2] {
		earlier := blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return []blobstore.Key{{1}}, nil })
		require.NoError(t, earlier.Write(t.Context(), ledger.FounderPrefix+"original/n1", nil))
		require.NoError(t, earlier.Write(t.Context(), "ledger/scopes/0000000000000001-01", []byte("obsolete")))
	}
	p.backends[2].ReplaceObjects(nil)
	p.requireRepair()
	require.Contains(t, p.backends[2].CopyObjects(), ledger.FounderPrefix+"original/n1")
	require.NoError(t, p.maintainer.RepairAll(t.Context()))
}

// A copier lists the archive, and then reads what it has listed.
func TestCopyThatOverlapsThePackerMissesNoSegment(t *testing.T) {
	p, now := newPackablePartition(t), time.Now()
	expected, options := p.readContent(p.archive), packAll
	options.MinPackAge, options.GetTime = 12*time.Hour, func() time.Time { return now }
	for runIndex := range 3 {
		listedNames := listLedgerNames(p.backends[0])
		_, err := p.archive.Pack(t.Context(), options)
		require.NoError(t, err)
		objects, copied := p.backends[0].CopyObjects(), faultstore.New()
		maps.DeleteFunc(objects, func(name string, _ []byte) bool { return !slices.Contains(listedNames, name) })
		copied.ReplaceObjects(objects)
		require.True(t, equalContents(expected, p.readContent(openNodeLocations(copied))))
		segmentCount, _ := countObjects(listLedgerNames(p.backends[0]))
		require.Equal(t, runIndex == 2, segmentCount == 1)
		now = now.Add(7 * time.Hour)
	}
	p.requireOnePack(1)
}
