package node

import (
	"log/slog"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/clockguard"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/node/gossip"
)

// leaderEligibility decides which hosted replicas decline leadership. It runs on the gossiper's loop.
type leaderEligibility struct {
	directory *directory.Directory
	guard     *clockguard.Guard
	gossiper  *gossip.Gossiper
	logger    *slog.Logger
	states    map[group.ID]eligibilityState
}

type eligibilityState struct {
	isIneligible bool
	// isArchiveStalledAlone is true while the replica cannot write a segment, although another could.
	isArchiveStalledAlone bool
}

// updateLeaderEligibility moves leadership away from an untrusted clock, a stalling process, stalled archive writes,
// or a replica that must first read the archive. The others may have read it before an outage.
// If no replica's clock is trusted the leader stays, because it can still serve reads.
func (e *leaderEligibility) updateLeaderEligibility() {
	isTrusted := e.guard.IsTrusted()
	for hosted := range e.directory.ListHosted {
		state := e.states[hosted.Entry.ID]
		e.updateArchiveStall(hosted, &state)
		isIneligible := !isTrusted && e.gossiper.HasPeerWithTrustedClock(hosted.Entry) || e.gossiper.IsStallingAlone(hosted.Entry) ||
			state.isArchiveStalledAlone || hosted.Partition != nil && hosted.Partition.AwaitsArchive()
		if isIneligible != state.isIneligible {
			state.isIneligible = isIneligible
			hosted.Replica.SetLeaderEligible(!isIneligible)
		}
		e.states[hosted.Entry.ID] = state
	}
}

// updateArchiveStall sets state.isArchiveStalledAlone, which then lasts as long as the stall.
func (e *leaderEligibility) updateArchiveStall(hosted *directory.Hosted, state *eligibilityState) {
	isFaster := func(id group.NodeID) bool {
		return isFasterWriter(e.gossiper.GetHeartbeat(id), hosted.Partition.GetArchiving().GetArchiveWait())
	}
	wasStalledAlone := state.isArchiveStalledAlone
	state.isArchiveStalledAlone = hosted.IsArchiveStalled() && (wasStalledAlone || slices.ContainsFunc(hosted.Entry.GetReplicas(), isFaster))
	if state.isArchiveStalledAlone && !wasStalledAlone {
		e.logger.Warn("declining leadership because this node cannot write to the archive", "partition", hosted.Entry.ID)
	}
}
