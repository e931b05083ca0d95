package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
)

const (
	clientCount  = 6
	maxThinkTime = 120 * time.Millisecond
	// responseTimeout is the bound that P7 sets on every response.
	responseTimeout = 2 * time.Second
	clientTimeout   = responseTimeout + 10*time.Millisecond
)

// workload runs the clients, and records what they have sent and received.
type workload struct {
	*simulation
	isStopped      bool
	claims         []*claim
	reads          []*read
	codeHashes     []execution.CodeHash
	fencedAttempts []fencedAttempt
	// setupClient has created the entities. Every session begins with its positions.
	setupClient client
}

// client is one session.
type client struct {
	positions session.Vector
	// tokenTimes holds the time at which each token was merged into positions.
	tokenTimes []time.Duration
	// The tokens of claims and reads are in positions.
	claims []*claim
	reads  []*read
}

func (s *simulation) drawPartition() group.ID {
	return group.ID(s.random.IntN(s.cluster.Placement.GetPartitionCount()))
}

// placeEntities puts family 0 on one partition, and every other entity on a random one.
func (s *simulation) placeEntities() {
	firstPartition := s.drawPartition()
	for m := range member(memberCount) {
		for _, id := range []string{m.getID(), m.getFamilyID(), m.getProviderID()} {
			if s.cluster.Placement.NamedGroups[id] = firstPartition; m.getFamily() != 0 {
				s.cluster.Placement.NamedGroups[id] = s.drawPartition()
			}
		}
	}
}

// generateID returns a UUIDv7 that is stamped clockError after the true time.
func (s *simulation) generateID(clockError time.Duration) []byte {
	const versionBits, variantBit = 0x7000, 1 << 63
	id := binary.BigEndian.AppendUint64(nil, uint64((s.GetUnixNanos()+int64(clockError))/1e6)<<16|versionBits)
	return binary.BigEndian.AppendUint64(id, variantBit|s.random.Uint64()>>2)
}

// sendRequest calls done once, with CODE_OUTCOME_UNKNOWN if there is no response within clientTimeout.
func (s *simulation) sendRequest(m *machine, request *wire.Request, done func(*wire.Response)) {
	process, pauseCount, wasResponsive := m.process, m.pauseCount, m.node != nil && !m.isPaused
	isDone, isAnswered := false, false
	finish := func(response *wire.Response) {
		if !isDone {
			isDone = true
			done(response)
		}
	}
	m.deliverInput(func() {
		if request.GetDeploy() != nil {
			m.pendingDeploymentCount++
		}
		m.node.Handle(authenticateRequest(request), func(response *wire.Response) {
			if request.GetDeploy() != nil {
				m.pendingDeploymentCount--
			}
			s.require(!isAnswered, "node %s responded twice to %T", m.id, request.Operation)
			isAnswered, response = true, response.CloneVT()
			s.addToDigest(fmt.Append(nil, int32(response.Code), response.Result, response.Receipt.GetAuditRoot()))
			s.Schedule(0, func() {
				s.release.verifyReleasedResponse(response) // Not before the end of the apply loop's task, which records the commit.
				finish(response)
			})
		})
	})
	timeout := clientTimeout
	if m.node == nil {
		timeout = s.drawLatency()
	}
	s.Schedule(timeout, func() {
		mustAnswer := wasResponsive && m.process == process && m.pauseCount == pauseCount && request.GetDeploy() == nil
		s.require(isAnswered || !mustAnswer, "P7: node %s did not respond to %T within %s", m.id, request.Operation, responseTimeout)
		finish(&wire.Response{Code: wire.Code_CODE_OUTCOME_UNKNOWN, Message: "client timeout"})
	})
}

func (s *simulation) waitForResponse(m *machine, request *wire.Request) (response *wire.Response) {
	s.sendRequest(m, request, func(received *wire.Response) { response = received })
	s.runUntil(recoveryTimeout, func() bool { return response != nil })
	return response
}

