package sim

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// signatureCheckInterval selects the claims whose signatures are verified. A partition's proofs share one checkpoint.
const signatureCheckInterval = 16

// verifier checks the promises against the history of the execution.
type verifier struct {
	*simulation
	// attemptCommands holds the encoded command of each attempt that was sent.
	attemptCommands map[attemptKey][]byte
	// coldStartUnixNanos holds the time of each cold start in the audit trees.
	coldStartUnixNanos []int64
}

// verifyPromises requires that all faults have been repaired and the clients have stopped.
func (v *verifier) verifyPromises() {
	isHalted := v.operator.waitForRecovery()
	v.verifyNoDivergence()
	for _, m := range v.machines {
		m.verifyStateHashes()
	}
	if v.mode == ModeRestore {
		v.waitForCatalog()
	}
	if !isHalted && v.upgradePlan.timing == upgradeDuringFault {
		v.operator.finalizeUpgrade() // A rollback may have discarded the first request.
	}
	if !isHalted {
		v.requireService()
		v.ach.repeatLostTransfers()
		v.jobs.finishJobs()
		v.purchases.finishTimers()
		if v.hasProcedures {
			v.operator.decideAfterAcknowledgements()
		}
		isHalted = v.operator.waitForRecovery()
	}
	claimsByID := map[string]*claim{}
	for _, c := range v.workload.claims {
		claimsByID[string(c.command.Id)] = c
	}
	for partition := range v.cluster.PartitionReplicas {
		status := v.getPartitionStatus(partition)
		v.verifyRoots(status)
		v.verifyArchive(status)
		v.readAuditTree(status, claimsByID)
	}
	v.verifyDiscardedClaims()
	v.verifyFencedAttempts()
	v.verifyGatewayLog(isHalted)
	v.verifyMatching(isHalted)
	v.jobs.verifyChargePayments()
	for _, c := range v.workload.claims {
		v.verifyClaim(c, isHalted)
	}
	for _, r := range v.workload.reads {
		v.verifyRead(r, isHalted)
		v.release.verifyReadPosition(r)
	}
	if isHalted {
		v.verifyNoServiceBeforeHalt()
		v.counts[counterHalt]++
		return
	}
	for m := range member(memberCount) {
		var actual summary
		v.decodeResult("get_summary", v.waitForSuccess(v.createQuery("get_summary", formatSummaryFields(m), false)), &actual)
		expected := computeSummary(m, v.workload.claims, func(c *claim) bool { return c.isExecuted })
		v.require(actual == expected, "P4: member %d has the final state %+v, expected %+v", m, actual, expected)
	}
	v.reference.verifyReferenceTables()
	v.transfers.verifyTransfers()
	for _, consumer := range v.feedConsumers {
		consumer.verifyCopy()
	}
	v.calls.verifyOrders()
	v.ach.verifyTransfers()
	v.jobs.verifyJobs()
	v.expiry.verifyExpiry()
	v.purchases.verifyPurchases()
	v.indexes.verifyIndexes()
	v.spares.verifySpares()
}

// verifyRoots compares the newest root, which covers every earlier position.
func (v *verifier) verifyRoots(status *wire.PartitionStatus) {
	request := &wire.Request{Group: status.Partition, Operation: &wire.Request_Root{Root: &wire.RootRequest{TreeSize: status.TreeSize}}}
	v.waitUntil("the root of each voter", func() bool {
		return !slices.ContainsFunc(v.getVoters(group.ID(status.Partition)), func(id group.NodeID) bool {
			root := v.waitForResponse(v.machines[id-1], request).GetRoot()
			v.require(root == nil || bytes.Equal(root.AuditRoot, status.AuditRoot),
				"P6: node %s has another root than the leader for partition %d at tree size %d", id, status.Partition, status.TreeSize)
			return root == nil
		})
	})
}

