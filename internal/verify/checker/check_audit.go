package checker

import (
	"fmt"

	"github.com/nivara-health/quorate/client"
)

type treePosition struct {
	partition int
	treeSize  uint64
}

func (x *index) checkProofs(result *CheckResult) {
	trustRoot, err := client.ParseTrustRoot(x.Header.TrustRoot)
	if err != nil {
		result.addViolation("header: %v", err)
		return
	}
	for _, record := range x.Proofs {
		result.SubjectCount++
		if err := x.verifyProof(trustRoot, record); err != nil {
			result.addViolation("the proof of leaf %d on partition %d: %v", record.Receipt.LeafIndex, record.Receipt.Partition, err)
		}
	}
}

// verifyProof also checks that the leaf binds the request that the client sent and the result that it got.
func (x *index) verifyProof(trustRoot *client.TrustRoot, record *ProofRecord) error {
	verified, err := trustRoot.Verify(&record.Proof)
	if err != nil {
		return err
	}
	if err := record.Proof.Verify(record.Receipt); err != nil {
		return err
	}
	proved := x.commandsByID[record.Receipt.CommandID]
	if proved == nil || proved.acknowledgement == nil {
		return fmt.Errorf("command %s has no acknowledged attempt", record.Receipt.CommandID)
	}
	// A rejection has no Result, and the history lacks its message, so only its request is confirmed.
	_, err = verified.ConfirmContent(proved.acknowledgement.Request, proved.acknowledgement.Result)
	return err
}

// checkRoots checks that receipts and replicas give one root for each position,
// and that every replica has reached each partition's last receipt.
func (x *index) checkRoots(result *CheckResult) {
	roots, lastSizes := map[treePosition]client.Hash{}, map[int]uint64{}
	compareRoot := func(source string, position treePosition, root client.Hash) {
		if expected, isKnown := roots[position]; !isKnown {
			roots[position] = root
		} else if root != expected {
			result.addViolation("%s gives the root %s for partition %d at tree size %d, expected %s", source, root, position.partition, position.treeSize, expected)
		}
	}
	for _, current := range x.commands {
		if current.acknowledgement != nil {
			receipt := current.acknowledgement.Receipt
			compareRoot("a receipt", treePosition{receipt.Partition, receipt.TreeSize}, receipt.AuditRoot)
			lastSizes[receipt.Partition] = max(lastSizes[receipt.Partition], receipt.TreeSize)
		}
	}
	currentNodes := map[int]map[string]bool{}
	for partition := range lastSizes {
		currentNodes[partition] = map[string]bool{}
	}
	for _, record := range x.Roots {
		result.SubjectCount++
		compareRoot(record.Node, treePosition{record.Partition, record.TreeSize}, record.AuditRoot)
		if lastSize, hasReceipt := lastSizes[record.Partition]; hasReceipt && record.TreeSize == lastSize {
			currentNodes[record.Partition][record.Node] = true
		}
	}
	for partition, nodes := range currentNodes {
		// A replica that moves between two reads answers on both of its nodes.
		if x.Header.IsComplete && len(nodes) < x.Header.ReplicaCount {
			result.addViolation("%d replicas of partition %d gave the root of its last receipt, expected %d", len(nodes), partition, x.Header.ReplicaCount)
		}
	}
}
