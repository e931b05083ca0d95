package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const (
	membershipHeader = "quorate membership v1"
	// maxMemberCount is below the note package's limit of 100 signatures.
	maxMemberCount = 64
	// MaxChainLength bounds the memberships in a proof. No more fit into a message between nodes.
	MaxChainLength = 1 << 17
)

// Member is a node and its public key.
type Member struct {
	Node        group.NodeID
	VerifierKey string
}

// Membership lists the nodes of which a majority signs a partition's checkpoints.
// The audit authority signs a founding membership; a majority of its parent signs any other.
type Membership struct {
	// Authority is the name of the audit authority's key.
	Authority string
	Partition group.ID
	// Parent is the SHA-256 of the parent's text, or zero in a founding membership.
	Parent Hash
	// Members are in ascending order of Node.
	Members []Member
}

// Format returns the text that is signed.
func (m *Membership) Format() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s\n%s\n%d\n%x\n", membershipHeader, m.Authority, m.Partition, m.Parent)
	for _, member := range m.Members {
		fmt.Fprintf(&text, "%s %s\n", member.Node, member.VerifierKey)
	}
	return text.String()
}

// ParseMembership reverses Membership.Format, and accepts no other spelling.
func ParseMembership(text string) (*Membership, error) {
	const headerLineCount = 4
	lines := strings.SplitN(strings.TrimSuffix(text, "\n"), "\n", headerLineCount+maxMemberCount)
	if len(lines) <= headerLineCount || lines[0] != membershipHeader {
		return nil, fmt.Errorf("membership does not begin with %q, or has no members", membershipHeader)
	}
	// A field that fails to parse formats differently, which the last check reports.
	partition, _ := strconv.ParseUint(lines[2], 10, 16)
	parent, _ := hex.DecodeString(lines[3])
	membership := &Membership{Authority: lines[1], Partition: group.ID(partition)}
	copy(membership.Parent[:], parent)
	var previous group.NodeID
	for index, line := range lines[headerLineCount:] {
		name, verifierKey, _ := strings.Cut(line, " ")
		node, _ := strconv.ParseUint(strings.TrimPrefix(name, "n"), 10, 16)
		if _, err := note.NewVerifier(verifierKey); err != nil || group.NodeID(node) <= previous || strings.Contains(line, "\n") {
			return nil, fmt.Errorf("member %d is not a node in ascending order with a verifier key", index)
		}
		previous = group.NodeID(node)
		membership.Members = append(membership.Members, Member{previous, verifierKey})
	}
	if membership.Format() != text {
		return nil, errors.New("membership is not in canonical form")
	}
	return membership, nil
}

// ListNodes returns the nodes of the members, in ascending order.
func (m *Membership) ListNodes() (nodes []group.NodeID) {
	for _, member := range m.Members {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// ComputeHash returns the value by which a child names m.
func (m *Membership) ComputeHash() Hash { return sha256.Sum256([]byte(m.Format())) }

// GetMajority returns the number of signatures that a note needs.
func (m *Membership) GetMajority() int { return len(m.Members)/2 + 1 }

// GetVerifierKey returns the key of node, or "" if it is no member.
func (m *Membership) GetVerifierKey(node group.NodeID) string {
	for _, member := range m.Members {
		if member.Node == node {
			return member.VerifierKey
		}
	}
	return ""
}

// HasRepeatedKey reports whether two members have the same public key.
func (m *Membership) HasRepeatedKey() bool {
	publicKeys := map[string]bool{}
	for _, member := range m.Members {
		publicKeys[GetPublicKey(member.VerifierKey)] = true
	}
	return len(publicKeys) < len(m.Members)
}

// IsValidSignature reports whether signatureLine is exactly one signature of text by the member node.
func (m *Membership) IsValidSignature(node group.NodeID, text, signatureLine string) bool {
	verifier, err := note.NewVerifier(m.GetVerifierKey(node))
	if err != nil || strings.Count(signatureLine, "\n") != 1 {
		return false
	}
	signatureCount, _ := countSignatures(JoinNote(text, signatureLine), verifier)
	return signatureCount == 1
}

// verifyMajority returns the number of members that have signed signedNote, or an error if they are no majority.
func (m *Membership) verifyMajority(signedNote string) (int, error) {
	var verifiers []note.Verifier
	for index, member := range m.Members {
		// Earlier releases could certify one key for two members. It counts once.
		if !slices.ContainsFunc(m.Members[:index], func(earlier Member) bool { return earlier.VerifierKey == member.VerifierKey }) {
			verifier, _ := note.NewVerifier(member.VerifierKey) // ParseMembership has validated the key.
			verifiers = append(verifiers, verifier)
		}
	}
	signatureCount, err := countSignatures(signedNote, verifiers...)
	if err == nil && signatureCount < m.GetMajority() {
		err = fmt.Errorf("signed by %d of %d members, expected at least %d", signatureCount, len(m.Members), m.GetMajority())
	}
	return signatureCount, err
}

// CertifyPartitions returns the signed founding membership of each partition.
// s is the audit authority.
func (s *Signer) CertifyPartitions(partitionReplicas [][]group.NodeID, getSigner func(group.NodeID) *Signer) []string {
	signedNotes := make([]string, len(partitionReplicas))
	for partition, nodes := range partitionReplicas {
		membership := Membership{Authority: s.signer.Name(), Partition: group.ID(partition)}
		for _, node := range nodes {
			membership.Members = append(membership.Members, Member{node, getSigner(node).verifierKey})
		}
		slices.SortFunc(membership.Members, func(a, b Member) int { return cmp.Compare(a.Node, b.Node) })
		text := membership.Format()
		signedNotes[partition] = JoinNote(text, s.Sign(text))
	}
	return signedNotes
}

// verifyChain returns the last membership of chain, which begins with a founding membership.
func (t *TrustRoot) verifyChain(chain []string, partition group.ID) (*Membership, error) {
	if len(chain) == 0 || len(chain) > MaxChainLength {
		return nil, fmt.Errorf("membership_chain has %d elements, expected 1 to %d", len(chain), MaxChainLength)
	}
	var parent *Membership
	for index, signedNote := range chain {
		membership, err := ParseMembership(GetNoteText(signedNote))
		if err == nil {
			err = t.verifyLink(parent, membership, signedNote)
		}
		if err == nil && membership.Partition != partition {
			err = fmt.Errorf("names partition %d, expected %d", membership.Partition, partition)
		}
		if err != nil {
			return nil, fmt.Errorf("membership_chain[%d]: %w", index, err)
		}
		parent = membership
	}
	return parent, nil
}

// verifyLink checks that parent, or the authority if parent is nil, has signed membership.
func (t *TrustRoot) verifyLink(parent, membership *Membership, signedNote string) error {
	if membership.Authority != t.authority.Name() {
		return fmt.Errorf("belongs to %.80q, but the trust root is of %q", membership.Authority, t.authority.Name())
	}
	if parent != nil {
		if membership.Parent != parent.ComputeHash() {
			return errors.New("does not name the preceding membership as its parent")
		}
		_, err := parent.verifyMajority(signedNote)
		return err
	}
	signatureCount, err := countSignatures(signedNote, t.authority)
	if err == nil && signatureCount == 0 {
		err = errors.New("is not signed by the trust root")
	}
	return err
}
