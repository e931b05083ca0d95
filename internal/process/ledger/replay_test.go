package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/replay"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// substitutingLoader runs other code than the code hash names.
type substitutingLoader struct{ coretest.Loader }

func (l substitutingLoader) Load(codeHash execution.CodeHash, _ func() (*wire.Artifact, error)) (execution.Program, error) {
	return l.Loader.Load(codeHash, func() (*wire.Artifact, error) { return coretest.NewArtifact("other"), nil })
}

// archiveScripts runs each script as a command of one entry, and archives it.
func archiveScripts(t *testing.T, scripts ...string) (*testPartition, []*corepb.Item) {
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	var items []*corepb.Item
	for index, script := range scripts {
		command := coretest.NewCommand(coretest.MakeID(p.unixNanos, uint64(index)), script, "a/1")
		items = append(items, &corepb.Item{Operation: &corepb.Item_Command{Command: command}})
	}
	p.applyItems(items...)
	p.archiveBacklog(0)
	return p, items
}

func TestReplayNamesTheFirstDifference(t *testing.T) {
	p, _ := archiveScripts(t, "add:a/1:a", "version:a/1", "version:a/1")
	var difference *replay.Difference
	require.ErrorAs(t, p.replayArchive(replay.Options{Loader: substitutingLoader{}}).Err, &difference)
	require.Equal(t, [2]uint64{3, 3}, [2]uint64{difference.LogIndex, difference.LeafIndex})
	require.Contains(t, difference.Detail, "8000-000000000001")
	require.Contains(t, difference.Detail, "differs in [ResultDigest]")
}

func TestCandidateReportsOnlyChangedOutcomesAndChangesNoState(t *testing.T) {
	p, items := archiveScripts(t, "add:a/1:a emit:a/1:claim", "add:a/1:a version:a/1", "add:a/1:a")
	var changes []*replay.Change
	options := replay.Options{Candidate: coretest.NewArtifact("v2"), OnChange: func(change *replay.Change) { changes = append(changes, change) }}
	report := p.replayArchive(options)
	require.NoError(t, report.Err)
	require.Equal(t, p.GetTree().GetRoot(), report.AuditRoot)
	require.Equal(t, [3]uint64{3, 1, 0}, [3]uint64{report.ComparedCount, report.ChangedCount, report.UndeterminedCount})
	require.Len(t, changes, 1)
	require.Equal(t, items[1].GetCommand().Id, changes[0].CommandID[:])
	require.Equal(t, []string{"result"}, changes[0].Differences)

	manifest := &wire.Manifest{}
	require.NoError(t, manifest.UnmarshalVT(options.Candidate.Manifest))
	for _, handler := range manifest.Handlers {
		if handler.Name == "run1" {
			handler.Name = "renamed"
		}
	}
	options.Candidate.Manifest = wire.Marshal(manifest)
	require.EqualValues(t, 3, p.replayArchive(options).UndeterminedCount)
}

// takeBackup returns the partition's present state.
func (p *testPartition) takeBackup(name string) replay.Backup {
	rows, logIndex := p.store.(*kvtest.Store).Clone(), p.index
	return replay.Backup{Name: name, PartitionCount: 1, LoadPartition: func(_ context.Context, _ group.ID, state *storage.State) (uint64, error) {
		state.Wipe(nil)
		rows.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
			state.Set(key, value)
			return true
		})
		state.FinishEntry(storage.Position{Index: logIndex})
		return logIndex, nil
	}}
}

func TestReplayOfAPeriodBeginsAtTheNewestSuitableBackup(t *testing.T) {
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	p.runCommands(10)
	p.archiveBacklog(0)
	p.runCommands(20)
	early := p.takeBackup("early")
	p.runCommands(30)
	discarded := p.clonePartition()
	discarded.beginEpoch(2)
	p.runCommands(40)
	since := time.Unix(0, p.unixNanos)
	late := p.takeBackup("late")
	p.runCommands(50)
	until, root := time.Unix(0, p.unixNanos), p.GetTree().GetRoot()
	p.runCommands(60)
	p.archiveBacklog(0)
	names, err := p.archive.ListSegmentNames(t.Context(), 0)
	require.NoError(t, err)

	backups := []replay.Backup{discarded.takeBackup("discarded"), late, early}
	options := replay.Options{Backups: backups, Since: since, Until: until, Candidate: coretest.NewArtifact("v2"), OnChange: func(*replay.Change) {}}
	report := p.replayArchive(options)
	require.NoError(t, report.Err)
	require.Equal(t, []any{"early", uint64(90), uint64(90), root}, []any{report.BackupName, report.LeafCount, report.ComparedCount, report.AuditRoot})
	options.Backups = backups[:2]
	require.ErrorIs(t, p.replayArchive(options).Err, replay.ErrUnsuitableBackup)

	report = p.replayArchive(replay.Options{Backups: backups})
	require.NoError(t, report.Err)
	require.Equal(t, []any{"late", uint64(110), p.GetTree().GetRoot()}, []any{report.BackupName, report.LeafCount, report.AuditRoot})
	require.NoError(t, p.blobs.Delete(t.Context(), names[0]))
	require.ErrorIs(t, p.replayArchive(replay.Options{Backups: backups}).Err, ledger.ErrNotContinued)
}

func TestReplayRefusesABackupWithOtherLeavesThanTheArchive(t *testing.T) {
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	p.archiveBacklog(0)
	other := p.clonePartition()
	other.runCommands(5)
	options := replay.Options{Backups: []replay.Backup{other.takeBackup("other")}}
	require.ErrorContains(t, p.replayArchive(options).Err, "it ends at tree size")
	p.runCommands(5)
	p.writeSegment()
	require.ErrorContains(t, p.replayArchive(options).Err, "the backup has root")
}
