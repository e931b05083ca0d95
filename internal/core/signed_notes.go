package core

// The leader collects signatures outside the log, and logs the finished notes so
// that every replica, backup and archive has them. They add no leaf. In protocol 1, each
// checkpoint also paces one step of the scrub.

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/corepb"
)

// The second byte of keys under signedNotePrefix.
const (
	checkpointSuffix = 'c' // -> the newest SignedNote that is a checkpoint
	fullScrubSuffix  = 'f' // -> FullScrub
	membershipSuffix = 'm' // count of earlier memberships -> signed membership
	scrubSuffix      = 's' // -> ScrubProgress
	codeSuffix       = 'x' // code hash -> CodeDescription
)

func makeMembershipKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{signedNotePrefix, membershipSuffix}, index)
}

func makeCodeDescriptionKey(codeHash []byte) []byte {
	return append([]byte{signedNotePrefix, codeSuffix}, codeHash...)
}

// NoteStore stores the signed memberships and the newest signed checkpoint.
type NoteStore struct {
	metadata *corepb.Metadata
	store    *recordStore
	scrubber *Scrubber
}

func (n *NoteStore) storeSignedNote(signed *corepb.SignedNote) {
	if signed.IsMembership {
		n.store.Set(makeMembershipKey(n.metadata.MembershipCount), []byte(signed.Note))
		n.metadata.MembershipCount++
	} else {
		n.store.writeRecord([]byte{signedNotePrefix, checkpointSuffix}, signed)
		if !n.scrubber.HasScrubSteps() {
			n.scrubber.scrubState(checkpointScrubbedKeys)
		}
	}
}

// GetMembershipCount counts the logged memberships.
func (n *NoteStore) GetMembershipCount() uint64 { return n.metadata.MembershipCount }

// ReadMembership returns the signed note of the logged membership at index.
func (n *NoteStore) ReadMembership(index uint64) string {
	return string(n.store.Get(makeMembershipKey(index)))
}

// ReadCheckpoint returns the checkpoint that was logged last, or nil.
func (n *NoteStore) ReadCheckpoint() *corepb.SignedNote {
	signed := &corepb.SignedNote{}
	if !n.store.readRecord([]byte{signedNotePrefix, checkpointSuffix}, signed) {
		return nil
	}
	return signed
}
