package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/replay"
)

var (
	packAll    = ledger.PackOptions{IncludesNewest: true, AllowsEarlierProtocol: true}
	errCrashed = errors.New("the process has ended")
)

// interceptedBackend calls beforeCall before each request, which fails with its error.
type interceptedBackend struct {
	*faultstore.Backend
	beforeCall func(isChange bool) error
}

func (b interceptedBackend) Pin(context.Context) (blobstore.Backend, error) { return b, nil }

func (b interceptedBackend) Write(ctx context.Context, name string, content []byte) error {
	if err := b.beforeCall(true); err != nil {
		return err
	}
	return b.Backend.Write(ctx, name, content)
}

func (b interceptedBackend) Delete(ctx context.Context, name string) error {
	if err := b.beforeCall(true); err != nil {
		return err
	}
	return b.Backend.Delete(ctx, name)
}

func (b interceptedBackend) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := b.beforeCall(false); err != nil {
		return nil, err
	}
	return b.Backend.ReadRange(ctx, name, offset, length)
}

func (b interceptedBackend) List(ctx context.Context, prefix string, isRecursive bool) ([]string, error) {
	if err := b.beforeCall(false); err != nil {
		return nil, err
	}
	return b.Backend.List(ctx, prefix, isRecursive)
}

// openCommandView returns the archive as a new command sees it.
func (p *replicatedPartition) openCommandView(beforeCall func(isChange bool) error) *ledger.Archive {
	var locations []quorumstore.Location
	for _, backend := range p.backends {
		locations = append(locations, quorumstore.Location{Store: blobstore.NewWithBackend(interceptedBackend{backend, beforeCall}, faultstore.GetKeys)})
	}
	return ledger.NewArchive(quorumstore.New(locations, quorumstore.Options{ClusterID: cluster.ID, IsReadOnly: true}))
}

// packUntilCrash reports whether the packer has ended within changeCount writes and deletions.
func (p *replicatedPartition) packUntilCrash(changeCount int) (hasEnded bool) {
	_, err := p.openCommandView(func(isChange bool) error {
		if isChange {
			changeCount--
		}
		if changeCount < 0 {
			return errCrashed
		}
		return nil
	}).Pack(p.Context(), packAll)
	if changeCount >= 0 {
		require.NoError(p, err)
	}
	return changeCount >= 0
}

func (p *replicatedPartition) requirePack() { require.True(p, p.packUntilCrash(1<<30)) }

func (p *replicatedPartition) copyLocations() (copies []map[string][]byte) {
	for _, backend := range p.backends {
		copies = append(copies, backend.CopyObjects())
	}
	return copies
}

func (p *replicatedPartition) replaceLocations(copies []map[string][]byte) {
	for index, backend := range p.backends {
		backend.ReplaceObjects(copies[index])
		backend.SetFaults(faultstore.Faults{})
	}
}

// newPackablePartition has 5 segments with the feed in each location. The third needs several requests.
func newPackablePartition(t *testing.T) *replicatedPartition {
	p := newReplicatedPartition(t)
	p.applyEntry(group.Entry{Data: wire.Marshal(&corepb.Entry{Version: version.Second})})
	p.applyFeedAction(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED)
	for _, leafCount := range []int{3, 400, 1, 2} {
		p.archiveLeaves(leafCount)
	}
	p.requireRepair()
	return p
}

// archiveContent is what the readers of an archive return.
type archiveContent struct {
	entries     []*ledger.Entry
	blocks      [][]byte
	observation *ledger.Observation
}

// readContent also requires the proofs.
func (p *testPartition) readContent(archive *ledger.Archive) (content archiveContent) {
	reader := *p
	reader.archive = archive
	var err error
	content.observation, err = archive.ReadObservation(p.Context(), cluster)
	require.NoError(p, err)
	for entry, err := range archive.ReadEntries(p.Context(), 0, 0, ledger.Position{}) {
		require.NoError(p, err)
		content.entries = append(content.entries, entry)
	}
	content.blocks = reader.listAllBlocks()
	for _, receipt := range p.receipts {
		proof, err := reader.proveLeaf(receipt.LeafIndex, receipt.TreeSize)
		require.NoError(p, err)
		content.blocks = append(content.blocks, wire.Marshal(proof))
	}
	return content
}

