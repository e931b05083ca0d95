package executor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
)

const (
	// fallbackFraction of each limit is divided equally and needs no lease.
	fallbackFraction = 0.05
	// equalWeightFraction of the weight is divided equally, and the rest by backlog.
	equalWeightFraction = 0.1
)

// share is a part of a gateway's limits. concurrency is a whole number.
type share struct {
	rate        float64
	concurrency float64
}

func decodeShare(encoded *budgetpb.Share) share {
	return share{encoded.GetRequestsPerSecond(), float64(encoded.GetConcurrency())}
}

func (s share) encodeShare() *budgetpb.Share {
	return &budgetpb.Share{RequestsPerSecond: s.rate, Concurrency: uint32(s.concurrency)}
}

func (s share) addScaled(other share, factor float64) share {
	return share{s.rate + other.rate*factor, s.concurrency + other.concurrency*factor}
}

func getMaxShare(a, b share) share {
	return share{max(a.rate, b.rate), max(a.concurrency, b.concurrency)}
}

func getMinShare(a, b share) share {
	return share{min(a.rate, b.rate), min(a.concurrency, b.concurrency)}
}

func getLimit(gateway *config.Gateway) share {
	return share{float64(gateway.RequestsPerSecond), float64(gateway.MaxConcurrency)}
}

// getFallbackShare returns what each node may use without a lease.
func getFallbackShare(gateway *config.Gateway, nodeCount int) share {
	fallback := share{}.addScaled(getLimit(gateway), fallbackFraction/float64(nodeCount))
	fallback.concurrency = math.Floor(fallback.concurrency)
	return fallback
}

// account is one member's part of one pool. Its shares exclude the fallback share.
type account struct {
	held, demand, target share
	backlog              float64
	// hasTarget is false until the first updateTargets, by when the other nodes have reported what they hold.
	hasTarget bool
}

// member is a node that has reported within leaseDuration.
type member struct {
	id                    group.NodeID
	incarnation, sequence uint64
	reportTime            time.Duration
	// quorumExpiry is when the member stops counting toward the majority. A relayed report does not extend it.
	quorumExpiry time.Duration
	// accounts is parallel to coordinator.pools.
	accounts []account
}

// pool is what remains of a gateway's limits after every node's fallback share.
type pool struct {
	gateway        string
	size, fallback share
	// held is the sum over all members.
	held share

	requestTimeout time.Duration
	callsByNode    map[group.NodeID]reportedCalls
	announcedCalls []*budgetpb.NodeCalls
	// endedCalls are those of processes whose nodes have restarted, by incarnation.
	endedCalls map[uint64]reportedCalls
	// absentCallCount is the sum over endedCalls and the nodes that are no members.
	absentCallCount uint32
}

// coordinator divides the pools among the nodes that report to it. It grants
// only while they hold a majority of all replicas, so the two sides of a network partition
// cannot both spend a pool, and it grants only what no member holds.
type coordinator struct {
	nodeID    group.NodeID
	loop      loop.Loop
	startTime time.Duration
	// replicaCounts has every node. A drained one has no replica, and is not needed for a majority.
	replicaCounts     map[group.NodeID]int
	totalReplicaCount int
	hasMajority       bool
	pools             []pool
	members           []*member
	membersByID       map[group.NodeID]*member
	// extraGatewaysByNode has those of each node's last report that have no pool.
	extraGatewaysByNode map[group.NodeID][]string
}

func newCoordinator(nodeID group.NodeID, cluster *config.Cluster, l loop.Loop) *coordinator {
	c := &coordinator{nodeID: nodeID, loop: l, startTime: l.GetElapsed(), pools: make([]pool, len(cluster.Gateways)), membersByID: map[group.NodeID]*member{}}
	c.extraGatewaysByNode = map[group.NodeID][]string{}
	for index, gateway := range cluster.Gateways {
		c.pools[index] = pool{
			gateway: gateway.Name, requestTimeout: time.Duration(gateway.RequestTimeout),
			callsByNode: map[group.NodeID]reportedCalls{}, endedCalls: map[uint64]reportedCalls{},
		}
	}
	replicaCounts := map[group.NodeID]int{}
	for _, peer := range cluster.Nodes {
		replicaCounts[peer.ID] = 1
	}
	c.setNodes(cluster.Gateways, replicaCounts)
	return c
}

func (c *coordinator) setNodes(gateways []config.Gateway, replicaCounts map[group.NodeID]int) {
	nodeCount := len(replicaCounts)
	c.replicaCounts, c.totalReplicaCount = replicaCounts, 0
	for _, count := range replicaCounts {
		c.totalReplicaCount += count
	}
	for index := range gateways {
		gateway, resized := &gateways[index], &c.pools[index]
		resized.fallback = getFallbackShare(gateway, nodeCount)
		resized.size = getLimit(gateway).addScaled(resized.fallback, -float64(nodeCount))
	}
}

func (c *coordinator) findPool(gateway string) int {
	return slices.IndexFunc(c.pools, func(candidate pool) bool { return candidate.gateway == gateway })
}