// waitForSuccess repeats request at random nodes until it gets CODE_OK.
func (s *simulation) waitForSuccess(request *wire.Request) (response *wire.Response) {
	s.waitUntil(fmt.Sprintf("the success of %T", request.Operation), func() bool {
		if response = s.waitForResponse(drawElement(s.random, s.machines...), request); response.Code != wire.Code_CODE_OK {
			s.logger.Info("response", "group", request.Group, "code", response.Code, "message", response.Message)
		}
		return response.Code == wire.Code_CODE_OK
	})
	return response
}

func (w *workload) createEntities() {
	w.waitForSuccess(w.createDeployment())
	runCommand := func(handlerName, fields string) {
		command := w.createCommand(handlerName, fields)
		command.Id = w.generateID(0)
		response := w.waitForSuccess(wrapCommand(command))
		w.require(response.Rejection == nil, "%s was rejected with %s, expected a result", handlerName, response.Rejection.GetCode())
		w.mergeToken(&w.setupClient, response)
	}
	for m := range member(memberCount) {
		if m%membersPerFamily == 0 {
			runCommand("create_family", fmt.Sprintf(`"family_id":%q,"deductible_cents":%d`, m.getFamilyID(), m.getDeductibleCents()))
		}
		runCommand("enroll_member", fmt.Sprintf(`"family_id":%q,"member_id":%q`, m.getFamilyID(), m.getID()))
	}
}

func (w *workload) startClients() {
	count := clientCount
	if isCombinedSeed(w.seed) {
		count = combinedClientCount
	}
	for range count {
		w.scheduleOperation(&client{positions: w.setupClient.positions})
	}
}

func (w *workload) scheduleOperation(c *client) {
	w.Schedule(w.nemesis.drawLoadInterval(maxThinkTime), func() {
		if !w.isStopped {
			w.startOperation(c)
		}
	})
}

func (w *workload) startOperation(c *client) {
	// A client does not wait long for a response, so that one blocked partition leaves load on the others.
	isContinued := false
	continueOnce := func(*wire.Response) {
		if !isContinued {
			isContinued = true
			w.scheduleOperation(c)
		}
	}
	w.Schedule(3*maxThinkTime, func() { continueOnce(nil) })
	switch claims, choice := w.claims, w.random.IntN(10); {
	case choice < 4 || len(claims) == 0:
		created := w.createClaim()
		w.sendClaim(created, c, continueOnce)
		if w.drawChance(0.1) {
			w.sendClaim(created, c, continueOnce)
		}
	case choice < 6:
		recentCount := min(len(claims), drawElement(w.random, 5, 50, len(claims)))
		w.sendClaim(drawElement(w.random, claims[len(claims)-recentCount:]...), c, continueOnce)
	default:
		w.sendRead(c, continueOnce)
	}
}

func formatSummaryFields(m member) string {
	return fmt.Sprintf(`"member_id":%q,"provider_id":%q,"service_date":"2027-01-01"`, m.getID(), m.getProviderID())
}

func (w *workload) createClaim() *claim {
	return w.createClaimFor(member(w.random.IntN(memberCount)), drawElement(w.random, 0, 0, 0, w.drawDuration(3*time.Second)-time.Second))
}

func (w *workload) createClaimFor(m member, clockError time.Duration) *claim {
	c := &claim{index: len(w.claims), member: m, billedCents: 1 + w.random.Int64N(1<<30), startTime: w.GetElapsed()}
	if w.drawChance(0.05) {
		c.billedCents = -c.billedCents
	}
	if w.drawChance(0.5) {
		c.rebateCents = 1 + w.random.Int64N(1<<30)
	}
	handlerName := "submit_claim"
	fields := fmt.Sprintf(`%s,"claim_id":"%d","billed_cents":%d,"rebate_cents":%d`, formatSummaryFields(m), c.index, c.billedCents, c.rebateCents)
	if w.drawChance(0.5) {
		handlerName, fields = "submit_family_claim", fmt.Sprintf(`%s,"family_id":%q`, fields, m.getFamilyID())
	}
	c.command = w.createCommand(handlerName, fields)
	c.command.Id = w.generateID(clockError)
	w.claims = append(w.claims, c)
	return c
}