// countObjects returns the loose segments and the packs among names.
func countObjects(names []string) (segmentCount, packCount int) {
	for _, name := range names {
		if strings.Contains(name, "/packs/") {
			packCount++
		} else if strings.Count(name, "-") == 3 {
			segmentCount++
		}
	}
	return segmentCount, packCount
}

func (p *replicatedPartition) requireOnePack(segmentCount int) {
	p.Helper()
	for index, backend := range p.backends {
		actualSegmentCount, actualPackCount := countObjects(listLedgerNames(backend))
		require.Equal(p, [2]int{segmentCount, 1}, [2]int{actualSegmentCount, actualPackCount}, "segments and packs in location %d", index)
	}
}

func TestPackerLeavesTheSpanThatStillGrows(t *testing.T) {
	t.Parallel()
	p := newPartitionWithFeed(t)
	var ends []ledger.End
	for range 36 {
		p.runCommands(directoryLeafCount / 2)
		p.archiveBacklog(0)
		end, err := ledger.ReadEnd(0, p.Machine)
		require.NoError(t, err)
		ends = append(ends, end)
	}
	_, err := p.archive.Pack(t.Context(), ledger.PackOptions{})
	require.ErrorIs(t, err, ledger.ErrEarlierProtocol)
	p.applyEntry(group.Entry{Data: wire.Marshal(&corepb.Entry{Version: version.Fourth})})
	p.writeSegment()
	expected := p.readContent(p.archive)

	for _, expectedReport := range []ledger.PackReport{{PackCount: 1, SegmentCount: 32}, {}} {
		report, err := p.archive.Pack(t.Context(), ledger.PackOptions{})
		require.NoError(t, err)
		require.Equal(t, expectedReport, report)
	}
	directories, err := p.blobs.ListDirectories(t.Context(), "ledger/00000/0000000000000001/")
	require.NoError(t, err)
	require.Len(t, directories, 4, "the packs, and the 3 directories of the second span")
	require.True(t, equalContents(expected, p.readContent(p.archive)))
	require.NoError(t, p.archive.CheckComplete(t.Context(), nil))
	for _, end := range []ledger.End{ends[0], ends[17], ends[31]} {
		require.NoError(t, p.archive.CheckEnd(t.Context(), end), "the end of an old backup")
		for entry, err := range p.archive.ReadEntries(t.Context(), 0, 0, end.Position) {
			require.NoError(t, err)
			require.Equal(t, end.Index+1, entry.Index)
			break
		}
	}
}

func equalContents(a, b archiveContent) bool {
	return slices.EqualFunc(a.blocks, b.blocks, slices.Equal) && fmt.Sprint(a.observation) == fmt.Sprint(b.observation) &&
		slices.EqualFunc(a.entries, b.entries, func(a, b *ledger.Entry) bool {
			return a.Index == b.Index && slices.Equal(a.Data, b.Data) && slices.Equal(a.AuditRoot, b.AuditRoot) &&
				slices.EqualFunc(a.Leaves, b.Leaves, slices.Equal)
		})
}

func TestPackedEpochsKeepTheirHistoriesAndContinue(t *testing.T) {
	blobtest.ForEachBackend(t, func(t *testing.T, configuration blobstore.Config) {
		discarded := newTestPartition(t, configuration, kvtest.NewStore())
		discarded.runCommands(300)
		discarded.archiveBacklog(0)
		discarded.runCommands(5)
		discarded.writeSegment() // Its mark is lost, so the next segment overlaps it.
		restored := discarded.clonePartition()
		restored.beginEpoch(2)
		for range 3 {
			for _, p := range []*testPartition{restored, discarded} {
				p.runCommands(40)
				p.archiveBacklog(0)
			}
			_, err := restored.archive.Pack(t.Context(), packAll)
			require.NoError(t, err)
		}
		names, err := restored.blobs.List(t.Context(), "ledger/")
		require.NoError(t, err)
		segmentCount, _ := countObjects(names)
		require.Equal(t, 2, segmentCount)
		restored.requireProofs()
		restored.requireReplay(0)
		discarded.requireProofs()
		discarded.requireReplay(1)
	})
}