// fetchProof asks the preferred leader. It returns nil if the tree is smaller than treeSize.
func (v *verifier) fetchProof(partition uint32, leafIndex, treeSize uint64) *wire.Proof {
	request := &wire.Request{Group: partition, Operation: &wire.Request_Proof{Proof: &wire.ProofRequest{LeafIndex: leafIndex, TreeSize: treeSize}}}
	var response *wire.Response
	v.waitUntil("a proof", func() bool {
		response = v.waitForResponse(v.machines[v.cluster.PartitionReplicas[partition][0]-1], request)
		return response.Code == wire.Code_CODE_OK || response.Code == wire.Code_CODE_NOT_FOUND
	})
	return response.GetProof()
}

// readAuditTree sets claim.isExecuted.
func (v *verifier) readAuditTree(status *wire.PartitionStatus, claimsByID map[string]*claim) {
	var leaves []*audit.Leaf
	for leafIndex := range status.TreeSize {
		leaf, err := audit.ParseLeaf(v.fetchProof(status.Partition, leafIndex, status.TreeSize).GetLeaf())
		v.require(err == nil, "P6: leaf %d of partition %d: %v", leafIndex, status.Partition, err)
		v.verifyCaller(leaf, claimsByID[string(leaf.CommandID[:])], leaves)
		if leaves = append(leaves, leaf); leaf.Kind == audit.KindEpoch && leafIndex > 0 {
			v.coldStartUnixNanos = append(v.coldStartUnixNanos, leaf.UnixNanos)
		}
		v.expiry.recordLeaf(leaf)
		v.jobs.recordLeaf(leaf)
		if c := claimsByID[string(leaf.CommandID[:])]; c != nil && leaf.Kind == audit.KindCommand {
			v.require(!c.isExecuted, "P2: claim %d has a second leaf, at index %d of partition %d", c.index, leafIndex, status.Partition)
			c.isExecuted, c.logIndex = true, leaf.LogIndex
		}
	}
}

func (v *verifier) verifyGatewayLog(isHalted bool) {
	for _, call := range v.gateway.Log.Calls {
		if call.Method != http.MethodPost || parseNightlyTransfer(call.Body) != nil || parseRefund(call.Body) != nil || parseChargePayment(call.Body) != nil || parseClaimPayout(call.Body) != nil ||
			parseTransferID(call.Body) != "" || isPurchasePayment(call.Body) {
			continue
		}
		var body struct {
			ClaimIndex  int   `json:"claim_id,string"`
			AmountCents int64 `json:"amount_cents"`
		}
		err := json.Unmarshal(call.Body, &body)
		v.require(err == nil && body.ClaimIndex < len(v.workload.claims), "P3: the gateway got the body %s, expected a rebate", call.Body)
		c := v.workload.claims[body.ClaimIndex].getLastSubmission()
		mayBeLost := v.nemesis.mayBeDiscarded(v.convertToElapsed(call.Time.UnixNano()), 2*maxMessageDelay)
		v.require(c.isExecuted || mayBeLost, "P3: the gateway got an intent of claim %d, which is not committed (halted: %t)", c.index, isHalted)
		v.require(c.billedCents > 0 && body.AmountCents == c.rebateCents, "P3: the gateway got %s for claim %d, expected no such intent", call.Body, c.index)
		v.require(c.effectKey == "" || c.effectKey == call.Key, "P3: claim %d has the effect keys %s and %s", c.index, c.effectKey, call.Key)
		v.require(!c.isPaid || call.Outcome != gatewaystub.OutcomeApplied, "P3: claim %d was paid twice", c.index)
		c.effectKey = call.Key
		c.isPaid = c.isPaid || call.Outcome == gatewaystub.OutcomeApplied
		c.isDeclined = c.isDeclined || call.Outcome == gatewaystub.OutcomeDeclined
	}
}