// findClaim returns nil for the intent of another effect than a claim's rebate.
func (w *workload) findClaim(intent *wire.Intent) *claim {
	if intent.Effect != "family_rebate" {
		return nil
	}
	_, _, tagBytes := protowire.ConsumeTag(intent.Payload)
	claimID, _ := protowire.ConsumeString(intent.Payload[tagBytes:])
	index, err := strconv.Atoi(claimID)
	w.require(err == nil, "the payload of intent %s begins with %q, expected a claim ID", intent.Key, claimID)
	return w.claims[index].getLastSubmission()
}

func (w *workload) sendClaim(c *claim, sender *client, done func(*wire.Response)) {
	w.sendClaimTo(drawElement(w.random, w.machines...), w.sendRequest, c, sender, done)
}

// sendFunc is sendRequest or sendToReplica.
type sendFunc func(m *machine, request *wire.Request, done func(*wire.Response))

func (w *workload) sendClaimTo(target *machine, send sendFunc, c *claim, sender *client, done func(*wire.Response)) {
	request, sendTime := wrapCommand(c.command), w.GetElapsed()
	request.BatchPriority, request.Caller = w.drawChance(0.2), w.getClaimCaller(c)
	request.Trace = makeClaimTrace(c)
	w.sendIntrusion(target, c)
	c.unrefusedCount++
	send(target, request, func(response *wire.Response) {
		w.logger.Debug("claim", "index", c.index, "member", c.member, "node", target.id, "sent", sendTime,
			"code", response.Code, "message", response.Message, "leaf_index", response.Receipt.GetLeafIndex())
		switch response.Code {
		case wire.Code_CODE_OK:
			w.recordReceipt(c, response)
			sender.claims = append(sender.claims, c)
			w.mergeToken(sender, response)
		case wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OVERLOADED, wire.Code_CODE_CLOCK_SKEW:
			c.unrefusedCount--
		case wire.Code_CODE_TOO_OLD:
			w.verifyTooOld(c, sendTime)
		case wire.Code_CODE_OUTCOME_UNKNOWN:
		default:
			w.require(false, "claim %d got the unexpected code %s: %s", c.index, response.Code, response.Message)
		}
		w.counts[responseCounterPrefix+response.Code.String()]++
		done(response)
	})
}

func (w *workload) mergeToken(c *client, response *wire.Response) {
	positions, err := session.Decode(response.SessionToken)
	w.require(err == nil, "P5: decode the session token: %v", err)
	c.positions, c.tokenTimes = c.positions.Merge(positions), append(c.tokenTimes, w.GetElapsed())
}

// recordReceipt checks the result of c, and that c has only one receipt.
func (w *workload) recordReceipt(c *claim, response *wire.Response) {
	if c.billedCents < 0 {
		w.require(response.Rejection.GetCode() == "invalid_claim", "claim %d got the rejection %v, expected invalid_claim", c.index, response.Rejection)
	} else {
		var result claimResult
		w.decodeResult(c.command.Handler, response, &result)
		w.require(result == c.getExpectedResult(), "claim %d got the result %+v, expected %+v", c.index, result, c.getExpectedResult())
	}
	w.require(bytes.Equal(response.Receipt.GetCommandId(), c.command.Id), "P1: claim %d got no receipt with its ID", c.index)
	if c.receipt != nil && bytes.Equal(wire.Marshal(c.receipt), wire.Marshal(response.Receipt)) {
		c.lastReceiptTime = w.GetElapsed()
		return
	}
	w.require(c.receipt == nil, "P2: claim %d got a receipt at %s, and earlier one at %s", c.index, receiptPosition{response.Receipt}, receiptPosition{c.receipt})
	c.receipt, c.firstReceiptTime, c.lastReceiptTime = response.Receipt, w.GetElapsed(), w.GetElapsed()
	if onReceipt := w.nemesis.onReceipt; onReceipt != nil {
		w.nemesis.onReceipt = nil
		onReceipt()
	}
}

// mayBeLost reports whether a rollback of all disks may have discarded c after its last receipt.
func (w *workload) mayBeLost(c *claim) bool { return w.findRollback(c) != nil }

