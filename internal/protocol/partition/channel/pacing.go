package channel

// A channel is quiet if no message waits for it: its batches only compare both ends. Their number grows with the square of
// the partitions, and if they overload the nodes, each election and each timeout adds more. They are therefore sent at a
// bounded rate, share their entries, and time out later the more of them are outstanding. Batches still enter the log in order.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

const (
	// A leader sends firstProbeCount quiet batches at once. In each tick it then sends probesPerNodeTick over
	// the node's replicas, and at most maxProbesPerTick. A busy node's ticks are late, so its loops keep short turns.
	firstProbeCount   = 64
	probesPerNodeTick = 4096
	maxProbesPerTick  = 16
	// budgetLifetime is how often the node's replicas are counted.
	budgetLifetime = time.Second
	// Each quiet channel that waits for its peer lengthens their timeout by resendDelayPerPeer, which bounds the resends to
	// 100 a second. Peers announce their progress, so resends only replace lost batches.
	resendDelayPerPeer = 10 * time.Millisecond
	// Each partition lengthens the time after which a quiet channel tries another path.
	pathDelayPerPeer = 2 * resendDelayPerPeer
	// Each unconfirmed peer lengthens the interval of a leader's ticks by tickDelayPerPeer, and the time
	// for which a comparison waits for others to share its entry by gatherDelayPerPeer.
	tickDelayPerPeer   = time.Millisecond
	gatherDelayPerPeer = time.Millisecond
)

// pacingState is the part of a Table that paces quiet channels.
type pacingState struct {
	// queue has the channels that wait to send a batch, of which credit may before the next tick.
	queue  []*peerChannel
	credit int
	// budget is the credit of a tick, until budgetEndTime.
	budget        int
	budgetEndTime time.Duration
	// waitingCount is the number of quiet channels that waited for their peer at the last tick.
	waitingCount int
	nextTickTime time.Duration
	// gathered has the comparisons that wait for their entry.
	gathered []*corepb.ChannelBatch
}

// peerPacing is the part of a peerChannel that paces it while it is quiet.
type peerPacing struct {
	// isPeerComparing is ChannelBatch.comparison_requested of the peer's last batch.
	isPeerComparing bool
	// needsBatch and needsReply describe the next batch. isQueued is true while queue has the channel.
	needsBatch, needsReply, isQueued bool
}

// isQuiet is true while the peer is unconfirmed, since it takes no message until then.
func (t *Table) isQuiet(channel *peerChannel) bool {
	state := &channel.released
	return !state.Mismatch && (state.Stage != channels.StageConfirmed || !t.awaitsAcknowledgement(channel))
}

// getProbeTimeout returns how long a quiet channel waits for its peer.
func (t *Table) getProbeTimeout() time.Duration {
	return resendTimeout + t.config.GetAttemptDelay() + 2*t.getGatherDelay() + time.Duration(t.pacing.waitingCount)*resendDelayPerPeer
}

func (t *Table) getGatherDelay() time.Duration {
	return time.Duration(len(t.machine.GetChannels().ListUnconfirmedPeers())) * gatherDelayPerPeer
}

// skipsTick reports whether the last tick is too recent for the number of unconfirmed peers.
func (t *Table) skipsTick() bool {
	peerCount, now := len(t.machine.GetChannels().ListUnconfirmedPeers()), t.config.Loop.GetElapsed()
	if peerCount > 0 && now < t.pacing.nextTickTime {
		return true
	}
	t.pacing.nextTickTime = now + time.Duration(peerCount)*tickDelayPerPeer
	return false
}

// announceAgreement precedes the change of t.released to summary. Tick has skipped the compared channels until then.
func (t *Table) announceAgreement(summary *core.Summary) {
	if !summary.AllChannelsAgree || t.released.AllChannelsAgree {
		return
	}
	clear(t.isIdle)
	for offset := range t.peers {
		if channel := t.peers[(int(t.router.ID)+offset)%len(t.peers)]; channel != nil && channel.isPeerComparing {
			t.queueBatch(channel, false)
		}
	}
	t.config.ArmTick()
}

// probePeer sends a batch that requests a reply. That of a quiet channel waits for its turn.
func (t *Table) probePeer(channel *peerChannel, node group.NodeID) {
	if t.isQuiet(channel) {
		t.queueBatch(channel, true)
	} else {
		t.sendBatch(channel, node, true)
	}
}

func (t *Table) queueBatch(channel *peerChannel, needsReply bool) {
	channel.needsBatch, channel.needsReply = true, channel.needsReply || needsReply
	if !channel.isQueued {
		channel.isQueued, t.pacing.queue = true, append(t.pacing.queue, channel)
		t.triggerSend()
	}
}

// renewCredit runs at each tick.
func (t *Table) renewCredit() {
	p := &t.pacing
	if now := t.config.Loop.GetElapsed(); len(p.queue) > 0 && now >= p.budgetEndTime {
		p.budget, p.budgetEndTime = min(max(probesPerNodeTick/max(t.config.CountReplicas(), 1), 1), maxProbesPerTick), now+budgetLifetime
	}
	p.credit = max(p.credit, p.budget)
}

// sendQueuedBatches leaves a batch that cannot be sent to a later probe.
func (t *Table) sendQueuedBatches() {
	p := &t.pacing
	if len(p.queue) > 0 {
		t.config.ArmTick()
	}
	for ; len(p.queue) > 0 && p.credit > 0 && !t.isStopped; p.queue = p.queue[1:] {
		channel := p.queue[0]
		channel.isQueued, t.isIdle[channel.peer] = false, false
		if channel.needsBatch && t.sendBatch(channel, t.getPeerNode(channel), channel.needsReply) {
			p.credit--
		}
	}
}

// gatherComparison proposes batch, which has no messages, together with others.
func (t *Table) gatherComparison(batch *corepb.ChannelBatch) {
	p, delay := &t.pacing, t.getGatherDelay()
	if p.gathered = append(p.gathered, batch); delay == 0 {
		t.proposeGathered()
	} else if len(p.gathered) == 1 {
		t.config.Loop.PostAfter(delay, t.proposeGathered)
	}
}

func (t *Table) proposeGathered() {
	if t.isStopped {
		return
	}
	for _, batch := range t.pacing.gathered {
		t.proposeItem(batch)
	}
	t.pacing.gathered = nil
}
