package sim

// A cluster in three regions, each with one location of the archive, and the invariant that no region commits alone.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const (
	// From firstRegionSeed on, one block of seeds in regionBlockInterval has regions.
	firstRegionSeed     = 7_000_000
	seedBlockSize       = 1_000_000
	regionBlockInterval = 5

	regionCount        = 3
	regionReplicaCount = 5
	regionNames        = "abc"
)

// regionRoundTrips is indexed by the sum of two different regions' indexes, minus 1.
var regionRoundTrips = [...]time.Duration{25 * time.Millisecond, 45 * time.Millisecond, 65 * time.Millisecond}

func isRegionSeed(seed uint64) bool {
	return combinesFeature(seed, featureRegions) || seed >= firstRegionSeed && (seed-firstRegionSeed)/seedBlockSize%regionBlockInterval == 0
}

// regions is nil in a cluster without them.
type regions struct {
	*simulation
	// hasDistance is false if the regions are as near as the zones of one data centre.
	hasDistance bool
	// outage is nil unless a region is lost.
	outage *regionOutage
	terms  map[termKey]*termProgress
}

type termKey struct {
	group group.ID
	term  uint64
}

// termProgress is what the messages of one term have shown.
type termProgress struct {
	// verifiedCommitIndex begins at the commit index of the leader's first append, which earlier terms have reached.
	verifiedCommitIndex uint64
	hasAppend           bool
	// acknowledgedIndexes holds the last index that a follower in each region has synced.
	acknowledgedIndexes [regionCount]uint64
}

func getRegion(id group.NodeID) int { return int(id-1) % regionCount }

// placeRegions replaces the drawn placement, and returns the number of nodes.
func (s *simulation) placeRegions() (nodeCount int) {
	s.regions = &regions{simulation: s, hasDistance: s.drawChance(0.7), terms: map[termKey]*termProgress{}}
	nodeCount = drawElement(s.random, 5, 6, 7, 8, maxNodeCount, maxNodeCount)
	zoned := config.Cluster{Placement: s.cluster.Placement}
	for index := range nodeCount {
		id := group.NodeID(index + 1)
		zoned.Nodes = append(zoned.Nodes, config.Peer{ID: id, Zone: s.regions.getZone(id)})
	}
	topology.PlaceReplicas(&zoned, regionReplicaCount, regionReplicaCount)
	s.cluster.PartitionReplicas, s.cluster.ControlReplicas = zoned.PartitionReplicas, zoned.ControlReplicas
	s.cluster.DisableBalancing, s.cluster.ReplaceAfter = false, config.Duration(replaceAfter)
	return nodeCount
}

func (r *regions) getZone(id group.NodeID) string {
	if r == nil {
		return ""
	}
	return regionNames[getRegion(id):][:1]
}

func (r *regions) listMachines(region int) []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return getRegion(m.id) != region })
}

// drawTransit returns what the path between two regions does to a message.
func (r *regions) drawTransit(from, to group.NodeID) (delay time.Duration, isLost bool) {
	source, destination := getRegion(from), getRegion(to)
	if r == nil || source == destination {
		return 0, false
	}
	if r.hasDistance {
		delay = regionRoundTrips[source+destination-1] / 2
	}
	if o := r.outage; o != nil && (o.region == source || o.region == destination) {
		return delay + o.extraDelay, r.drawChance(o.lossRate)
	}
	return delay, false
}

// verifyCommit requires that a leader commits only what two regions have acknowledged, its own counting as one.
// Receipts, channel messages and effects wait for that commit, which release.go checks.
func (r *regions) verifyCommit(from group.NodeID, message network.Message) {
	if r == nil || message.Kind != network.KindReplica {
		return
	}
	envelope := &replicapb.Envelope{}
	if envelope.UnmarshalVTUnsafe(message.Payload) != nil || envelope.Raft == nil {
		return
	}
	sent, key := envelope.Raft, termKey{message.Group, envelope.Raft.Term}
	if r.terms[key] == nil {
		r.terms[key] = &termProgress{}
	}
	progress, region := r.terms[key], getRegion(from)
	switch messageType := raftpb.MessageType(sent.Type); {
	case messageType == raftpb.MsgAppResp && !sent.Reject:
		progress.acknowledgedIndexes[region] = max(progress.acknowledgedIndexes[region], sent.Index)
	case messageType == raftpb.MsgApp && (!progress.hasAppend || sent.Commit > progress.verifiedCommitIndex):
		remoteIndex := max(progress.acknowledgedIndexes[(region+1)%regionCount], progress.acknowledgedIndexes[(region+2)%regionCount])
		r.require(!progress.hasAppend || sent.Commit <= remoteIndex,
			"P1: node %s has committed index %d of group %d, of which the other regions have acknowledged %d", from, sent.Commit, message.Group, remoteIndex)
		progress.hasAppend, progress.verifiedCommitIndex = true, sent.Commit
	}
}
