package lineage

// A session that has seen a transaction may name only a participant's prepare, and the decider's entry. If a restore
// keeps the first and loses the second, the participant aborts the attempt, and none of its own positions is lost.
// From protocol 4, a partition therefore tells its peers where its epochs have ended, no later than with
// the first message of its new one. Each then recognizes the lost positions of all the others.

import (
	"fmt"
	"slices"
	"unique"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/version"
)

// maxEpochEndCount bounds ChannelBatch.epoch_ends. Peers take a position in an older epoch for lost.
const maxEpochEndCount = 256

// EncodeEpochEnds returns ChannelBatch.epoch_ends, in bytes that never change. Its last position is the beginning of the current epoch.
func (l *Lineage) EncodeEpochEnds() []byte {
	if l.encodedEpochEnds != nil || len(l.epochs) < 2 || !version.DeciderReceipts.AppliesAt(l.metadata.Version) {
		return l.encodedEpochEnds
	}
	lastIndexByEpoch := map[uint64]uint64{}
	for index, next := range l.epochs[1:] {
		lastIndexByEpoch[l.epochs[index].Id] = next.FirstIndex - 1
	}
	for id, lastIndex := range l.lastIndexByTerm {
		lastIndexByEpoch[id.epoch] = max(lastIndexByEpoch[id.epoch], session.PackIndex(id.term, lastIndex))
	}
	var ends session.Vector
	for _, epoch := range l.epochs[max(len(l.epochs)-maxEpochEndCount, 0):] {
		ends = append(ends, session.Position{Partition: l.partition, Epoch: epoch.Id, Index: lastIndexByEpoch[epoch.Id]})
	}
	l.encodedEpochEnds = ends.Encode()
	return l.encodedEpochEnds
}

func (l *Lineage) loadPeerEpochEnds() {
	l.peerEpochEnds = nil
	l.store.Scan([]byte{state.PeerEpochEndsPrefix}, []byte{state.PeerEpochEndsPrefix + 1}, func(_, encoded []byte) bool {
		l.indexPeerEpochEnds(encoded)
		return true
	})
}

func (l *Lineage) indexPeerEpochEnds(encoded []byte) {
	ends, err := session.Decode(encoded)
	if err != nil || len(ends) == 0 {
		l.store.RecordFault(fmt.Errorf("the epoch ends of a peer of partition %d are malformed", l.partition))
		return
	}
	for len(l.peerEpochEnds) <= int(ends[0].Partition) {
		l.peerEpochEnds = append(l.peerEpochEnds, noEpochEnds)
	}
	l.peerEpochEnds[ends[0].Partition] = unique.Make(string(encoded))
}

var noEpochEnds = unique.Make("")

func (l *Lineage) getPeerEpochEnds(peer group.ID) string {
	if int(peer) >= len(l.peerEpochEnds) {
		return ""
	}
	return l.peerEpochEnds[peer].Value()
}

// RecordPeerEpochEnds precedes the messages of a batch of the peer's newest epoch.
func (l *Lineage) RecordPeerEpochEnds(batch *corepb.ChannelBatch) {
	if len(batch.EpochEnds) == 0 || !version.DeciderReceipts.AppliesAt(l.metadata.Version) {
		return
	}
	if l.getPeerEpochEnds(group.ID(batch.Sender)) != string(batch.EpochEnds) {
		l.store.Set([]byte{state.PeerEpochEndsPrefix, byte(batch.Sender >> 8), byte(batch.Sender)}, batch.EpochEnds)
		l.indexPeerEpochEnds(batch.EpochEnds)
	}
}

// isLostOnPeer reports whether another partition has said that it lacks position.
func (l *Lineage) isLostOnPeer(position session.Position) bool {
	var buffer [4]session.Position
	ends, _ := session.DecodeInto(buffer[:0], []byte(l.getPeerEpochEnds(position.Partition))) // indexPeerEpochEnds has checked it.
	return len(ends) > 0 && position.Epoch < ends[len(ends)-1].Epoch && !slices.ContainsFunc(ends, func(end session.Position) bool {
		return end.Epoch == position.Epoch && position.Index <= end.Index
	})
}
