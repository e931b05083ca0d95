// Package notes stores signed memberships and checkpoints.
//
// The leader collects signatures outside the log, and logs the finished notes so
// that every replica, backup and archive has them. They add no leaf. In protocol 1, each
// checkpoint also paces one step of the scrub.
package notes

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/scrub"
	"github.com/nivara-health/quorate/internal/core/state"
)

func makeMembershipKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{state.SignedNotePrefix, state.MembershipSuffix}, index)
}

// Store stores the signed memberships and the newest signed checkpoint.
type Store struct {
	metadata *corepb.Metadata
	store    *state.Store
	scrubber *scrub.Scrubber
}

// NewStore returns the Store of base.Store.
func NewStore(base state.Base, scrubber *scrub.Scrubber) Store {
	return Store{metadata: base.Metadata, store: base.Store, scrubber: scrubber}
}

// StoreSignedNote applies a SignedNote item.
func (n *Store) StoreSignedNote(signed *corepb.SignedNote) {
	if signed.IsMembership {
		n.store.Set(makeMembershipKey(n.metadata.MembershipCount), []byte(signed.Note))
		n.metadata.MembershipCount++
	} else {
		n.store.WriteRecord([]byte{state.SignedNotePrefix, state.CheckpointSuffix}, signed)
		if !n.scrubber.HasScrubSteps() {
			n.scrubber.ScrubState(scrub.CheckpointScrubbedKeys)
		}
	}
}

// GetMembershipCount counts the logged memberships.
func (n *Store) GetMembershipCount() uint64 { return n.metadata.MembershipCount }

// ReadMembership returns the signed note of the logged membership at index.
func (n *Store) ReadMembership(index uint64) string {
	return string(n.store.Get(makeMembershipKey(index)))
}

// ReadCheckpoint returns the checkpoint that was logged last, or nil.
func (n *Store) ReadCheckpoint() *corepb.SignedNote {
	signed := &corepb.SignedNote{}
	if !n.store.ReadRecord([]byte{state.SignedNotePrefix, state.CheckpointSuffix}, signed) {
		return nil
	}
	return signed
}