func TestArchiveSurvivesACrashOfThePackerAndTheFaultOfALocation(t *testing.T) {
	p := newPackablePartition(t)
	expected, unpacked := p.readContent(p.archive), p.copyLocations()
	for changeCount, hasEnded := 0, false; !hasEnded; changeCount++ {
		p.replaceLocations(unpacked)
		hasEnded = p.packUntilCrash(changeCount)
		crashed := p.copyLocations()
		for index, backend := range p.backends {
			for name, injectFault := range map[string]func(){
				"down":        func() { backend.SetFaults(faultstore.Faults{IsDown: true}) },
				"empty":       func() { backend.ReplaceObjects(nil) },
				"rolled back": func() { backend.ReplaceObjects(unpacked[index]) },
			} {
				p.replaceLocations(crashed)
				injectFault()
				p.archive = openNodeLocations(p.backends...)
				require.True(t, equalContents(expected, p.readContent(p.archive)), "location %d is %s after %d changes", index, name, changeCount)
				backend.SetFaults(faultstore.Faults{})
				p.maintainer = p.archive.NewMaintainer(cluster, "n1")
				require.NoError(t, p.repairLocations())
				p.requirePack()
				p.requireRepair()
				p.requireOnePack(1)
			}
		}
	}
}

// The reader first sees segments that only the last location still has, or all of them.
func TestReadersContinueWhenThePackerRunsBeforeAnyOfTheirRequests(t *testing.T) {
	p := newPackablePartition(t)
	expected, unpacked := p.readContent(p.archive), p.copyLocations()
	p.requirePack()
	packed, minority := p.copyLocations(), p.copyLocations()
	maps.Copy(minority[2], unpacked[2])
	for _, initial := range [][]map[string][]byte{unpacked, minority} {
		for callIndex, remainingCount := 0, -1; remainingCount < 0; callIndex++ {
			p.replaceLocations(initial)
			remainingCount = callIndex
			archive := p.openCommandView(func(bool) error {
				if remainingCount--; remainingCount == -1 {
					p.replaceLocations(packed)
				}
				return nil
			})
			require.True(t, equalContents(expected, p.readContent(archive)), "packed before request %d", callIndex)
		}
	}
}

func TestRepairCopiesPacksAndNoPackedSegment(t *testing.T) {
	p := newPackablePartition(t)
	unpacked := p.copyLocations()
	p.requirePack()
	for range 3 {
		p.requireRepair()
	}
	p.backends[1].ReplaceObjects(unpacked[1])
	require.NoError(t, p.repairLocations())
	require.NoError(t, p.maintainer.RepairAll(t.Context()))
	for index, expectedCount := range []int{1, 5, 1} {
		segmentCount, packCount := countObjects(listLedgerNames(p.backends[index]))
		require.Equal(t, [2]int{expectedCount, 1}, [2]int{segmentCount, packCount}, "location %d", index)
	}
	p.requirePack()
	p.requireOnePack(1)
}

