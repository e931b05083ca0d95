package partition

// A prototype of direct acknowledgements (models/attestation.pml), for measurement only: it is not safe. A replica attests
// after the usual time of its sync instead of after the sync, and the destination assumes five voters that never change.

import (
	"os"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
)

const (
	assumedSyncTime = 300 * time.Microsecond
	assumedMajority = 3
)

var usesAttestations = strings.Contains(os.Getenv("QUORATE_PROTOTYPE"), "direct")

type attestedEntry struct {
	sender                     uint32
	epoch, term, index, digest uint64
}

type attestation struct {
	attesterCount int
	leader        group.NodeID
	message       *corepb.PeerMessage
	firstTime     time.Duration
}

type attestationTable struct {
	sentSequences map[group.ID]uint64
	received      map[attestedEntry]*attestation
	sweepTime     time.Duration
}

// attestEntry follows the execution of an entry.
func (p *Partition) attestEntry(executed *release.Entry, peers []group.ID, digest uint64, isCommitted bool) {
	if p.attestations.sentSequences == nil {
		p.attestations.sentSequences = map[group.ID]uint64{}
	}
	for _, peer := range peers {
		summary, previous := p.machine.GetChannels().SummarizeChannel(peer), p.attestations.sentSequences[peer]
		p.attestations.sentSequences[peer] = summary.SentSequence
		node := p.config.GetLeader(peer)
		if isCommitted || summary.SentSequence <= previous || peer == p.config.ID || node == 0 || executed.Term != p.status.Term {
			continue
		}
		message := &corepb.PeerMessage{}
		if p.leader != nil {
			if message = p.leader.channels.BuildAttestedBatch(&executed.Summary, summary, previous); message == nil {
				continue
			}
			message = message.CloneVT()
			p.leader.channels.MarkSent(peer, previous, summary.SentSequence)
		}
		message.RelayPartition = uint32(p.config.ID) + 1
		message.DigestReport = &corepb.DigestReport{Epoch: executed.Summary.Position.Epoch, FirstIndex: executed.Index, Digests: []uint64{executed.Term, digest}}
		p.loop.PostAfter(p.config.Ticker.GetSyncDelay(p.loop.GetElapsed(), true)+assumedSyncTime, func() { p.view.SendPeerMessage(node, peer, message) })
	}
}

// receiveAttestation reports whether message is one.
func (p *Partition) receiveAttestation(from group.NodeID, message *corepb.PeerMessage) bool {
	report, table, now := message.DigestReport, &p.attestations, p.loop.GetElapsed()
	if report == nil || message.RelayPartition == 0 {
		return false
	}
	if table.received == nil {
		table.received = map[attestedEntry]*attestation{}
	}
	if now-table.sweepTime > time.Second {
		table.sweepTime = now
		for key, old := range table.received {
			if now-old.firstTime > time.Second {
				delete(table.received, key)
			}
		}
	}
	key := attestedEntry{message.RelayPartition, report.Epoch, report.Digests[0], report.FirstIndex, report.Digests[1]}
	if table.received[key] == nil {
		table.received[key] = &attestation{firstTime: now}
	}
	known := table.received[key]
	if known.attesterCount++; message.ChannelBatch != nil {
		known.leader, known.message = from, message
	}
	if known.attesterCount >= assumedMajority && known.message != nil && p.leader != nil {
		p.leader.channels.ReceiveBatch(known.leader, known.message)
		known.message = nil
	}
	return true
}
