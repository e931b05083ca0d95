package replay

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// checkpointChecker compares the logged checkpoints with the replayed tree. Only
// the last one's signatures are verified, since its root covers all earlier leaves.
type checkpointChecker struct {
	machine *core.Machine
	// matched is the last checkpoint whose root was compared, or nil.
	matched         *corepb.SignedNote
	matchedTreeSize uint64
	seenNote        string
}

// compareRoot follows each entry.
func (c *checkpointChecker) compareRoot(logIndex uint64) error {
	logged, tree := c.machine.GetNotes().ReadCheckpoint(), c.machine.GetTree()
	if logged.GetNote() == c.seenNote {
		return nil
	}
	c.seenNote = logged.Note
	checkpoint, err := audit.ParseCheckpoint(audit.GetNoteText(logged.Note))
	if err != nil {
		return fmt.Errorf("checkpoint at log index %d: %w", logIndex, err)
	}
	if checkpoint.TreeSize < tree.GetPrunedSize() {
		return nil // A later one covers it.
	}
	root, err := tree.ReadRoot(min(checkpoint.TreeSize, tree.GetSize()))
	if err != nil {
		return err
	}
	if checkpoint.TreeSize > tree.GetSize() || audit.Hash(root) != checkpoint.Root {
		return &Difference{logIndex, checkpoint.TreeSize - 1, fmt.Sprintf("root is %x, but the checkpoint has %x", root, checkpoint.Root)}
	}
	c.matched, c.matchedTreeSize = logged, checkpoint.TreeSize
	return nil
}

// verifySignatures returns the number of replayed leaves that a majority has signed.
func (c *checkpointChecker) verifySignatures(trustRoot *audit.TrustRoot, partition group.ID, foundingMemberships []string) (uint64, error) {
	if c.matched == nil {
		return 0, errors.New("the archive has no signed checkpoint")
	}
	signedNotes := slices.Clone(foundingMemberships)
	for index := range c.machine.GetNotes().GetMembershipCount() {
		signedNotes = append(signedNotes, c.machine.GetNotes().ReadMembership(index))
	}
	// A parent precedes its child, so one backward pass finds the chain.
	var chain []string
	nextHash := c.matched.MembershipHash
	for _, signedNote := range slices.Backward(signedNotes) {
		if membership, err := audit.ParseMembership(audit.GetNoteText(signedNote)); err == nil {
			if hash := membership.ComputeHash(); slices.Equal(hash[:], nextHash) {
				chain, nextHash = append(chain, signedNote), membership.Parent[:]
			}
		}
	}
	slices.Reverse(chain)
	checkpoint, err := trustRoot.VerifyCheckpoint(c.matched.Note, chain, partition)
	if err != nil {
		return 0, fmt.Errorf("verify the last checkpoint: %w", err)
	}
	return checkpoint.TreeSize, nil
}
