package sim

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/gatewaystub"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/wire"
)

// signatureCheckInterval selects the claims whose signatures are verified. A partition's proofs share one checkpoint.
const signatureCheckInterval = 16

// verifyPromises requires that all faults have been repaired and the clients have stopped.
func (s *simulation) verifyPromises() {
	isHalted := s.waitForRecovery()
	s.verifyNoDivergence()
	if s.mode == ModeRestore {
		s.waitForCatalog()
	}
	if !isHalted {
		s.requireService()
		isHalted = s.waitForRecovery()
	}
	claimsByID := map[string]*claim{}
	for _, c := range s.workload.claims {
		claimsByID[string(c.command.Id)] = c
	}
	for partition := range s.cluster.PartitionReplicas {
		status := s.getPartitionStatus(partition)
		s.verifyRoots(status)
		s.verifyArchive(status)
		s.readAuditTree(status, claimsByID)
	}
	s.verifyDiscardedClaims()
	s.verifyGatewayLog(isHalted)
	s.verifyMatching(isHalted)
	for _, c := range s.workload.claims {
		s.verifyClaim(c, isHalted)
	}
	for _, r := range s.workload.reads {
		s.verifyRead(r)
		s.verifyReadPosition(r)
	}
	if isHalted {
		s.verifyNoServiceBeforeHalt()
		s.counts[counterHalt]++
		return
	}
	for m := range member(memberCount) {
		var actual summary
		s.decodeResult("get_summary", s.waitForSuccess(s.createQuery("get_summary", formatSummaryFields(m), false)), &actual)
		expected := computeSummary(m, s.workload.claims, func(c *claim) bool { return c.isExecuted })
		s.require(actual == expected, "P4: member %d has the final state %+v, expected %+v", m, actual, expected)
	}
	s.verifyTransfers()
}

// verifyRoots compares the newest root, which covers every earlier position.
func (s *simulation) verifyRoots(status *wire.PartitionStatus) {
	request := &wire.Request{Group: status.Partition, Operation: &wire.Request_Root{Root: &wire.RootRequest{TreeSize: status.TreeSize}}}
	s.waitUntil("the root of each voter", func() bool {
		return !slices.ContainsFunc(s.getVoters(group.ID(status.Partition)), func(id group.NodeID) bool {
			root := s.waitForResponse(s.machines[id-1], request).GetRoot()
			s.require(root == nil || bytes.Equal(root.AuditRoot, status.AuditRoot),
				"P6: node %s has another root than the leader for partition %d at tree size %d", id, status.Partition, status.TreeSize)
			return root == nil
		})
	})
}

// fetchProof asks the preferred leader. It returns nil if the tree is smaller than treeSize.
func (s *simulation) fetchProof(partition uint32, leafIndex, treeSize uint64) *wire.Proof {
	request := &wire.Request{Group: partition, Operation: &wire.Request_Proof{Proof: &wire.ProofRequest{LeafIndex: leafIndex, TreeSize: treeSize}}}
	var response *wire.Response
	s.waitUntil("a proof", func() bool {
		response = s.waitForResponse(s.machines[s.cluster.PartitionReplicas[partition][0]-1], request)
		return response.Code == wire.Code_CODE_OK || response.Code == wire.Code_CODE_NOT_FOUND
	})
	return response.GetProof()
}

// readAuditTree sets claim.isExecuted.
func (s *simulation) readAuditTree(status *wire.PartitionStatus, claimsByID map[string]*claim) {
	for leafIndex := range status.TreeSize {
		leaf, err := audit.ParseLeaf(s.fetchProof(status.Partition, leafIndex, status.TreeSize).GetLeaf())
		s.require(err == nil, "P6: leaf %d of partition %d: %v", leafIndex, status.Partition, err)
		if c := claimsByID[string(leaf.CommandID[:])]; c != nil && leaf.Kind == audit.KindCommand {
			s.require(!c.isExecuted, "P2: claim %d has a second leaf, at index %d of partition %d", c.index, leafIndex, status.Partition)
			c.isExecuted, c.logIndex = true, leaf.LogIndex
		}
	}
}

func (s *simulation) verifyGatewayLog(isHalted bool) {
	rollback := s.nemesis.rollback
	restoreUnixNanos := s.GetUnixNanos() - int64(s.GetElapsed()-rollback.restoreTime)
	for _, call := range s.gateway.Log.Calls {
		if call.Method != http.MethodPost || parseNightlyTransfer(call.Body) != nil {
			continue
		}
		var body struct {
			ClaimIndex  int   `json:"claim_id,string"`
			AmountCents int64 `json:"amount_cents"`
		}
		err := json.Unmarshal(call.Body, &body)
		s.require(err == nil && body.ClaimIndex < len(s.workload.claims), "P3: the gateway got the body %s, expected a rebate", call.Body)
		c := s.workload.claims[body.ClaimIndex]
		mayBeLost := rollback.restoreTime != 0 && call.Time.UnixNano() <= restoreUnixNanos+int64(2*maxMessageDelay)
		s.require(c.isExecuted || mayBeLost, "P3: the gateway got an intent of claim %d, which is not committed (halted: %t)", c.index, isHalted)
		s.require(c.billedCents > 0 && body.AmountCents == c.rebateCents, "P3: the gateway got %s for claim %d, expected no such intent", call.Body, c.index)
		s.require(c.effectKey == "" || c.effectKey == call.Key, "P3: claim %d has the effect keys %s and %s", c.index, c.effectKey, call.Key)
		s.require(!c.isPaid || call.Outcome != gatewaystub.OutcomeApplied, "P3: claim %d was paid twice", c.index)
		c.effectKey = call.Key
		c.isPaid = c.isPaid || call.Outcome == gatewaystub.OutcomeApplied
		c.isDeclined = c.isDeclined || call.Outcome == gatewaystub.OutcomeDeclined
	}
}

