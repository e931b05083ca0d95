package sim

// These checks compare each output of a partition, as it leaves, with the committed rows. The
// checks at the end of an execution see such a leak only if a later event happens to depend on it.

import (
	"math"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// releaseHistory is what the checks of this file remember.
type releaseHistory struct {
	*simulation
	// committedIndexes holds the greatest index that each partition is known to have committed.
	committedIndexes  map[group.ID]uint64
	reservationCounts map[group.ID]int
	// forwards holds the callbacks of sendToReplica by tag.
	forwards map[uint64]func(*wire.Response)
}

func newReleaseHistory(s *simulation) *releaseHistory {
	return &releaseHistory{s, map[group.ID]uint64{}, map[group.ID]int{}, map[uint64]func(*wire.Response){}}
}

// getOverlay returns nil if m has never hosted partition.
func (m *machine) getOverlay(partition group.ID) *storage.Overlay {
	if store := m.faultStores[partition]; store != nil {
		return store.Store.(*storage.Overlay)
	}
	return nil
}

func (m *machine) hasUncommittedEntries(partition group.ID) bool {
	return m.node != nil && m.getOverlay(partition) != nil && m.getOverlay(partition).CountEntries() > 0
}

// openCommittedMachine returns nil if m has executed nothing beyond its committed rows, or if those may be damaged.
func (m *machine) openCommittedMachine(partition group.ID) *core.Machine {
	if !m.hasUncommittedEntries(partition) || m.isCorrupt || m.hasDiverged {
		return nil
	}
	s, state := m.simulation, m.getOverlay(partition).GetState()
	configuration := core.Config{Partition: partition, Placement: &s.cluster.Placement, Store: state, Loader: s.module}
	committed, err := core.Open(configuration, state.GetApplied().Index)
	s.require(err == nil || state.Err() != nil, "open partition %d on node %s: %v", partition, m.id, err)
	if err != nil {
		return nil
	}
	return committed
}

func (m *machine) recordCommittedIndexes() {
	indexes := m.simulation.release.committedIndexes
	for partition := range m.simulation.getPartitionLimit() {
		if overlay := m.getOverlay(partition); overlay != nil {
			indexes[partition] = max(indexes[partition], overlay.GetState().GetApplied().Index)
		}
	}
}

// requireCommitted fails if output names an index that no replica of partition has committed.
func (h *releaseHistory) requireCommitted(output string, partition group.ID, index uint64) {
	indexes := h.committedIndexes
	for _, m := range h.machines {
		if index > indexes[partition] {
			m.recordCommittedIndexes()
		}
	}
	h.require(index <= indexes[partition], "release: %s names index %d of partition %d, which has committed %d",
		output, index, partition, indexes[partition])
}

func (h *releaseHistory) verifyCommittedPositions(output string, token []byte) {
	positions, err := session.Decode(token)
	h.require(err == nil, "decode %s: %v", output, err)
	for _, position := range positions.GetLogPositions() {
		_, logIndex := session.UnpackIndex(position.Index)
		h.requireCommitted(output, position.Partition, logIndex)
	}
}

func (h *releaseHistory) verifyReleasedResponse(response *wire.Response) {
	h.verifyCommittedPositions("a session token", response.SessionToken)
	if receipt := response.Receipt; receipt != nil && group.ID(receipt.Partition) != group.ControlID {
		h.requireCommitted("a receipt", group.ID(receipt.Partition), receipt.LogIndex)
	}
	if status := response.GetPartitionStatus(); status != nil && group.ID(status.Partition) != group.ControlID {
		h.requireCommitted("a status", group.ID(status.Partition), status.AppliedIndex)
	}
}

// verifyReadPosition requires that a read of family 0, which is on one partition, saw the committed
// claims up to the position in its token. A query in the log sees only a part of its own entry.
func (h *releaseHistory) verifyReadPosition(r *read) {
	if h.mode != ModeMinority || r.member.getFamily() != 0 {
		return
	}
	positions, _ := session.Decode(r.token) // mergeToken has checked it.
	positions = positions.GetPositions(h.cluster.Placement.NamedGroups[r.member.getFamilyID()])
	_, index := session.UnpackIndex(positions[len(positions)-1].Index)
	actual := r.summary.Family.ClaimCount
	countClaims := func(endIndex uint64) int64 {
		isIncluded := func(c *claim) bool { return c.isExecuted && c.logIndex < endIndex }
		return computeSummary(r.member, h.workload.claims, isIncluded).Family.ClaimCount
	}
	h.require(countClaims(index) <= actual && actual <= countClaims(index+1),
		"release: the read at %s saw %d claims at index %d, where the log has %d",
		r.startTime, actual, index, countClaims(index+1))
}

// verifyReleasedMessage checks a message that m is sending.
func (m *machine) verifyReleasedMessage(message network.Message) {
	s, response, peerMessage := m.simulation, &wire.Response{}, &corepb.PeerMessage{}
	switch {
	case message.Kind == network.KindResponse && response.UnmarshalVTUnsafe(message.Payload) == nil:
		m.recordCommittedIndexes() // The disk may be gone when the response arrives.
		if done := s.release.forwards[response.Tag]; done != nil {
			s.Schedule(0, func() {
				s.release.verifyReleasedResponse(response)
				done(response)
			})
		}
	case message.Kind == network.KindPartition && peerMessage.UnmarshalVTUnsafe(message.Payload) == nil:
		// A relay passes on what another replica has built.
		if hop := peerMessage.Hop; peerMessage.ChannelBatch != nil && hop == corepb.Hop_HOP_UNSPECIFIED {
			m.verifyReleasedBatch(peerMessage.ChannelBatch, message.Group)
		}
	}
}

func (m *machine) verifyReleasedBatch(batch *corepb.ChannelBatch, peer group.ID) {
	s := m.simulation
	s.release.verifyCommittedPositions("a channel batch", batch.Positions)
	if committed := m.openCommittedMachine(group.ID(batch.Sender)); committed != nil {
		channel := committed.GetChannels().SummarizeChannel(peer)
		sentSequence := batch.Start.GetSequence() + uint64(len(batch.Messages))
		s.require(sentSequence <= channel.SentSequence && batch.Received.GetSequence() <= channel.Received.GetSequence() &&
			(channel.Mismatch || !batch.Mismatch),
			"release: partition %d told partition %d of sent %d, received %d and mismatch %t, but has committed %+v",
			batch.Sender, peer, sentSequence, batch.Received.GetSequence(), batch.Mismatch, channel)
	}
}

// verifyReleasedOutbox checks the last sequence and the reservation that m's executor has been shown.
func (m *machine) verifyReleasedOutbox(partition group.ID, lastSequence, reservedSequence uint64) {
	committed := m.openCommittedMachine(partition)
	if committed == nil {
		return
	}
	outbox := &wire.OutboxState{}
	if outboxes := committed.GetOutboxes().ListOutboxes(); len(outboxes) > 0 {
		outbox = outboxes[0]
	}
	m.simulation.require(lastSequence <= outbox.LastSequence && reservedSequence <= outbox.ReservedSequence,
		"release: the executor of partition %d saw sequence %d and reservation %d, but %d and %d have committed",
		partition, lastSequence, reservedSequence, outbox.LastSequence, outbox.ReservedSequence)
}

// probeStatus asks m's replica for its status and its root.
func (h *releaseHistory) probeStatus(m *machine, partition group.ID) {
	status := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{Local: true}}
	h.sendRequest(m, &wire.Request{Group: uint32(partition), Operation: status}, func(*wire.Response) {})
	report, _ := m.findReplica(partition)
	process, root := m.process, &wire.Request_Root{Root: &wire.RootRequest{}}
	h.sendRequest(m, &wire.Request{Group: uint32(partition), Operation: root}, func(response *wire.Response) {
		// The router may have asked a replica that has committed more, unless m has been the leader throughout.
		now, _ := m.findReplica(partition)
		if !report.Status.Leading || !now.Status.Leading || m.process != process || h.findLeader(partition) != m {
			return
		}
		if committed := m.openCommittedMachine(partition); committed != nil && response.GetRoot() != nil {
			h.require(response.GetRoot().TreeSize <= committed.GetTree().GetSize(),
				"release: a root of partition %d has %d leaves, but %d have committed",
				partition, response.GetRoot().TreeSize, committed.GetTree().GetSize())
		}
	})
}