// handleReport returns the answer to report, or nil if a later report has arrived.
func (c *coordinator) handleReport(from group.NodeID, report *budgetpb.BudgetMessage) *budgetpb.BudgetMessage {
	sender := c.membersByID[from]
	if sender == nil {
		sender = &member{id: from, accounts: make([]account, len(c.pools))}
		c.membersByID[from], c.members = sender, append(c.members, sender)
	} else if sender.incarnation == report.Incarnation && sender.sequence >= report.Sequence {
		return nil
	}
	sender.incarnation, sender.sequence, sender.reportTime = report.Incarnation, report.Sequence, c.loop.GetElapsed()
	if report.Type == budgetpb.MessageType_MESSAGE_TYPE_REPORT {
		sender.quorumExpiry = sender.reportTime + leaseDuration
	}
	answer := &budgetpb.BudgetMessage{
		Type: budgetpb.MessageType_MESSAGE_TYPE_GRANT, Incarnation: report.Incarnation, Sequence: report.Sequence,
		OtherGateways: c.exchangeGateways(from, report),
	}
	for _, usage := range report.Usages {
		index := c.findPool(usage.Gateway)
		if index < 0 {
			continue
		}
		source, destination := &c.pools[index], &sender.accounts[index]
		source.recordUsage(destination, usage)
		c.learnEarlierCalls(source, sender, usage)
		if destination.hasTarget && c.hasMajority {
			answer.Grants = append(answer.Grants, &budgetpb.Grant{
				Gateway: usage.Gateway, Share: source.grantShare(destination).encodeShare(), Calls: source.announcedCalls, Coordinator: uint32(c.nodeID),
			})
		}
		source.recordCalls(sender, usage, destination.held)
	}
	return answer
}

func (p *pool) recordUsage(destination *account, usage *budgetpb.Usage) {
	p.setHeld(destination, getMaxShare(decodeShare(usage.Held).addScaled(p.fallback, -1), share{}))
	destination.demand = getMaxShare(decodeShare(usage.Demand).addScaled(p.fallback, -1), share{})
	destination.backlog = float64(usage.Backlog)
}

// grantShare returns as much of destination's target as other members do not hold.
func (p *pool) grantShare(destination *account) share {
	available := getMaxShare(p.getCapacity().addScaled(p.held, -1).addScaled(destination.held, 1), share{})
	granted := getMinShare(destination.target, available)
	p.setHeld(destination, getMaxShare(destination.held, granted))
	return granted.addScaled(p.fallback, 1)
}

func (p *pool) setHeld(destination *account, held share) {
	p.held = p.held.addScaled(destination.held, -1).addScaled(held, 1)
	destination.held = held
}

// removeMember follows the end of the process of id.
func (c *coordinator) removeMember(id group.NodeID) {
	releaseSlots := func() {
		for index := range c.pools {
			c.pools[index].releaseIdleSlots(id)
		}
	}
	releaseSlots()
	c.loop.PostAfter(reportPeriod/2, releaseSlots) // Its last report or grant may still be on its way.
	c.removeMembers(func(candidate *member) bool { return candidate.id == id })
}

// removeMembers also recomputes all that depends on the set of members.
func (c *coordinator) removeMembers(shouldRemove func(*member) bool) {
	c.members = slices.DeleteFunc(c.members, func(candidate *member) bool {
		if !shouldRemove(candidate) {
			return false
		}
		for index := range c.pools {
			c.pools[index].setHeld(&candidate.accounts[index], share{})
		}
		delete(c.membersByID, candidate.id)
		return true
	})
	now, replicaCount := c.loop.GetElapsed(), 0
	for _, current := range c.members {
		if now <= current.quorumExpiry {
			replicaCount += c.replicaCounts[current.id]
		}
	}
	c.hasMajority = replicaCount > c.totalReplicaCount/2
	for index := range c.pools {
		c.summarizeCalls(&c.pools[index], now)
	}
}

// updateTargets expires members and computes the share toward which each grant moves.
func (c *coordinator) updateTargets() {
	now := c.loop.GetElapsed()
	c.removeMembers(func(candidate *member) bool { return now-candidate.reportTime > leaseDuration })
	count := len(c.members)
	if count == 0 {
		return
	}
	weights, rates, concurrencies := make([]float64, count), make([]float64, count), make([]float64, count)
	for poolIndex, source := range c.pools {
		totalBacklog := 1.0
		for _, current := range c.members {
			totalBacklog += current.accounts[poolIndex].backlog
		}
		for index, current := range c.members {
			entry := current.accounts[poolIndex]
			weights[index] = equalWeightFraction/float64(count) + (1-equalWeightFraction)*entry.backlog/totalBacklog
			rates[index], concurrencies[index] = entry.demand.rate, entry.demand.concurrency
		}
		divideCapacity(source.size.rate, weights, rates)
		divideCapacity(source.getCapacity().concurrency, weights, concurrencies)
		roundAmounts(concurrencies, c.loop.GetRandom().Float64())
		for index, current := range c.members {
			entry := &current.accounts[poolIndex]
			entry.target, entry.hasTarget = share{rates[index], concurrencies[index]}, true
		}
	}
}

// divideCapacity replaces each demand in amounts with its weighted max-min fair
// part of capacity, plus an equal part of what nobody demands.
func divideCapacity(capacity float64, weights, amounts []float64) {
	order := make([]int, len(amounts))
	totalWeight := 0.0
	for index := range order {
		order[index] = index
		totalWeight += weights[index]
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(amounts[a]/weights[a], amounts[b]/weights[b]) })
	for _, index := range order {
		amounts[index] = min(amounts[index], capacity, capacity*weights[index]/totalWeight)
		capacity -= amounts[index]
		totalWeight -= weights[index]
	}
	for index := range amounts {
		amounts[index] += capacity / float64(len(amounts))
	}
}

// roundAmounts rounds by systematic sampling from offset in [0, 1). The sum and
// each expected value are preserved, so fewer slots than nodes rotate among them.
func roundAmounts(amounts []float64, offset float64) {
	remainder := offset
	for index, amount := range amounts {
		amounts[index], remainder = math.Modf(amount + remainder)
	}
}