func (v *verifier) verifyClaim(c *claim, isHalted bool) {
	v.require(!c.isExecuted || c.unrefusedCount > 0, "P7: claim %d was executed, but every attempt was refused", c.index)
	v.require(!c.isExecuted || c.resubmission == nil, "P2: claim %d was executed, but had got too_old and no receipt", c.index)
	if c.isExecuted && c.billedCents > 0 && c.rebateCents > 0 && !isHalted {
		v.require(c.isPaid || c.isDeclined || c.isResolved, "P3: the intent of claim %d has no answer from the gateway", c.index)
	}
	if c.receipt == nil {
		return
	}
	v.require(slices.Contains(v.workload.codeHashes, execution.CodeHash(c.receipt.CodeHash)), "P6: the receipt of claim %d names code that was never deployed", c.index)
	if v.workload.mayBeLost(c) {
		v.require(!c.isExecuted || c.startTime <= v.workload.findRollback(c).lastBackupTime, "P2: claim %d ran again after the rollback", c.index)
		return
	}
	v.require(c.isExecuted, "P1: claim %d has a receipt at %s, but is not in the audit tree", c.index, receiptPosition{c.receipt})
	proof := v.fetchProof(c.receipt.Partition, c.receipt.LeafIndex, c.receipt.TreeSize)
	v.require(proof != nil, "P6: claim %d has no proof", c.index)
	err := audit.VerifyProof(proof, c.receipt)
	if err == nil && c.index%signatureCheckInterval == 0 {
		_, err = v.keys.TrustRoot.Verify(proof)
		lookup := &wire.ReceiptRequest{CommandId: c.command.Id, Home: c.command.Home}
		if !isHalted {
			found := v.waitForSuccess(&wire.Request{Operation: &wire.Request_FindReceipt{FindReceipt: lookup}}).Receipt
			v.require(bytes.Equal(wire.Marshal(found), wire.Marshal(c.receipt)), "P6: the look-up of claim %d gave a receipt at %s, expected %s",
				c.index, receiptPosition{found}, receiptPosition{c.receipt})
		}
	}
	v.require(err == nil, "P6: the proof of claim %d: %v", c.index, err)
}

// verifyRead bounds r by the claims that it must include and by those that it may include.
func (v *verifier) verifyRead(r *read, isHalted bool) {
	restoreTime, claims := v.nemesis.rollback.restoreTime, v.workload.claims
	// The rollback has not reached partitions that kept their epoch: they must still show what the others have lost.
	hasKeptEpoch := r.endTime > restoreTime && isHalted && v.isReadInKeptEpoch(r)
	isBeforeRollback := r.endTime <= restoreTime || hasKeptEpoch
	isDiscarded := func(c *claim) bool { return c.discardTime != 0 && c.discardTime < r.endTime }
	upperBound := computeSummary(r.member, claims, func(c *claim) bool {
		mayBeDecided := c.unrefusedCount > 0 && !isDiscarded(c)
		return c.startTime <= r.endTime && (c.isExecuted || isBeforeRollback && mayBeDecided)
	})
	v.require(r.isAtMost(r.summary, upperBound), "P5: the read of member %d at %s returned %+v, expected at most %+v", r.member, r.startTime, r.summary, upperBound)

	earlierReads := v.workload.reads
	if r.isSessionRead {
		earlierReads = r.sessionReads
	}
	lowerBound := computeSummary(r.member, claims, func(c *claim) bool {
		return c.receipt != nil && c.firstReceiptTime < r.startTime && (c.isExecuted || isBeforeRollback && !isDiscarded(c)) &&
			(!r.isSessionRead || slices.Contains(r.sessionClaims, c))
	})
	v.require(r.isAtMost(lowerBound, r.summary), "P5: the read of member %d at %s (session: %t) returned %+v, expected at least %+v",
		r.member, r.startTime, r.isSessionRead, r.summary, lowerBound)
	for _, earlier := range earlierReads {
		isComparable := hasKeptEpoch || !v.nemesis.hasRollbackBetween(earlier.endTime, r.endTime) || r.isSessionRead
		if isComparable && earlier.endTime < r.startTime && earlier.member.getFamily() == r.member.getFamily() &&
			earlier.summary.Family.ClaimCount > r.summary.Family.ClaimCount {
			v.require(false, "P5: the read of member %d at %s (session: %t) returned %d claims, and the one at %s returned %d",
				r.member, r.startTime, r.isSessionRead, r.summary.Family.ClaimCount, earlier.startTime, earlier.summary.Family.ClaimCount)
		}
	}
	if r.isSummary && r.member.getProvider() != sharedProvider {
		v.require(r.summary.Family.ClaimCount == r.summary.Provider.ClaimCount, "P4: the read of member %d at %s saw part of a claim: %+v", r.member, r.startTime, r.summary)
	}
}