func TestLocationThatJoinsWhileThePackerRunsGetsEverySegment(t *testing.T) {
	p := newPackablePartition(t)
	expected := p.readContent(p.archive)
	p.backends[2].ReplaceObjects(nil)
	initial := p.copyLocations()
	p.requireRepair()
	p.requirePack()
	packed := copyLedger(p.backends[0])
	for callIndex, remainingCount := 0, -1; remainingCount < 0; callIndex++ {
		p.replaceLocations(initial)
		remainingCount = callIndex
		var locations []quorumstore.Location
		for _, backend := range p.backends {
			locations = append(locations, quorumstore.Location{Store: blobstore.NewWithBackend(interceptedBackend{backend, func(bool) error {
				// A packer that has verified its pack in the previous members deletes only in those.
				if remainingCount--; remainingCount == -1 {
					for _, member := range p.backends[:2] {
						objects := member.CopyObjects()
						maps.DeleteFunc(objects, func(name string, _ []byte) bool { return ledger.IsArchiveName(name) })
						maps.Copy(objects, packed)
						member.ReplaceObjects(objects)
					}
				}
				return nil
			}}, faultstore.GetKeys)})
		}
		p.maintainer = ledger.NewArchive(quorumstore.New(locations, quorumstore.Options{ClusterID: cluster.ID})).NewMaintainer(cluster, "n1")
		if p.repairLocations() != nil {
			require.NoError(t, p.repairLocations())
		}
		joined := ledger.NewArchive(quorumstore.NewUnchecked(blobstore.NewWithBackend(p.backends[2], faultstore.GetKeys)))
		require.True(t, equalContents(expected, p.readContent(joined)), "packed before request %d", callIndex)
	}
}

// corruptingBackend stores other bytes than it is given.
type corruptingBackend struct{ *faultstore.Backend }

func (b corruptingBackend) Pin(context.Context) (blobstore.Backend, error) { return b, nil }

func (b corruptingBackend) Write(ctx context.Context, name string, content []byte) error {
	return b.Backend.Write(ctx, name, flipLastBit(content))
}

func flipLastBit(content []byte) []byte {
	content = slices.Clone(content)
	content[len(content)-1] ^= 1
	return content
}

func TestPackerDeletesNothingUnlessEveryLocationReturnsThePack(t *testing.T) {
	p := newPackablePartition(t)
	unpacked := p.copyLocations()
	for expectedMessage, third := range map[string]blobstore.Backend{
		"simulated outage": interceptedBackend{p.backends[2], func(bool) error { return faultstore.ErrUnreachable }},
		"it is empty":      faultstore.New(), "of which 2 are given": nil,
		"does not return what was just written": corruptingBackend{p.backends[2]},
	} {
		p.replaceLocations(unpacked)
		var locations []quorumstore.Location
		for _, backend := range []blobstore.Backend{p.backends[0], p.backends[1], third} {
			if backend != nil {
				locations = append(locations, quorumstore.Location{Store: blobstore.NewWithBackend(backend, faultstore.GetKeys)})
			}
		}
		_, err := ledger.NewArchive(quorumstore.New(locations, quorumstore.Options{IsReadOnly: true})).Pack(t.Context(), packAll)
		require.ErrorContains(t, err, expectedMessage)
		for _, backend := range p.backends {
			segmentCount, _ := countObjects(listLedgerNames(backend))
			require.Equal(t, 5, segmentCount, expectedMessage)
		}
	}
}

func TestPackerRewritesADamagedPackAndSkipsADamagedSegment(t *testing.T) {
	p := newPackablePartition(t)
	expected, unpacked := p.readContent(p.archive), p.copyLocations()
	damageEverywhere := func(isDamaged func(name string) bool) {
		for _, backend := range p.backends {
			objects := backend.CopyObjects()
			for name := range objects {
				if isDamaged(name) {
					objects[name] = flipLastBit(objects[name])
				}
			}
			backend.ReplaceObjects(objects)
		}
	}
	require.False(t, p.packUntilCrash(len(p.backends)))
	damageEverywhere(func(name string) bool { return strings.Contains(name, "/packs/") })
	_, err := p.archive.Pack(t.Context(), packAll)
	require.ErrorIs(t, err, blobstore.ErrDamaged)
	p.requireOnePack(1)
	require.True(t, equalContents(expected, p.readContent(p.archive)))

	p.replaceLocations(unpacked)
	names, err := p.archive.ListSegmentNames(t.Context(), 0)
	require.NoError(t, err)
	damageEverywhere(func(name string) bool { return name == names[1] })
	_, err = p.archive.Pack(t.Context(), packAll)
	require.ErrorContains(t, err, names[1])
	p.requireOnePack(2)
}

