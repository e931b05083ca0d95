package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

var restartRecord = []byte("record")

// openWithRecord opens the store and group 0, and stores restartRecord.
func (f *fixture) openWithRecord() (*Log, *State) {
	if f.markerRegion == nil {
		f.markerRegion = make([]byte, restartmarker.GetSize(1))
	}
	f.openStore()
	log, state := f.openGroup(0)
	log.StoreRestartRecord(restartRecord)
	return log, state
}

func (f *fixture) reopenAndLoadRecord() []byte {
	f.openStore()
	log, _ := f.openGroup(0)
	return log.LoadRestartRecord()
}

func (f *fixture) installDisk(installed *simdisk.Disk) {
	f.disk, f.simulatedDisk = installed, installed
}

func TestRestartRecordSurvivesTheEndOfAProcessAtAnyMoment(t *testing.T) {
	for seed := range uint64(100) {
		f := newSimulatedFixture(t, seed)
		log, _ := f.openWithRecord()
		f.appendEntries(log, int(seed), 200)
		log.Append(Update{Entries: []*raftpb.Entry{newEntry(seed+1, 1, 200)}}, nil)
		f.scheduler.RunFor(time.Duration(seed%8) * simdisk.DefaultSyncDelay / 3)
		[]func(){f.killProcess, f.losePower, f.closeStore}[seed%3]()
		require.Equal(t, restartRecord, f.reopenAndLoadRecord(), "seed %d", seed)
	}
}

func TestRestartRecordNeedsTheSameHistory(t *testing.T) {
	// Each case returns with the process killed. backup is a copy from before the last process.
	for name, replaceHistory := range map[string]func(f *fixture, backup *simdisk.Disk){
		"OlderLog": func(f *fixture, backup *simdisk.Disk) { f.installDisk(backup) },
		"LogThatAProcessWithoutTheMarkerExtended": func(f *fixture, _ *simdisk.Disk) {
			region := f.markerRegion
			f.markerRegion = nil
			f.openStore()
			log, _ := f.openGroup(0)
			f.appendEntries(log, 1, 10)
			f.killProcess()
			f.markerRegion = region
		},
		"ForkOfEqualLengthWithAnEqualLastFrame": func(f *fixture, backup *simdisk.Disk) {
			original := f.simulatedDisk
			f.installDisk(backup)
			log, _ := f.openWithRecord()
			entry := newEntry(2, 1, 10)
			entry.Data[0]++
			f.waitForCallback(func(done func()) { log.Append(Update{Entries: []*raftpb.Entry{entry}}, done) })
			f.appendEntries(log, 1, 10)
			f.killProcess()
			f.installDisk(original)
		},
		"StateThatTheLogDoesNotContinue": func(f *fixture, _ *simdisk.Disk) {
			_, state := f.openWithRecord()
			state.FinishEntry(Position{Index: 2, Term: 9})
			f.waitForCallback(state.Flush)
			f.killProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSimulatedFixture(t, 1)
			log, _ := f.openWithRecord()
			f.appendEntries(log, 1, 10)
			f.killProcess()
			backup := f.simulatedDisk.Clone()
			log, _ = f.openWithRecord()
			f.appendEntries(log, 2, 10)
			f.killProcess()
			replaceHistory(f, backup)
			require.Nil(t, f.reopenAndLoadRecord())
		})
	}
}
