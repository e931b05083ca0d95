package sim

// These faults keep a leader's executed entries from committing, while its clients, channels,
// gateway and archive stay in reach, and then let another leader replace or commit them.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	counterEntryTruncated        = "outcome.executed_entry_truncated"
	counterReservationUnreleased = "outcome.reservation_without_commit"

	truncationRoundCount = 3
	// maxUncommittedTime is about as long as a leader without commits keeps leading.
	maxUncommittedTime = 600 * time.Millisecond
	// backlogClaimCount claims have more rebates than may be sent without a reservation.
	backlogClaimCount = 40
)

// raftFilter intercepts the messages between the replicas of one partition.
type raftFilter struct {
	partition     group.ID
	isIntercepted func(from, to group.NodeID, lane network.Lane) bool
	// held delivers each intercepted message.
	held []func()
}

func (l *linkState) interceptRaftMessage(
	from, to group.NodeID, lane network.Lane, message network.Message, deliver func(),
) bool {
	f := l.raftFilter
	isRaftMessage := f != nil && message.Kind == network.KindReplica && message.Group == f.partition
	if !isRaftMessage || !f.isIntercepted(from, to, lane) {
		return false
	}
	f.held = append(f.held, deliver)
	return true
}

func ignoreResponse(*wire.Response) {}

// findLeader returns the running machine that leads partition in the greatest term, or nil.
func (s *simulation) findLeader(partition group.ID) (leader *machine) {
	var term uint64
	for _, m := range s.machines {
		if report, _ := m.findReplica(partition); report.Status.Leading && report.Status.Term > term && !m.isPaused {
			leader, term = m, report.Status.Term
		}
	}
	return leader
}

func (n *nemesis) waitForSuccessor(partition group.ID, deposed *machine) bool {
	hasSuccessor := func() bool { return !slices.Contains([]*machine{nil, deposed}, n.findLeader(partition)) }
	for deadline := n.GetElapsed() + maxFaultDuration; !hasSuccessor() && n.GetElapsed() < deadline; {
		n.runFor(10 * time.Millisecond)
	}
	return hasSuccessor()
}

// findFamilyLeader returns the partition of target's family and its leader, which may be nil.
func (s *simulation) findFamilyLeader(target member) (group.ID, *machine) {
	partition := s.cluster.Placement.NamedGroups[target.getFamilyID()]
	return partition, s.findLeader(partition)
}

func (n *nemesis) truncateRepeatedly(*machine) (isInjected bool) {
	for range truncationRoundCount {
		isInjected = n.truncateExecutedEntries() || isInjected
		n.runFor(n.drawDuration(300 * time.Millisecond))
	}
	return isInjected
}

// truncateExecutedEntries reports whether the partition that it has drawn had a leader.
func (n *nemesis) truncateExecutedEntries() bool {
	target := member(n.random.IntN(memberCount))
	if n.drawChance(0.3) && n.waitForReservation() {
		target = 0
		n.counts[counterReservationUnreleased]++
	}
	partition, leader := n.findFamilyLeader(target)
	if leader != nil {
		n.truncateLeader(target, partition, leader)
	}
	return leader != nil
}

func (n *nemesis) truncateLeader(target member, partition group.ID, leader *machine) {
	// The side of the leader is a minority that gets its entries.
	side, voters := []group.NodeID{leader.id}, n.getVoters(partition)
	if follower := drawElement(n.random, voters...); len(voters) > 3 && follower != leader.id {
		side = append(side, follower)
	}
	// If only the acknowledgements are lost, the successor commits the entries that the leader rolls back.
	losesAcknowledgements := n.drawChance(0.3)
	filter := &raftFilter{partition: partition, isIntercepted: func(from, to group.NodeID, lane network.Lane) bool {
		if losesAcknowledgements {
			return lane == network.LaneNormal && to == leader.id
		}
		return lane == network.LaneNormal && from == leader.id && !slices.Contains(side, to)
	}}
	n.links.raftFilter = filter
	defer func() { n.links.raftFilter = nil }()
	duration := n.drawDuration(maxUncommittedTime)
	n.scheduleProbes(target, partition, side, duration)
	n.runFor(duration)

	hadUncommitted := leader.hasUncommittedEntries(partition)
	filter.isIntercepted = func(from, to group.NodeID, _ network.Lane) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	}
	if n.waitForSuccessor(partition, leader) && hadUncommitted && !losesAcknowledgements {
		n.counts[counterEntryTruncated]++
	}
	n.runFor(n.drawDuration(200 * time.Millisecond))
}

