package partition

// This file supplies the fields of an entry with which replicas recognize and bound lost history.

import (
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/session"
	"github.com/nivara-health/quorate/internal/version"
)

// canLogPositions counts the state's version too: this node may not have heard of an upgrade that is in the log.
func (l *leader) canLogPositions() bool {
	return max(l.getProtocolVersion(), l.machine.GetProtocolVersion()) >= version.Third
}

// getEntryTerm returns Entry.term for a new entry.
func (l *leader) getEntryTerm() uint32 {
	if !l.canLogPositions() {
		return 0
	}
	firstTerm := l.machine.GetLineage().GetEpoch() << group.EpochShift
	return uint32((l.term - firstTerm) % session.TermCount)
}

// getItemSessionToken returns Item.session_token for r.
func (l *leader) getItemSessionToken(r *request) []byte {
	if r.GetQuery() == nil || !l.canLogPositions() {
		return nil
	}
	return r.SessionToken
}

// getEntryCreationTime returns Entry.created_unix_nanos for a new entry.
func (l *leader) getEntryCreationTime() int64 {
	createdAt := l.config.Cluster.CreatedAt
	if l.machine.GetLogUnixNanos() != 0 || createdAt.IsZero() || !l.canLogPositions() {
		return 0
	}
	return createdAt.UnixNano()
}