func TestConcurrentPackersAndAReaderAgree(t *testing.T) {
	t.Parallel()
	p, backend := newPartitionInMemory(t, 300, 20)
	backend.SetFaults(faultstore.Faults{Latency: requestLatency})
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error)
		for range 2 {
			go func() {
				_, err := openTimedLocations(true, backend).Pack(t.Context(), packAll)
				results <- err
			}()
		}
		archive := openTimedLocations(true, backend)
		for remainingCount := 2; remainingCount > 0; {
			require.Equal(t, p.GetTree().GetRoot(), readLastRoot(t, archive))
			select {
			case err := <-results:
				require.NoError(t, err)
				remainingCount--
			default:
			}
		}
		segmentCount, _ := countObjects(listLedgerNames(backend))
		require.Equal(t, 1, segmentCount)
		backend.TakeCounts()
		roundTripCount := countRoundTrips(func() { readLastRoot(t, archive) })
		callCount, _ := backend.TakeCounts()
		t.Logf("a replay of 300 packed segments takes %d requests and %d round trips", callCount, roundTripCount)
		require.Less(t, callCount, 60)
	})
}

// coldPackBackend has moved its packs to cold storage.
type coldPackBackend struct{ *faultstore.Backend }

func (b coldPackBackend) Pin(context.Context) (blobstore.Backend, error) { return b, nil }

func (b coldPackBackend) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if strings.Contains(name, "/packs/") {
		return nil, blobstore.ErrColdStorage
	}
	return b.Backend.ReadRange(ctx, name, offset, length)
}

func TestColdStartAndArchivingContinueWithPacksInColdStorage(t *testing.T) {
	t.Parallel()
	p, backend := newPartitionInMemory(t, 3, 5)
	_, err := p.archive.Pack(t.Context(), packAll)
	require.NoError(t, err)
	p.archive = ledger.NewArchiveAt(blobstore.NewWithBackend(coldPackBackend{backend}, faultstore.GetKeys))
	p.beginEpoch(2)
	end, err := ledger.ReadEnd(0, p.Machine)
	require.NoError(t, err)
	comparison, err := p.archive.CompareEnd(t.Context(), end, cluster)
	require.NoError(t, err)
	require.Empty(t, comparison.Tails)
	p.archiveBacklog(0)
	_, err = p.proveLeaf(p.receipts[0].LeafIndex, p.receipts[0].TreeSize)
	require.ErrorIs(t, err, blobstore.ErrColdStorage)
	require.ErrorIs(t, p.replayArchive(replay.Options{}).Err, blobstore.ErrColdStorage)
}

func TestDirectoryOfLargeSegmentsIsSplitBetweenPacks(t *testing.T) {
	t.Parallel()
	p, backend := newPartitionInMemory(t, 0, 0)
	for segmentIndex := range 26 {
		var items []*corepb.Item
		for index := range 20 {
			serial := uint64(20*segmentIndex + index)
			command := coretest.NewCommand(coretest.MakeID(p.unixNanos, serial), fmt.Sprintf("fill:a/1:%d:150000", serial), "a/1")
			items = append(items, &corepb.Item{Operation: &corepb.Item_Command{Command: command}})
		}
		p.applyItems(items...)
		p.runCommands(1)
		p.archiveBacklog(0)
	}
	expected := p.readContent(p.archive)
	_, err := p.archive.Pack(t.Context(), packAll)
	require.NoError(t, err)
	segmentCount, packCount := countObjects(listLedgerNames(backend))
	require.Equal(t, [2]int{1, 2}, [2]int{segmentCount, packCount})
	require.True(t, equalContents(expected, p.readContent(p.archive)))
}
