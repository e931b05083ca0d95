package partition

// Every replica signs what the leader asks it to, if it has computed the same.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
)

// certifiedMembership descends from the founding membership in the cluster's config.
type certifiedMembership struct {
	*audit.Membership
	hash       audit.Hash
	signedNote string
	// parent is nil for the founding membership.
	parent *certifiedMembership
}

func (m *certifiedMembership) listChain() (chain []string) {
	for ; m != nil; m = m.parent {
		chain = append(chain, m.signedNote)
	}
	slices.Reverse(chain)
	return chain
}

type signedCheckpoint struct {
	treeSize   uint64
	signedNote string
	membership *certifiedMembership
}

// notary caches the signed notes of one machine.
type notary struct {
	// memberships are oldest first. After a restore, those of the old nodes are logged but not certified.
	memberships []*certifiedMembership
	loadedCount uint64
	// checkpoint is the largest known, which need not have been logged.
	checkpoint signedCheckpoint
	// heardKeys holds the verifier key that each node has last named as its own.
	heardKeys map[group.NodeID]string
}

// loadMemberships returns the certified memberships, or none if the node has no keys.
func (p *Partition) loadMemberships() []*certifiedMembership {
	n, founding := &p.notary, p.config.Cluster.AuditMemberships
	if len(n.memberships) == 0 && p.config.Signer != nil && int(p.config.ID) < len(founding) {
		n.addMembership(founding[p.config.ID])
		n.heardKeys = map[group.NodeID]string{p.config.NodeID: p.config.Signer.GetVerifierKey()}
	}
	for ; len(n.memberships) > 0 && n.loadedCount < p.machine.GetMembershipCount(); n.loadedCount++ {
		n.addMembership(p.machine.ReadMembership(n.loadedCount))
	}
	return n.memberships
}

func (n *notary) addMembership(signedNote string) {
	if membership, err := audit.ParseMembership(audit.GetNoteText(signedNote)); err == nil {
		if parent := n.findMembership(membership.Parent[:]); parent != nil || len(n.memberships) == 0 {
			n.memberships = append(n.memberships, &certifiedMembership{membership, membership.ComputeHash(), signedNote, parent})
		}
	}
}

func (n *notary) findMembership(hash []byte) *certifiedMembership {
	for _, membership := range n.memberships {
		if string(membership.hash[:]) == string(hash) {
			return membership
		}
	}
	return nil
}

// findClosestMembership returns the certified membership that differs least from
// nodes and their heard keys, the newest of equals, and the number of differences.
func (p *Partition) findClosestMembership(nodes []group.NodeID) (closest *certifiedMembership, leastDifference int) {
	for _, membership := range p.loadMemberships() {
		difference := len(nodes) + len(membership.Members)
		for _, member := range membership.Members {
			if key, isHeard := p.notary.heardKeys[member.Node]; slices.Contains(nodes, member.Node) && (!isHeard || key == member.VerifierKey) {
				difference -= 2
			}
		}
		if closest == nil || difference <= leastDifference {
			closest, leastDifference = membership, difference
		}
	}
	return closest, leastDifference
}

// readLoggedCheckpoint returns a zero value if no certified membership has signed the logged checkpoint.
func (p *Partition) readLoggedCheckpoint() signedCheckpoint {
	p.loadMemberships()
	logged := p.machine.ReadCheckpoint()
	checkpoint, err := audit.ParseCheckpoint(audit.GetNoteText(logged.GetNote()))
	if membership := p.notary.findMembership(logged.GetMembershipHash()); err == nil && membership != nil {
		return signedCheckpoint{checkpoint.TreeSize, logged.Note, membership}
	}
	return signedCheckpoint{}
}

// findCheckpoint returns a checkpoint of at least treeSize leaves, and whether there is one.
func (p *Partition) findCheckpoint(treeSize uint64) (signedCheckpoint, bool) {
	n := &p.notary
	if n.checkpoint.treeSize < treeSize && p.leader == nil {
		n.adoptCheckpoint(p.readLoggedCheckpoint())
	}
	return n.checkpoint, n.checkpoint.treeSize >= treeSize
}

func (n *notary) adoptCheckpoint(checkpoint signedCheckpoint) {
	if checkpoint.treeSize >= n.checkpoint.treeSize {
		n.checkpoint = checkpoint
	}
}

// requestSignature with an empty text asks only for the node's key.
func (p *Partition) requestSignature(node group.NodeID, text string) {
	p.sendReplicaMessage(node, &corepb.PeerMessage{SignatureRequest: &corepb.SignatureRequest{Text: text}})
}

func (p *Partition) receiveSignatureRequest(from group.NodeID, text string) {
	if len(p.loadMemberships()) == 0 {
		return
	}
	if checkpoint, err := audit.ParseCheckpoint(text); err == nil && checkpoint.TreeSize > p.outputs.committed.TreeSize {
		p.outputs.signatureRequest = heldSignatureRequest{from, text}
		return
	}
	reply := &corepb.SignatureReply{VerifierKey: p.config.Signer.GetVerifierKey()}
	if p.isOwnCheckpoint(text) || p.isAcceptableMembership(text) {
		reply.Text, reply.SignatureLine = text, p.config.Signer.Sign(text)
	}
	if p.checkMachine() {
		p.sendReplicaMessage(from, &corepb.PeerMessage{SignatureReply: reply})
	}
}

func (p *Partition) receiveSignatureReply(from group.NodeID, reply *corepb.SignatureReply) {
	if len(p.loadMemberships()) > 0 {
		p.notary.heardKeys[from] = string([]byte(reply.VerifierKey)) // The copy releases the message.
		if p.leader != nil {
			p.leader.receiveSignature(from, reply)
		}
	}
}

func (p *Partition) getOrigin() audit.Origin {
	return p.machine.GetOrigin(p.notary.memberships[0].Authority)
}

// isOwnCheckpoint requires that a checkpoint in text names only committed leaves.
func (p *Partition) isOwnCheckpoint(text string) bool {
	checkpoint, err := audit.ParseCheckpoint(text)
	if err != nil || checkpoint.Origin != p.getOrigin() {
		return false
	}
	root, err := p.machine.GetTree().ReadRoot(checkpoint.TreeSize)
	return err == nil && string(root) == string(checkpoint.Root[:])
}

// isAcceptableMembership reports whether text names the voters, with at most one
// node added and one removed, and with no new key that its node has not confirmed.
func (p *Partition) isAcceptableMembership(text string) bool {
	membership, err := audit.ParseMembership(text)
	if err != nil {
		return false
	}
	parent := p.notary.findMembership(membership.Parent[:])
	if parent == nil || membership.Authority != parent.Authority || membership.Partition != parent.Partition {
		return false
	}
	voterCount, areKeysConfirmed := 0, true
	for _, member := range membership.Members {
		if slices.Contains(p.status.Voters, member.Node) {
			voterCount++
		}
		if member.VerifierKey != parent.GetVerifierKey(member.Node) && member.VerifierKey != p.notary.heardKeys[member.Node] {
			p.requestSignature(member.Node, "")
			areKeysConfirmed = false
		}
	}
	return areKeysConfirmed && len(p.status.Voters) > 0 && voterCount+1 >= max(len(membership.Members), len(p.status.Voters))
}