func (s *simulation) verifyClaim(c *claim, isHalted bool) {
	s.require(!c.isExecuted || c.unrefusedCount > 0, "P7: claim %d was executed, but every attempt was refused", c.index)
	// An intent that reached review before any send has no key in the gateway's log.
	isResolved := slices.Contains(s.workload.resolvedKeys, c.effectKey) || c.effectKey == "" && len(s.workload.resolvedKeys) > 0
	if c.isExecuted && c.billedCents > 0 && c.rebateCents > 0 && !isHalted {
		s.require(c.isPaid || c.isDeclined || isResolved, "P3: the intent of claim %d has no answer from the gateway", c.index)
	}
	if c.receipt == nil {
		return
	}
	s.require(slices.Contains(s.workload.codeHashes, execution.CodeHash(c.receipt.CodeHash)), "P6: the receipt of claim %d names code that was never deployed", c.index)
	if s.mayBeLost(c) {
		s.require(!c.isExecuted || c.startTime <= s.nemesis.rollback.lastBackupTime, "P2: claim %d ran again after the rollback", c.index)
		return
	}
	s.require(c.isExecuted, "P1: claim %d has a receipt at %s, but is not in the audit tree", c.index, receiptPosition{c.receipt})
	proof := s.fetchProof(c.receipt.Partition, c.receipt.LeafIndex, c.receipt.TreeSize)
	s.require(proof != nil, "P6: claim %d has no proof", c.index)
	err := audit.VerifyProof(proof, c.receipt)
	if err == nil && c.index%signatureCheckInterval == 0 {
		_, err = s.keys.TrustRoot.Verify(proof)
		lookup := &wire.ReceiptRequest{CommandId: c.command.Id, Home: c.command.Home}
		if !isHalted {
			found := s.waitForSuccess(&wire.Request{Operation: &wire.Request_FindReceipt{FindReceipt: lookup}}).Receipt
			s.require(bytes.Equal(wire.Marshal(found), wire.Marshal(c.receipt)), "P6: the look-up of claim %d gave a receipt at %s, expected %s",
				c.index, receiptPosition{found}, receiptPosition{c.receipt})
		}
	}
	s.require(err == nil, "P6: the proof of claim %d: %v", c.index, err)
}

// verifyRead bounds r by the claims that it must include and by those that it may include.
func (s *simulation) verifyRead(r *read) {
	restoreTime, claims := s.nemesis.rollback.restoreTime, s.workload.claims
	isBeforeRollback := r.endTime <= restoreTime
	upperBound := computeSummary(r.member, claims, func(c *claim) bool {
		return c.startTime <= r.endTime && (c.isExecuted || isBeforeRollback && c.unrefusedCount > 0)
	})
	s.require(r.isAtMost(r.summary, upperBound), "P5: the read of member %d at %s returned %+v, expected at most %+v", r.member, r.startTime, r.summary, upperBound)

	earlierReads := s.workload.reads
	if r.isSessionRead {
		earlierReads = r.sessionReads
	}
	lowerBound := computeSummary(r.member, claims, func(c *claim) bool {
		return c.receipt != nil && c.firstReceiptTime < r.startTime && (c.isExecuted || isBeforeRollback) &&
			(!r.isSessionRead || slices.Contains(r.sessionClaims, c))
	})
	s.require(r.isAtMost(lowerBound, r.summary), "P5: the read of member %d at %s (session: %t) returned %+v, expected at least %+v",
		r.member, r.startTime, r.isSessionRead, r.summary, lowerBound)
	for _, earlier := range earlierReads {
		// Across a rollback, only the partition that served a read can tell that the session has lost it.
		isComparable := isBeforeRollback || earlier.endTime > restoreTime || r.isSessionRead && !r.isSummary && !earlier.isSummary
		if isComparable && earlier.endTime < r.startTime && earlier.member.getFamily() == r.member.getFamily() &&
			earlier.summary.Family.ClaimCount > r.summary.Family.ClaimCount {
			s.require(false, "P5: the read of member %d at %s (session: %t) returned %d claims, and the one at %s returned %d",
				r.member, r.startTime, r.isSessionRead, r.summary.Family.ClaimCount, earlier.startTime, earlier.summary.Family.ClaimCount)
		}
	}
	if r.isSummary && r.member.getProvider() != sharedProvider {
		s.require(r.summary.Family.ClaimCount == r.summary.Provider.ClaimCount, "P4: the read of member %d at %s saw part of a claim: %+v", r.member, r.startTime, r.summary)
	}
}
