package lineage

// An epoch and a log index do not identify an entry. A cold start from old disks may adopt the uncommitted entries of
// a deposed leader, at indexes where its lost successor had committed others. A term and an index do identify one, and
// every entry before it. Positions therefore name a term, and the state holds the last entry of each term.
//
// The leader writes its term into each entry, because the archive has neither Raft's terms nor its empty entries.

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/session"
)

type termID struct {
	epoch uint64
	term  uint32
}

func (l *Lineage) loadTerms() {
	l.lastIndexByTerm = map[termID]uint64{}
	for _, ended := range state.ReadAll[corepb.EndedTerm](l.store, state.EndedTermPrefix) {
		l.lastIndexByTerm[termID{ended.Epoch, ended.Term}] = ended.LastIndex
	}
}

// RecordTerm takes Entry.term of the current entry. A term that is not greater continues
// the current one, so that positions still ascend after session.TermCount elections.
func (l *Lineage) RecordTerm(term uint32) {
	if term > l.metadata.Term {
		l.EndTerm()
		l.metadata.Term = term
	}
	if l.metadata.Term != 0 {
		l.metadata.TermLastIndex = l.entry.Index
	}
}

// EndTerm precedes the first entry of another term or epoch.
func (l *Lineage) EndTerm() {
	if l.metadata.Term == 0 {
		return
	}
	ended := &corepb.EndedTerm{Epoch: l.GetEpoch(), Term: l.metadata.Term, LastIndex: l.metadata.TermLastIndex}
	key := binary.BigEndian.AppendUint64([]byte{state.EndedTermPrefix}, ended.Epoch)
	l.store.WriteRecord(binary.BigEndian.AppendUint32(key, ended.Term), ended)
	l.lastIndexByTerm[termID{ended.Epoch, ended.Term}] = ended.LastIndex
	l.metadata.Term, l.metadata.TermLastIndex = 0, 0
}

// GetTokenPosition names the last entry that has a term. The entries after it are empty, and change nothing.
func (l *Lineage) GetTokenPosition() session.Position {
	position := session.Position{Partition: l.partition, Epoch: l.GetEpoch(), Index: l.entry.Index}
	if l.metadata.Term != 0 {
		position.Index = session.PackIndex(l.metadata.Term, l.metadata.TermLastIndex)
	}
	return position
}

// FindTerm returns the first term of the current epoch that has an entry at or after logIndex.
func (l *Lineage) FindTerm(logIndex uint64) uint32 {
	term := l.metadata.Term
	for id, lastIndex := range l.lastIndexByTerm {
		if id.epoch == l.GetEpoch() && lastIndex >= logIndex {
			term = min(term, id.term)
		}
	}
	return term
}