// waitForReservation builds a backlog of intents on the partition of member 0.
// It reports whether that partition's executor has just proposed a reservation.
func (n *nemesis) waitForReservation() bool {
	partition, _ := n.findFamilyLeader(0)
	for range backlogClaimCount {
		n.workload.sendClaim(n.workload.createClaimFor(0, 0), &client{}, ignoreResponse)
	}
	count := n.release.reservationCounts[partition]
	isProposed := func() bool { return n.release.reservationCounts[partition] > count }
	n.runUntil(200*time.Millisecond, isProposed)
	return isProposed()
}

// scheduleProbes sends the machines in side every kind of request that could show an uncommitted entry.
func (n *nemesis) scheduleProbes(target member, partition group.ID, side []group.NodeID, duration time.Duration) {
	const probeCount = 12
	leader, session := n.machines[side[0]-1], &client{positions: n.workload.setupClient.positions}
	var codeHash []byte
	if n.drawChance(0.3) {
		codeHash = n.release.stageVersion(leader, partition)
	}
	for range probeCount {
		n.Schedule(n.drawDuration(drawElement(n.random, 5*time.Millisecond, duration)), func() {
			switch m := n.machines[drawElement(n.random, side...)-1]; n.random.IntN(5) {
			case 0, 1:
				n.workload.sendClaimTo(leader, n.release.sendToReplica, n.workload.createClaimFor(target, 0), session, ignoreResponse)
			case 2, 3:
				n.workload.sendReadTo(m, n.release.sendToReplica, n.workload.createRead(session, target, n.drawChance(0.5)), session, ignoreResponse)
			default:
				n.release.probeStatus(m, partition)
				if codeHash != nil {
					n.release.sendStageRequest(leader, partition, &wire.StageModule{CodeHash: codeHash})
				}
			}
		})
	}
}

// pauseLeaderBeforeAcknowledgements gives a deposed leader a new read, and then old acknowledgements.
func (n *nemesis) pauseLeaderBeforeAcknowledgements(*machine) bool {
	target := member(n.random.IntN(memberCount))
	partition, leader := n.findFamilyLeader(target)
	if leader == nil {
		return false
	}
	filter := &raftFilter{partition: partition, isIntercepted: func(_, to group.NodeID, lane network.Lane) bool {
		return to == leader.id && lane == network.LaneNormal
	}}
	n.links.raftFilter = filter
	sendClaim := func(m *machine) {
		n.workload.sendClaimTo(m, n.sendRequest, n.workload.createClaimFor(target, 0), &client{}, ignoreResponse)
	}
	sendClaim(leader)
	n.runFor(30 * time.Millisecond)
	repair := n.isolateMachines([]*machine{leader})
	n.runFor(2 * time.Millisecond)
	leader.pauseProcess()
	n.links.raftFilter = nil
	if n.waitForSuccessor(partition, leader) {
		sendClaim(n.findLeader(partition))
		n.runFor(300 * time.Millisecond)
	}
	session := &client{}
	n.workload.sendReadTo(leader, n.sendRequest, n.workload.createRead(session, target, false), session, ignoreResponse)
	leader.resumeProcess()
	n.runFor(n.drawDuration(2 * time.Millisecond))
	for _, deliver := range filter.held {
		deliver()
	}
	n.runFor(50 * time.Millisecond)
	repair()
	return true
}
