package export

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

const (
	stepBegin = backuppb.ExportRequest_STEP_BEGIN
	stepOpen  = backuppb.ExportRequest_STEP_OPEN
	stepSeal  = backuppb.ExportRequest_STEP_SEAL
	stepRead  = backuppb.ExportRequest_STEP_READ
)

// fixture is one replica of partition 0. Entry i writes the row i, and has the audit root i.
type fixture struct {
	*testing.T
	scheduler *simloop.Scheduler
	state     *storage.State
	recorder  *Recorder
	service   *Service
	status    group.Status
	// finishComparison ends the last comparison.
	finishComparison func(digest uint64, err error)
}

func (f *fixture) GetStatus() group.Status { return f.status }

func (f *fixture) ConfirmRead(done func(bool)) { done(f.status.Leading) }

func (f *fixture) CompareState(onPosition func(), done func(uint64, error)) {
	f.finishComparison = done
	onPosition()
}

func (f *fixture) CompareHash(_ uint64, onPosition func(), done func(uint64, error)) {
	f.CompareState(onPosition, done)
}

func getPosition(index uint64) *backuppb.Position {
	return &backuppb.Position{Index: index, Term: 1, TreeSize: index, AuditRoot: []byte{byte(index)}}
}

// newFixture returns a replica with 10 entries, and a lease with ID 1.
func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, scheduler: simloop.NewScheduler(1), status: group.Status{CaughtUp: true}}
	process := f.scheduler.NewProcess()
	store, err := storage.Open(storage.Options{Disk: simdisk.New(f.scheduler), Runtime: process})
	require.NoError(t, err)
	f.state = store.OpenOfflineState(0)
	f.recorder = NewRecorder(RecorderConfig{Loop: process.NewLoop("apply"), State: f.state, Replica: f, GetPartitionStatus: func() *wire.PartitionStatus {
		position := getPosition(f.state.GetApplied().Index)
		return &wire.PartitionStatus{TreeSize: position.TreeSize, AuditRoot: position.AuditRoot}
	}})
	f.service = NewService(Config{Loop: process.NewLoop("export"), BlockBytes: 32, FindRecorder: func(group.ID) *Recorder { return f.recorder }})
	f.applyEntries(10, []byte("data"))
	require.Empty(t, f.sendStep(&backuppb.ExportRequest{Step: stepBegin, ExportId: 1}).Error)
	return f
}

func (f *fixture) applyEntries(count int, data []byte) {
	for range count {
		index := f.state.GetApplied().Index + 1
		f.state.Set([]byte{byte(index)}, []byte("row"))
		f.state.FinishEntry(storage.Position{Index: index, Term: 1})
		f.recorder.ObserveEntry(group.Entry{Index: index, Term: 1, Data: data})
	}
}

func (f *fixture) sendStep(request *backuppb.ExportRequest) (response *backuppb.ExportResponse) {
	request.Version = Version
	f.service.Handle(request, func(received *backuppb.ExportResponse) {
		require.Nil(f, response, "a second response")
		response = received
	})
	f.scheduler.RunUntil(time.Minute, func() bool { return response != nil })
	return response
}

func (f *fixture) openExport() string {
	return f.sendStep(&backuppb.ExportRequest{Step: stepOpen, ExportId: 1}).Error
}

func (f *fixture) sealExport(end *backuppb.Position) string {
	return f.sendStep(&backuppb.ExportRequest{Step: stepSeal, ExportId: 1, Position: end}).Error
}

func (f *fixture) readBlock(sequence uint64) *backuppb.ExportResponse {
	return f.sendStep(&backuppb.ExportRequest{Step: stepRead, ExportId: 1, Sequence: sequence})
}