// findRollback returns the first rollback that may have discarded the last receipt of c, or nil.
func (w *workload) findRollback(c *claim) *rollback {
	for index, r := range w.nemesis.rollbacks {
		if !r.isKept[c] && c.firstReceiptTime >= r.firstBackupTime && c.lastReceiptTime <= r.restoreTime {
			return &w.nemesis.rollbacks[index]
		}
	}
	return nil
}

func (w *workload) sendRead(c *client, done func(*wire.Response)) {
	r := w.createRead(c, member(w.random.IntN(memberCount)), w.drawChance(0.5))
	r.isSummary = w.drawChance(0.3)
	w.sendReadTo(drawElement(w.random, w.machines...), w.sendRequest, r, c, done)
}

// createRead returns a read of m's family.
func (w *workload) createRead(c *client, m member, isSessionRead bool) *read {
	return &read{
		member: m, isSessionRead: isSessionRead, startTime: w.GetElapsed(), sessionClaims: c.claims, sessionReads: c.reads,
		sessionTokenTimes: c.tokenTimes,
	}
}

// mayHaveLostSession reports whether the token that r has sent may name discarded history.
func (w *workload) mayHaveLostSession(r *read) bool {
	return r.isSessionRead &&
		slices.ContainsFunc(r.sessionTokenTimes, func(tokenTime time.Duration) bool { return w.nemesis.mayBeDiscarded(tokenTime, 0) })
}

// mayNameLostHalf reports whether token has a position that an uneven rollback may have discarded. A partition
// that has kept its epoch issues such tokens after the rollback too, until it halts (the limit K14).
func (w *workload) mayNameLostHalf(token []byte) bool {
	positions, _ := session.Decode(token) // mergeToken has checked it.
	return w.nemesis.mayHalt() && slices.ContainsFunc(positions.GetLogPositions(), func(position session.Position) bool {
		return w.nemesis.rollback.mayDiscardPosition(position) && w.hasEpochEnded(position)
	})
}

// hasEpochEnded reports whether a running replica of position's partition is in a later epoch.
func (w *workload) hasEpochEnded(position session.Position) bool {
	for _, report := range w.listReplicas() {
		if report.Group == position.Partition && report.Details.Epoch > position.Epoch {
			return true
		}
	}
	return false
}

func (w *workload) sendReadTo(target *machine, send sendFunc, r *read, c *client, done func(*wire.Response)) {
	handlerName, fields, destination := "get_family", fmt.Sprintf(`"family_id":%q`, r.member.getFamilyID()), any(&r.summary.Family)
	if r.isSummary {
		handlerName, fields, destination = "get_summary", formatSummaryFields(r.member), &r.summary
	}
	request := w.createQuery(handlerName, fields, r.isSessionRead)
	if r.isSessionRead {
		request.SessionToken = c.positions.Encode()
	}
	send(target, request, func(response *wire.Response) {
		switch response.Code {
		case wire.Code_CODE_OK:
			w.decodeResult(handlerName, response, destination)
			r.endTime, r.token, r.wasLedInKeptEpoch = w.GetElapsed(), response.SessionToken, w.isLedInKeptEpoch(r)
			w.reads, c.reads = append(w.reads, r), append(c.reads, r)
			w.mergeToken(c, response)
			if w.mayHaveLostSession(r) { // The response repeats the request's token, and c may be a new session by now.
				c.tokenTimes = append(c.tokenTimes, w.nemesis.rollback.restoreTime)
			}
		case wire.Code_CODE_SESSION_LOST:
			w.require(w.mayHaveLostSession(r) || w.mayNameLostHalf(request.SessionToken),
				"P5: a session was lost without a rollback of its history: %s", response.Message)
			*c = client{positions: w.setupClient.positions}
		case wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OVERLOADED, wire.Code_CODE_OUTCOME_UNKNOWN:
		default:
			w.require(false, "%s got the unexpected code %s: %s", handlerName, response.Code, response.Message)
		}
		w.logger.Debug(handlerName, "member", r.member, "node", target.id, "sent", r.startTime, "session", r.isSessionRead,
			"code", response.Code, "message", response.Message, "family_claim_count", r.summary.Family.ClaimCount)
		w.counts[responseCounterPrefix+response.Code.String()]++
		done(response)
	})
}
