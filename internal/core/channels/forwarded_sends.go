package channels

// A send that has left its queue stays in a channel until its home acknowledges it. From
// protocol 3 it counts toward its module's limit until then, since that home may be down.

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// addForwardedBytes subtracts if byteCount is negative.
func (t *Table) addForwardedBytes(peer group.ID, senderModule string, byteCount int) {
	counters := &t.metadata.ForwardedSends
	index := slices.IndexFunc(*counters, func(counter *corepb.ForwardedSends) bool {
		return group.ID(counter.Peer) == peer && counter.SenderModule == senderModule
	})
	if index < 0 {
		index = len(*counters)
		*counters = append(*counters, &corepb.ForwardedSends{SenderModule: strings.Clone(senderModule), Peer: uint32(peer)})
	}
	if (*counters)[index].ByteCount += uint64(byteCount); (*counters)[index].ByteCount == 0 {
		*counters = slices.Delete(*counters, index, index+1)
	}
}

// releaseForwardedBytes precedes the deletion of an acknowledged message.
func (t *Table) releaseForwardedBytes(peer group.ID, sequence uint64) {
	isOfPeer := func(counter *corepb.ForwardedSends) bool { return group.ID(counter.Peer) == peer }
	if !slices.ContainsFunc(t.metadata.ForwardedSends, isOfPeer) {
		return
	}
	if stored := t.readStoredMessage(peer, sequence); stored.SenderModule != "" {
		t.addForwardedBytes(peer, stored.SenderModule, -len(stored.Message))
	}
}