// stageVersion stages a new version on partition as the control group does, and returns its code hash.
func (h *releaseHistory) stageVersion(leader *machine, partition group.ID) []byte {
	artifact := h.createArtifact(h.module.compiledModule)
	codeHash := execution.ComputeCodeHash(artifact)
	stage := &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}
	h.sendStageRequest(leader, partition, stage)
	return codeHash[:]
}

func (h *releaseHistory) sendStageRequest(m *machine, partition group.ID, stage *wire.StageModule) {
	request := &wire.Request{Group: uint32(partition), Operation: &wire.Request_StageModule{StageModule: stage}}
	h.sendToReplica(m, request, func(response *wire.Response) {
		committed := m.openCommittedMachine(partition)
		isCommitted := committed == nil || committed.GetModules().IsStaged(stage.CodeHash)
		h.require(isCommitted || response.Code != wire.Code_CODE_OK,
			"release: node %s acknowledged a version that partition %d has not committed", m.id, partition)
	})
}

// sendToReplica forwards request to m once, and may never call done. A router's
// retry would execute a truncated claim after all, and hide a false refusal or a late answer.
func (h *releaseHistory) sendToReplica(m *machine, request *wire.Request, done func(*wire.Response)) {
	tag := math.MaxUint64 - uint64(len(h.forwards)) // A router's tags begin at a random number.
	h.forwards[tag] = func(response *wire.Response) {
		if response.Code == wire.Code_CODE_NOT_LEADER {
			response.Code = wire.Code_CODE_UNAVAILABLE
		}
		done(response)
	}
	if home := request.GetCommand().GetHome() + request.GetQuery().GetHome(); home != "" {
		request.Group = uint32(h.cluster.Placement.GetPartition(home))
	}
	batch := &nodepb.ForwardBatch{Forwards: []*nodepb.Forward{{Tag: tag, Request: wire.Marshal(request)}}}
	message := network.Message{Kind: network.KindRequest, Payload: wire.Marshal(batch)}
	m.deliverInput(func() { m.node.Receive(m.id, message) })
}
