package partition

// This file supplies the fields of an entry with which replicas recognize and bound lost history.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// getEntryTerm returns Entry.term for a new entry.
func (l *leader) getEntryTerm() uint32 {
	firstTerm := l.machine.GetLineage().GetEpoch() << group.EpochShift
	return uint32((l.term - firstTerm) % session.TermCount)
}

// getItemSessionToken returns Item.session_token for r.
func (l *leader) getItemSessionToken(r *request.Request) []byte {
	if len(r.Session) == 0 {
		return nil
	}
	if r.GetQuery() != nil {
		return r.SessionToken
	}
	// A peer has all positions of its current epoch. It serves in a later one only once this partition has logged that.
	var doubtful session.Vector
	for _, position := range r.Session {
		if epoch := l.machine.GetChannels().GetChannel(position.Partition).GetPeerEpoch(); epoch != 0 && epoch != position.Epoch {
			doubtful = append(doubtful, position)
		}
	}
	if len(doubtful) == 0 || r.GetCommand() == nil {
		return nil
	}
	return doubtful.Encode()
}

// getEntryCreationTime returns Entry.created_unix_nanos for a new entry.
func (l *leader) getEntryCreationTime() int64 {
	createdAt := l.config.Cluster.CreatedAt
	if l.machine.GetLogUnixNanos() != 0 || createdAt.IsZero() {
		return 0
	}
	return createdAt.UnixNano()
}
