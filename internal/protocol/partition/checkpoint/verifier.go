// Package checkpoint makes a partition's history provable and durable: a majority signs
// its checkpoints and memberships, and the archive takes its ledger. No command waits for that.
package checkpoint

import (
	"log/slog"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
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

// Signed is a checkpoint with a majority's signatures.
type Signed struct {
	TreeSize   uint64
	Note       string
	membership *certifiedMembership
}

// ListMemberships returns the signed notes from the founding membership to the one that signed the checkpoint.
func (s Signed) ListMemberships() []string { return s.membership.listChain() }

// Config holds the dependencies of a Verifier.
type Config struct {
	NodeID group.NodeID
	// Signer is the node's key, and FoundingMembership the partition's first signed note. Without either, nothing is signed.
	Signer             *audit.Signer
	FoundingMembership string
	Machine            *core.Machine
	// CheckMachine reports whether what Machine has returned may be used.
	CheckMachine func() bool
	GetVoters    func() []group.NodeID
	// Send sends to another replica of the partition.
	Send   func(node group.NodeID, message *corepb.PeerMessage)
	Logger *slog.Logger
}

// Verifier is one replica's part in signing: it signs what the leader asks it to, if it has
// committed the same, and caches the signed notes. It is valid for one Machine, on the apply loop.
type Verifier struct {
	config  Config
	machine *core.Machine
	// memberships are oldest first. After a restore, those of the old nodes are logged but not certified.
	memberships []*certifiedMembership
	loadedCount uint64
	// checkpoint is the largest known, which need not have been logged.
	checkpoint Signed
	// heardKeys holds the verifier key that each node has last named as its own.
	heardKeys map[group.NodeID]string
	// keyOwners holds, by public key, the first node for which it was certified.
	keyOwners            map[string]group.NodeID
	hasLoggedRepeatedKey bool

	committedTreeSize uint64
	// heldText, from heldNode, is a checkpoint beyond committedTreeSize, or is empty.
	heldText string
	heldNode group.NodeID
}

// NewVerifier requires that config.Machine is at a committed entry.
func NewVerifier(config Config) *Verifier {
	return &Verifier{config: config, machine: config.Machine, committedTreeSize: config.Machine.GetTree().GetSize(), keyOwners: map[string]group.NodeID{}}
}

// RecordCommit takes the tree size after a committed entry.
func (v *Verifier) RecordCommit(treeSize uint64) {
	v.committedTreeSize = treeSize
	if text := v.heldText; text != "" {
		v.heldText = ""
		v.ReceiveRequest(v.heldNode, text)
	}
}

// loadMemberships returns the certified memberships, or none if the node has no keys.
func (v *Verifier) loadMemberships() []*certifiedMembership {
	if len(v.memberships) == 0 && v.config.Signer != nil && v.config.FoundingMembership != "" {
		v.addMembership(v.config.FoundingMembership)
		v.heardKeys = map[group.NodeID]string{v.config.NodeID: v.config.Signer.GetVerifierKey()}
	}
	for ; len(v.memberships) > 0 && v.loadedCount < v.machine.GetNotes().GetMembershipCount(); v.loadedCount++ {
		v.addMembership(v.machine.GetNotes().ReadMembership(v.loadedCount))
	}
	return v.memberships
}

func (v *Verifier) addMembership(signedNote string) {
	if membership, err := audit.ParseMembership(audit.GetNoteText(signedNote)); err == nil {
		if parent := v.findMembership(membership.Parent[:]); parent != nil || len(v.memberships) == 0 {
			v.memberships = append(v.memberships, &certifiedMembership{membership, membership.ComputeHash(), signedNote, parent})
			v.recordKeyOwners(membership)
		}
	}
}

func (v *Verifier) findMembership(hash []byte) *certifiedMembership {
	for _, membership := range v.memberships {
		if string(membership.hash[:]) == string(hash) {
			return membership
		}
	}
	return nil
}

// findClosestMembership returns the certified membership that differs least from
// nodes and their heard keys, the newest of equals, and a measure of the difference. Another node
// outweighs all changed keys: a voter can still sign with its previous key, and a node that has left cannot.
func (v *Verifier) findClosestMembership(nodes []group.NodeID) (closest *certifiedMembership, leastDifference int) {
	memberships, usableKeys := v.loadMemberships(), map[group.NodeID]string{}
	for _, node := range nodes {
		usableKeys[node] = v.getUsableKey(node)
	}
	for _, membership := range memberships {
		nodeWeight := len(nodes) + 1
		difference := (len(nodes) + len(membership.Members)) * nodeWeight
		for _, member := range membership.Members {
			if key, isListed := usableKeys[member.Node]; isListed {
				if difference -= 2 * nodeWeight; key != "" && key != member.VerifierKey {
					difference++
				}
			}
		}
		if closest == nil || difference <= leastDifference {
			closest, leastDifference = membership, difference
		}
	}
	return closest, leastDifference
}

// readLoggedCheckpoint returns a zero value if no certified membership has signed the logged checkpoint.
func (v *Verifier) readLoggedCheckpoint() Signed {
	v.loadMemberships()
	logged := v.machine.GetNotes().ReadCheckpoint()
	checkpoint, err := audit.ParseCheckpoint(audit.GetNoteText(logged.GetNote()))
	if membership := v.findMembership(logged.GetMembershipHash()); err == nil && membership != nil {
		return Signed{checkpoint.TreeSize, logged.Note, membership}
	}
	return Signed{}
}

// FindCheckpoint returns a checkpoint of at least treeSize leaves, and whether there is one.
func (v *Verifier) FindCheckpoint(treeSize uint64) (Signed, bool) {
	if v.checkpoint.TreeSize < treeSize {
		v.adoptCheckpoint(v.readLoggedCheckpoint())
	}
	return v.checkpoint, v.checkpoint.TreeSize >= treeSize
}

func (v *Verifier) adoptCheckpoint(checkpoint Signed) {
	if checkpoint.TreeSize >= v.checkpoint.TreeSize {
		v.checkpoint = checkpoint
	}
}

// requestSignature with an empty text asks only for the node's key.
func (v *Verifier) requestSignature(node group.NodeID, text string) {
	v.config.Send(node, &corepb.PeerMessage{SignatureRequest: &corepb.SignatureRequest{Text: text}})
}

// ReceiveRequest replies with the node's key, and with its signature if it agrees with text.
func (v *Verifier) ReceiveRequest(from group.NodeID, text string) {
	if len(v.loadMemberships()) == 0 {
		return
	}
	if checkpoint, err := audit.ParseCheckpoint(text); err == nil && checkpoint.TreeSize > v.committedTreeSize {
		v.heldNode, v.heldText = from, text
		return
	}
	if !v.IsOwnCheckpoint(text) && !v.IsAcceptableMembership(text) {
		v.sendReply(from, "", "")
		return
	}
	for _, signer := range v.selectSigners(text) {
		v.sendReply(from, text, signer.Sign(text))
	}
}

func (v *Verifier) sendReply(to group.NodeID, text, signatureLine string) {
	reply := &corepb.SignatureReply{VerifierKey: v.config.Signer.GetVerifierKey(), Text: text, SignatureLine: signatureLine}
	if v.config.CheckMachine() {
		v.config.Send(to, &corepb.PeerMessage{SignatureReply: reply})
	}
}

// RecordKey takes the key in a reply.
func (v *Verifier) RecordKey(from group.NodeID, reply *corepb.SignatureReply) {
	if len(v.loadMemberships()) > 0 {
		v.heardKeys[from] = strings.Clone(reply.VerifierKey) // The copy releases the message.
	}
}

func (v *Verifier) getOrigin() audit.Origin {
	return v.machine.GetLedger().GetOrigin(v.memberships[0].Authority)
}

// IsOwnCheckpoint requires that a checkpoint in text names only committed leaves.
func (v *Verifier) IsOwnCheckpoint(text string) bool {
	checkpoint, err := audit.ParseCheckpoint(text)
	if err != nil || checkpoint.Origin != v.getOrigin() {
		return false
	}
	root, err := v.machine.GetTree().ReadRoot(checkpoint.TreeSize)
	return err == nil && string(root) == string(checkpoint.Root[:])
}

// IsAcceptableMembership reports whether text names the voters, with at most one
// node added and one removed, and with no new key that its node has not confirmed.
func (v *Verifier) IsAcceptableMembership(text string) bool {
	membership, err := audit.ParseMembership(text)
	if err != nil || membership.HasRepeatedKey() {
		return false
	}
	parent := v.findMembership(membership.Parent[:])
	if parent == nil || membership.Authority != parent.Authority || membership.Partition != parent.Partition {
		return false
	}
	voterCount, areKeysConfirmed := 0, true
	for _, member := range membership.Members {
		if slices.Contains(v.config.GetVoters(), member.Node) {
			voterCount++
		}
		if member.VerifierKey != parent.GetVerifierKey(member.Node) && member.VerifierKey != v.heardKeys[member.Node] {
			v.requestSignature(member.Node, "")
			areKeysConfirmed = false
		}
	}
	return areKeysConfirmed && len(v.config.GetVoters()) > 0 && voterCount+1 >= max(len(membership.Members), len(v.config.GetVoters()))
}
