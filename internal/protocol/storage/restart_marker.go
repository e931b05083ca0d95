package storage

import (
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
)

var stepRejectRestartMarker = probe.NewStep("storage.reject_restart_marker")

// verifyRestartMarker must precede the first write to the log.
func (s *Store) verifyRestartMarker() {
	if s.options.RestartMarker.VerifyLog(s.wal.GetDigest()) {
		stepRejectRestartMarker.Record()
		s.options.Logger.Warn("the data is not what the previous process left; the replicas will rejoin")
	}
}

// GetRestartMarker returns the marker, which has been verified against the log, or nil.
func (s *Store) GetRestartMarker() *restartmarker.Marker { return s.options.RestartMarker }

// LoadRestartRecord returns the last argument of StoreRestartRecord, or nil. A record of an
// earlier process shows that the log still holds every update which that process saw synced.
func (l *Log) LoadRestartRecord() []byte { return l.store.options.RestartMarker.LoadGroup(l.id) }

// StoreRestartRecord keeps record in the restart marker, without a system call. nil erases it.
func (l *Log) StoreRestartRecord(record []byte) {
	l.store.options.RestartMarker.StoreGroup(l.id, record)
}
