package sim

// These faults keep a leader's executed entries from committing, while its clients, channels,
// gateway and archive stay in reach, and then let another leader replace or commit them.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/wire"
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

func (s *simulation) waitForSuccessor(partition group.ID, deposed *machine) bool {
	hasSuccessor := func() bool { return !slices.Contains([]*machine{nil, deposed}, s.findLeader(partition)) }
	for deadline := s.GetElapsed() + maxFaultDuration; !hasSuccessor() && s.GetElapsed() < deadline; {
		s.runFor(10 * time.Millisecond)
	}
	return hasSuccessor()
}

// findFamilyLeader returns the partition of target's family and its leader, which may be nil.
func (s *simulation) findFamilyLeader(target member) (group.ID, *machine) {
	partition := s.cluster.Placement.NamedGroups[target.getFamilyID()]
	return partition, s.findLeader(partition)
}

func (s *simulation) truncateRepeatedly(*machine) (isInjected bool) {
	for range truncationRoundCount {
		isInjected = s.truncateExecutedEntries() || isInjected
		s.runFor(s.drawDuration(300 * time.Millisecond))
	}
	return isInjected
}

// truncateExecutedEntries reports whether the partition that it has drawn had a leader.
func (s *simulation) truncateExecutedEntries() bool {
	target := member(s.random.IntN(memberCount))
	if s.drawChance(0.3) && s.waitForReservation() {
		target = 0
		s.counts[counterReservationUnreleased]++
	}
	partition, leader := s.findFamilyLeader(target)
	if leader != nil {
		s.truncateLeader(target, partition, leader)
	}
	return leader != nil
}

func (s *simulation) truncateLeader(target member, partition group.ID, leader *machine) {
	// The side of the leader is a minority that gets its entries.
	side, voters := []group.NodeID{leader.id}, s.getVoters(partition)
	if follower := drawElement(s, voters...); len(voters) > 3 && follower != leader.id {
		side = append(side, follower)
	}
	// If only the acknowledgements are lost, the successor commits the entries that the leader rolls back.
	losesAcknowledgements := s.drawChance(0.3)
	filter := &raftFilter{partition: partition, isIntercepted: func(from, to group.NodeID, lane network.Lane) bool {
		if losesAcknowledgements {
			return lane == network.LaneNormal && to == leader.id
		}
		return lane == network.LaneNormal && from == leader.id && !slices.Contains(side, to)
	}}
	s.links.raftFilter = filter
	defer func() { s.links.raftFilter = nil }()
	duration := s.drawDuration(maxUncommittedTime)
	s.scheduleProbes(target, partition, side, duration)
	s.runFor(duration)

	hadUncommitted := leader.hasUncommittedEntries(partition)
	filter.isIntercepted = func(from, to group.NodeID, _ network.Lane) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	}
	if s.waitForSuccessor(partition, leader) && hadUncommitted && !losesAcknowledgements {
		s.counts[counterEntryTruncated]++
	}
	s.runFor(s.drawDuration(200 * time.Millisecond))
}

// waitForReservation builds a backlog of intents on the partition of member 0.
// It reports whether that partition's executor has just proposed a reservation.
func (s *simulation) waitForReservation() bool {
	partition, _ := s.findFamilyLeader(0)
	for range backlogClaimCount {
		s.sendClaim(s.createClaimFor(0, 0), &client{}, ignoreResponse)
	}
	count := s.release.reservationCounts[partition]
	isProposed := func() bool { return s.release.reservationCounts[partition] > count }
	s.runUntil(200*time.Millisecond, isProposed)
	return isProposed()
}

// scheduleProbes sends the machines in side every kind of request that could show an uncommitted entry.
func (s *simulation) scheduleProbes(target member, partition group.ID, side []group.NodeID, duration time.Duration) {
	const probeCount = 12
	leader, session := s.machines[side[0]-1], &client{positions: s.workload.setupClient.positions}
	var codeHash []byte
	if s.drawChance(0.3) {
		codeHash = s.stageVersion(leader, partition)
	}
	for range probeCount {
		s.Schedule(s.drawDuration(drawElement(s, 5*time.Millisecond, duration)), func() {
			switch m := s.machines[drawElement(s, side...)-1]; s.random.IntN(5) {
			case 0, 1:
				s.sendClaimTo(leader, s.sendToReplica, s.createClaimFor(target, 0), session, ignoreResponse)
			case 2, 3:
				s.sendReadTo(m, s.sendToReplica, s.createRead(session, target, s.drawChance(0.5)), session, ignoreResponse)
			default:
				s.probeStatus(m, partition)
				if codeHash != nil {
					s.sendStageRequest(leader, partition, &wire.StageModule{CodeHash: codeHash})
				}
			}
		})
	}
}

// pauseLeaderBeforeAcknowledgements gives a deposed leader a new read, and then old acknowledgements.
func (s *simulation) pauseLeaderBeforeAcknowledgements(*machine) bool {
	target := member(s.random.IntN(memberCount))
	partition, leader := s.findFamilyLeader(target)
	if leader == nil {
		return false
	}
	filter := &raftFilter{partition: partition, isIntercepted: func(_, to group.NodeID, lane network.Lane) bool {
		return to == leader.id && lane == network.LaneNormal
	}}
	s.links.raftFilter = filter
	sendClaim := func(m *machine) {
		s.sendClaimTo(m, s.sendRequest, s.createClaimFor(target, 0), &client{}, ignoreResponse)
	}
	sendClaim(leader)
	s.runFor(30 * time.Millisecond)
	repair := s.isolateMachines([]*machine{leader})
	s.runFor(2 * time.Millisecond)
	leader.pauseProcess()
	s.links.raftFilter = nil
	if s.waitForSuccessor(partition, leader) {
		sendClaim(s.findLeader(partition))
		s.runFor(300 * time.Millisecond)
	}
	session := &client{}
	s.sendReadTo(leader, s.sendRequest, s.createRead(session, target, false), session, ignoreResponse)
	leader.resumeProcess()
	s.runFor(s.drawDuration(2 * time.Millisecond))
	for _, deliver := range filter.held {
		deliver()
	}
	s.runFor(50 * time.Millisecond)
	repair()
	return true
}