func TestExportHoldsTheSnapshotAndTheEntriesUpToTheSeal(t *testing.T) {
	f := newFixture(t)
	require.Empty(t, f.openExport())
	require.Contains(t, f.readBlock(0).Error, "not been sealed")
	f.applyEntries(2, []byte("data"))
	f.scheduler.Schedule(time.Second, func() { f.applyEntries(5, []byte("data")) })
	require.Empty(t, f.sealExport(getPosition(14)))

	restored := newFixture(t).state
	install := restored.BeginInstall()
	var indexes []uint64
	for sequence, isLast := uint64(0), false; !isLast; sequence++ {
		block := f.readBlock(sequence).Block
		require.Same(t, block, f.readBlock(sequence).Block, "a repeated read")
		require.Contains(t, f.readBlock(sequence+2).Error, "sequence is")
		if len(block.StateChunk) > 0 {
			require.NoError(t, install.WriteChunk(block.StateChunk))
		}
		for _, entry := range block.Entries {
			indexes = append(indexes, entry.Position.Index)
		}
		isLast = block.IsLast
	}
	restored.FinishInstall(install, storage.Position{Index: 10, Term: 1}, nil)
	require.NotNil(t, restored.Get([]byte{10}))
	require.Nil(t, restored.Get([]byte{11}))
	require.Equal(t, []uint64{11, 12, 13, 14}, indexes)
}

func TestSealRefusesAnExportThatCannotBeTrusted(t *testing.T) {
	divergedEnd := getPosition(11)
	divergedEnd.AuditRoot = []byte("other")
	for name, test := range map[string]struct {
		prepare       func(*fixture)
		end           *backuppb.Position
		expectedError string
	}{
		"DivergedReplica":   {func(*fixture) {}, divergedEnd, "differs from the leader's"},
		"EndBeforeSnapshot": {func(*fixture) {}, getPosition(9), "expected at least 10"},
		"LaggingReplica":    {func(*fixture) {}, getPosition(12), "did not answer"},
		"ReplacedState":     {func(f *fixture) { f.recorder.ObserveRestore() }, getPosition(11), "state was replaced"},
		"TooManyBytes":      {func(f *fixture) { f.applyEntries(1, make([]byte, maxRecordedBytes)) }, getPosition(11), "exceed"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.Empty(t, f.openExport())
			f.applyEntries(1, nil)
			test.prepare(f)
			require.Contains(t, f.sealExport(test.end), test.expectedError)
			require.Nil(t, f.readBlock(0).Block)
		})
	}
}

func TestStateDigestIsThatOfTheComparison(t *testing.T) {
	request := &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_GET_STATE_DIGEST, ExportId: 1}
	f := newFixture(t)
	require.Empty(t, f.openExport())
	require.Equal(t, &backuppb.ExportResponse{}, f.sendStep(request))
	f.finishComparison(7, nil)
	require.EqualValues(t, 7, f.sendStep(request).GetStateDigest())

	f = newFixture(t)
	require.Empty(t, f.openExport())
	f.finishComparison(7, errors.New("no majority"))
	require.Equal(t, &backuppb.ExportResponse{Error: "no majority"}, f.sendStep(request))
}

func TestOnlyCurrentReplicasExportAndOnlyLeadersGivePositions(t *testing.T) {
	f := newFixture(t)
	request := &backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_GET_COMMIT_POSITION}
	require.Contains(t, f.sendStep(request).Error, "does not lead")
	f.status.Leading = true
	require.Equal(t, getPosition(10), f.sendStep(request).Position)
	f.status = group.Status{}
	require.Contains(t, f.openExport(), "not caught up")
}

func TestLeasesAreRequiredBoundedAndExpire(t *testing.T) {
	f := newFixture(t)
	require.Contains(t, f.sendStep(&backuppb.ExportRequest{Step: stepOpen, ExportId: 2}).Error, "has no lease")
	require.Empty(t, f.openExport())
	for exportID := uint64(2); exportID <= maxLeaseCount; exportID++ {
		require.Empty(t, f.sendStep(&backuppb.ExportRequest{Step: stepBegin, ExportId: exportID}).Error)
	}
	excess := &backuppb.ExportRequest{Step: stepBegin, ExportId: maxLeaseCount + 1}
	require.Contains(t, f.sendStep(excess).Error, "backups are in progress")

	runFor := func(duration time.Duration) { f.scheduler.RunUntil(duration, func() bool { return false }) }
	runFor(LeaseDuration * 3 / 4)
	f.sendStep(&backuppb.ExportRequest{Step: backuppb.ExportRequest_STEP_RENEW, ExportId: 1})
	runFor(LeaseDuration * 3 / 4)
	require.Len(t, f.recorder.recordings, 1)
	require.Empty(t, f.sendStep(excess).Error)
	runFor(LeaseDuration / 2)
	require.Empty(t, f.recorder.recordings)
	require.Contains(t, f.sealExport(getPosition(10)), "has expired")
}
