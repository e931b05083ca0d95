package channel

// A partition's channel to itself carries the prepare of an attempt that needs no other partition: that
// of a throttled send, after a deployment has moved its last entity to its home. No peer takes part, so
// the leader logs the messages, and then their acknowledgement. Both ends are in one log and cannot disagree.

// loopbackChannel holds the last message, and the last acknowledgement, that this leader has proposed.
type loopbackChannel struct{ proposedSequence, proposedAcknowledgement uint64 }

// proposeLoopbackBatch follows each release. Nothing leaves the partition, so it may read unreleased state.
func (t *Table) proposeLoopbackBatch() {
	channels := t.machine.GetChannels()
	state := channels.GetChannel(t.router.ID)
	if state == nil || t.isStopped || channels.IsHalted() || len(channels.ListUnconfirmedPeers()) > 0 {
		return
	}
	sent, received := state.Sent.GetSequence(), state.Received.GetSequence()
	afterSequence := max(received, t.loopback.proposedSequence)
	if afterSequence == sent && received <= max(state.Acknowledged.GetSequence(), t.loopback.proposedAcknowledgement) {
		return
	}
	batch := t.machine.BuildChannelBatch(t.router.ID, afterSequence, sent, maxChannelBatchBytes).CloneVT()
	if !t.config.CheckMachine() {
		return
	}
	batch.Positions = nil
	t.loopback = loopbackChannel{batch.Start.GetSequence() + uint64(len(batch.Messages)), received}
	t.proposeBatch(batch)
}
