package checkpoint

// This file follows the rotation of the nodes' keys.

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func (v *Verifier) recordKeyOwners(membership *audit.Membership) {
	for _, member := range membership.Members {
		publicKey := audit.GetPublicKey(member.VerifierKey)
		v.keyOwners[publicKey] = cmp.Or(v.keyOwners[publicKey], member.Node)
	}
}

// getUsableKey returns the key that node has last named, or "" if there is none or it is another node's too.
func (v *Verifier) getUsableKey(node group.NodeID) string {
	key := v.heardKeys[node]
	publicKey := audit.GetPublicKey(key)
	if owner := v.keyOwners[publicKey]; owner == node {
		return key
	} else if owner != 0 {
		return ""
	}
	for other, otherKey := range v.heardKeys {
		if other != node && audit.GetPublicKey(otherKey) == publicKey {
			return ""
		}
	}
	return key
}

// isKeyOutdated reports whether the newest membership lists this node with another key than its current one.
func (v *Verifier) isKeyOutdated() bool {
	for _, membership := range slices.Backward(v.loadMemberships()) {
		if key := membership.GetVerifierKey(v.config.NodeID); key != "" {
			return key != v.config.Signer.GetVerifierKey()
		}
	}
	return false
}

// HasUsableKey reports whether the node's current key is its alone, and so can be certified.
func (v *Verifier) HasUsableKey() bool { return v.getUsableKey(v.config.NodeID) != "" }

// LacksCertifiedKey reports whether the voters' membership lists this node with a key that it no longer has.
func (v *Verifier) LacksCertifiedKey() bool {
	membership, _ := v.findClosestMembership(v.config.GetVoters())
	if membership == nil {
		return false
	}
	key := membership.GetVerifierKey(v.config.NodeID)
	return key != "" && !slices.ContainsFunc(v.config.Signer.ListKeys(), func(signer *audit.Signer) bool { return signer.GetVerifierKey() == key })
}

// selectSigners returns the node's current key, and each previous one that the signers of text may list.
func (v *Verifier) selectSigners(text string) []*audit.Signer {
	signers := v.config.Signer.ListKeys()
	if _, err := audit.ParseMembership(text); err == nil || v.isKeyOutdated() {
		return signers
	}
	return signers[:1]
}

// AnnounceKey runs periodically. It tells leader of a new key, since an idle partition requests no signature.
func (v *Verifier) AnnounceKey(leader group.NodeID) {
	if len(v.loadMemberships()) > 0 && !v.HasUsableKey() && !v.hasLoggedRepeatedKey {
		v.hasLoggedRepeatedKey = true
		v.config.Logger.Error("signing_key is or was the key of another node, and is not certified; replace it with a new key")
	}
	if leader != 0 && leader != v.config.NodeID && v.isKeyOutdated() {
		v.sendReply(leader, "", "")
	}
}
