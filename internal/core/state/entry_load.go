package state

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// EntryLoad counts what one entry has committed, for metrics and inspection. It is no part of the state or of a digest.
type EntryLoad struct {
	// DecidedCount commands have run their handler on this partition, and ParticipatedCount on another.
	DecidedCount, ParticipatedCount, EffectResultCount uint64
	// WrittenEntities has each entity that one of those commands has written here, followed by a NUL byte. It is patient data.
	WrittenEntities []byte
	// isCommandLeaf is true if the newest leaf is that of a command.
	isCommandLeaf bool
}

// CountLeaf precedes the append of a leaf on partition, or of a result that shares one. outcome may be nil.
func (l *EntryLoad) CountLeaf(kind audit.LeafKind, outcome *corepb.Outcome, partition group.ID) {
	l.isCommandLeaf = kind == audit.KindCommand || kind == audit.KindDecision || kind == audit.KindParticipant
	switch {
	case kind == audit.KindEffectResult:
		l.EffectResultCount++
	case !l.isCommandLeaf:
	case len(outcome.GetDeciderLeafHash()) == 0:
		l.DecidedCount++
	case group.ID(outcome.Decider) != partition: // A home that also decides has a second leaf.
		l.ParticipatedCount++
	}
}

// RecordWrites takes this partition's share of the writes of the newest leaf.
func (l *EntryLoad) RecordWrites(writes []*corepb.Row) {
	if !l.isCommandLeaf {
		return
	}
	// A command writes few entities, and the rows of one need not be adjacent. Further ones are not counted.
	var buffer [8][]byte
	recorded := buffer[:0]
	for _, write := range writes {
		if write.Key[0] != kv.RowPrefix {
			continue
		}
		entity := write.Key[1 : bytes.IndexByte(write.Key, 0)+1]
		if len(recorded) < len(buffer) && !slices.ContainsFunc(recorded, func(other []byte) bool { return bytes.Equal(other, entity) }) {
			recorded, l.WrittenEntities = append(recorded, entity), append(l.WrittenEntities, entity...)
		}
	}
}
