package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/replay"
)

var cluster = &config.Cluster{ID: "original", Placement: coretest.NewPlacement(1, 0)}

// testPartition is one machine whose entries and archiving the test drives.
type testPartition struct {
	testing.TB
	*core.Machine
	store     kv.Store
	blobs     *blobstore.Store
	archive   *ledger.Archive
	index     uint64
	unixNanos int64
	receipts  []*wire.Receipt
}

func newTestPartition(t testing.TB, configuration blobstore.Config, store kv.Store) *testPartition {
	p := &testPartition{TB: t, blobs: blobtest.Open(t, configuration), unixNanos: 1_798_761_600 * int64(time.Second)}
	p.archive = ledger.NewArchiveAt(p.blobs)
	require.NoError(t, p.archive.Initialize(t.Context(), cluster))
	p.openMachine(store)
	p.beginEpoch(1)
	stage, activation := coretest.NewDeployment("v1", 1)
	p.applyItems(&corepb.Item{Operation: &corepb.Item_StageModule{StageModule: stage}}, &corepb.Item{Operation: &corepb.Item_ActivateModule{ActivateModule: activation}})
	return p
}

func (p *testPartition) openMachine(store kv.Store) {
	machine, err := core.Open(core.Config{Placement: &cluster.Placement, Store: store, Loader: coretest.Loader{}}, p.index)
	require.NoError(p, err)
	p.Machine, p.store = machine, store
}

// clonePartition returns a copy that shares the archive.
func (p *testPartition) clonePartition() *testPartition {
	clone := *p
	clone.receipts = slices.Clone(p.receipts)
	clone.openMachine(p.store.(*kvtest.Store).Clone())
	return &clone
}

func (p *testPartition) applyEntry(entry group.Entry) *state.Applied {
	p.index++
	entry.Index = p.index
	applied, err := p.Apply(entry)
	require.NoError(p, err)
	return applied
}

func (p *testPartition) beginEpoch(id uint64) {
	p.applyEntry(group.Entry{Epoch: &group.Epoch{ID: id, FirstIndex: p.index + 1, UnixNanos: p.unixNanos, Genesis: id == 1}})
	p.unixNanos += int64(2 * time.Second)
}

func (p *testPartition) applyItems(items ...*corepb.Item) *state.Applied {
	p.unixNanos += int64(time.Millisecond)
	return p.applyEntry(group.Entry{Data: wire.Marshal(&corepb.Entry{
		Version: version.First, UnixNanos: p.unixNanos, ElapsedNanos: int64(time.Millisecond), DedupRetentionNanos: int64(time.Second),
		Seed: fmt.Append(nil, rand.Uint64()), Items: items,
	})})
}

// runCommands applies one entry with commandCount commands, and keeps the receipt of one.
func (p *testPartition) runCommands(commandCount int) {
	items := make([]*corepb.Item, commandCount)
	for index := range items {
		command := coretest.NewCommand(coretest.MakeID(p.unixNanos, rand.Uint64()), "add:a/1:a version:a/1", "a/1")
		items[index] = &corepb.Item{Operation: &corepb.Item_Command{Command: command}}
	}
	chosen := rand.IntN(commandCount)
	receipt := p.applyItems(items...).Results[chosen].Record.Receipt.CloneVT()
	receipt.CommandId = items[chosen].GetCommand().Id
	p.receipts = append(p.receipts, receipt)
}

func (p *testPartition) writeSegment() *corepb.ArchiveMark {
	segment, err := p.GetLedger().ReadSegment()
	require.NoError(p, err)
	require.NoError(p, p.archive.WriteSegment(p.Context(), segment, cluster))
	return segment.Mark
}

func (p *testPartition) applyMark(mark *corepb.ArchiveMark) {
	p.applyItems(&corepb.Item{Operation: &corepb.Item_ArchiveMark{ArchiveMark: mark}})
}

func (p *testPartition) archiveBacklog(localLeafCount uint64) {
	for p.GetLedger().GetArchiveState().HasBacklog() {
		mark := p.writeSegment()
		mark.LocalLeafCount = localLeafCount
		p.applyMark(mark)
	}
}

// proveLeaf reads the archive at most once.
func (p *testPartition) proveLeaf(leafIndex, treeSize uint64) (proof *wire.Proof, err error) {
	archived := audit.NewArchived()
	read := func() { proof, err = p.GetTree().Prove(leafIndex, treeSize) }
	if !p.GetTree().ReadWithArchived(archived, read) {
		if err := p.archive.FetchTree(p.Context(), 0, p.GetLineage().ListEpochs(), archived); err != nil {
			return nil, err
		}
		require.True(p, p.GetTree().ReadWithArchived(archived, read))
	}
	return proof, err
}

// requireProofs proves each receipt's leaf at the receipt's size and at that of a later one.
func (p *testPartition) requireProofs() {
	for index, receipt := range p.receipts {
		extended, later := receipt.CloneVT(), p.receipts[index+rand.IntN(len(p.receipts)-index)]
		extended.TreeSize, extended.AuditRoot = later.TreeSize, later.AuditRoot
		for _, expected := range []*wire.Receipt{receipt, extended} {
			proof, err := p.proveLeaf(expected.LeafIndex, expected.TreeSize)
			require.NoError(p, err)
			require.NoError(p, audit.VerifyProof(proof, expected))
		}
	}
}

func (p *testPartition) replayArchive(options replay.Options) replay.Report {
	options.Archive, options.WorkDirectory = p.archive, p.TempDir()
	if options.Loader == nil {
		options.Loader = coretest.Loader{}
	}
	reports, err := replay.Run(p.Context(), options)
	require.NoError(p, err)
	require.Len(p, reports, 1)
	return reports[0]
}

