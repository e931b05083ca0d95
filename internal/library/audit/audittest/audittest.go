// Package audittest derives signing keys from names, so that simulations replay.
package audittest

import (
	"bytes"
	"crypto/sha256"

	"golang.org/x/mod/sumdb/note"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// Keys holds an audit authority and the keys of its nodes.
type Keys struct {
	Authority *audit.Signer
	TrustRoot *audit.TrustRoot

	seed    string
	signers map[group.NodeID]*audit.Signer
}

// NewKeys returns the same keys for the same seed. All authorities have the same name.
func NewKeys(seed string) *Keys {
	authority := DeriveSigner("quorate/test", seed)
	trustRoot, _ := audit.ParseTrustRoot(authority.GetVerifierKey()) // A derived key is valid.
	return &Keys{authority, trustRoot, seed, map[group.NodeID]*audit.Signer{}}
}

// DeriveSigner returns the key that name and seed determine.
func DeriveSigner(name, seed string) *audit.Signer {
	entropy := sha256.Sum256([]byte(name + "\n" + seed))
	privateKey, _, _ := note.GenerateKey(bytes.NewReader(entropy[:]), name) // The reader has enough bytes.
	signer, err := audit.NewSigner(privateKey)
	if err != nil {
		panic(err)
	}
	return signer
}

// GetSigner returns the key of node.
func (k *Keys) GetSigner(node group.NodeID) *audit.Signer {
	if k.signers[node] == nil {
		k.signers[node] = DeriveSigner(node.String(), k.seed)
	}
	return k.signers[node]
}

// Certify returns the founding membership of each partition.
func (k *Keys) Certify(partitionReplicas [][]group.NodeID) []string {
	return k.Authority.CertifyPartitions(partitionReplicas, k.GetSigner)
}