func (p *testPartition) requireReplay(epochID uint64) {
	report := p.replayArchive(replay.Options{EpochID: epochID})
	require.NoError(p, report.Err)
	require.Equal(p, p.GetTree().GetRoot(), report.AuditRoot)
}

func (p *testPartition) countLocalLedgerBytes() (byteCount int) {
	p.store.Scan([]byte{kv.LedgerPrefix}, []byte{kv.LedgerPrefix + 1}, func(key, value []byte) bool {
		byteCount += len(key) + len(value)
		return true
	})
	return byteCount
}

func TestProofsAndReplayOutliveTheLocalLedger(t *testing.T) {
	blobtest.ForEachBackend(t, func(t *testing.T, configuration blobstore.Config) {
		p := newTestPartition(t, configuration, kvtest.NewStore())
		const localLeafCount = 100
		for _, entrySizes := range [][]int{{1}, {1, 2, 3}, {300, 7}, slices.Repeat([]int{499}, 20), {1}, {1}, {256}, {61, 900}} {
			for _, commandCount := range entrySizes {
				p.runCommands(commandCount)
				p.applyEntry(group.Entry{})
			}
			p.archiveBacklog(localLeafCount)
			p.openMachine(p.store)
		}
		require.Equal(t, p.GetTree().GetSize()-localLeafCount, p.GetTree().GetPrunedSize())
		require.Less(t, p.countLocalLedgerBytes(), 1000*200, "only the leaves of the last entry may remain")
		require.Less(t, p.GetLedger().GetArchiveState().BacklogBytes, uint64(200), "only the last mark may remain")
		require.Less(t, p.GetStatus().DedupRecordCount, p.GetTree().GetSize())
		_, err := p.GetTree().Prove(0, 1)
		require.ErrorIs(t, err, audit.ErrArchived)
		p.requireProofs()
		p.requireReplay(0)
	})
}

func TestMarkWithAnotherRootOrPositionDeletesNothing(t *testing.T) {
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	p.runCommands(50)
	valid := p.writeSegment()
	for _, change := range []func(*corepb.ArchiveMark){
		func(mark *corepb.ArchiveMark) { mark.AuditRoot[0] ^= 1 },
		func(mark *corepb.ArchiveMark) { mark.AfterIndex++ },
		func(mark *corepb.ArchiveMark) { mark.LastIndex += 100 },
		func(mark *corepb.ArchiveMark) { mark.TreeSize++ },
	} {
		mark, byteCount := valid.CloneVT(), p.countLocalLedgerBytes()
		change(mark)
		p.applyMark(mark)
		require.Greater(t, p.countLocalLedgerBytes(), byteCount)
		require.Zero(t, p.GetLedger().GetArchiveState().ArchivedIndex)
	}
	p.applyMark(valid)
	require.Equal(t, valid.TreeSize, p.GetTree().GetPrunedSize())
}

func TestDamagedLocalLeavesAreNotArchived(t *testing.T) {
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	segment, err := p.GetLedger().ReadSegment()
	require.NoError(t, err)
	segment.Leaves[100] ^= 1
	require.ErrorContains(t, p.archive.WriteSegment(t.Context(), segment, cluster), "do not lead to root")
}

func TestDiscardedHistoryStaysApartFromItsSuccessor(t *testing.T) {
	discarded := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	discarded.runCommands(300)
	discarded.archiveBacklog(0)
	discarded.runCommands(5)
	discarded.writeSegment() // Its mark is lost, so the next segment overlaps it.
	restored := discarded.clonePartition()
	// The restored log has an entry that the discarded history had overwritten.
	restored.runCommands(9)
	restored.beginEpoch(2)
	for range 3 {
		restored.runCommands(40)
		restored.archiveBacklog(0)
		discarded.runCommands(70)
		discarded.archiveBacklog(0)
	}
	restored.requireProofs()
	restored.requireReplay(0)
	discarded.requireProofs()
	discarded.requireReplay(1)
}

func TestReadEntriesResumesAtEveryPosition(t *testing.T) {
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	for range 10 {
		p.runCommands(1000)
	}
	p.archiveBacklog(0)
	readPositions := func(after ledger.Position) (positions []ledger.Position) {
		for entry, err := range p.archive.ReadEntries(t.Context(), 0, 0, after) {
			require.NoError(t, err)
			positions = append(positions, ledger.Position{Index: entry.Index, TreeSize: entry.TreeSize})
		}
		return positions
	}
	all := readPositions(ledger.Position{})
	require.Equal(t, p.GetTree().GetSize(), all[len(all)-1].TreeSize)
	for index, position := range all[:len(all)-1] {
		require.Equal(t, all[index+1:], readPositions(position))
	}
}

func TestMissingSegmentIsReported(t *testing.T) {
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	for range 3 {
		p.runCommands(10)
		p.archiveBacklog(0)
	}
	names, err := p.blobs.List(t.Context(), "ledger/")
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, "epochs") })
	require.NoError(t, p.blobs.Delete(t.Context(), names[1]))

	report := p.replayArchive(replay.Options{})
	require.ErrorIs(t, report.Err, ledger.ErrGap)
	require.Equal(t, p.receipts[0].AuditRoot, report.AuditRoot)
	_, err = p.proveLeaf(p.receipts[1].LeafIndex, p.receipts[1].TreeSize)
	require.ErrorIs(t, err, ledger.ErrGap)
}
