package audit_test

import (
	"encoding/base64"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

const (
	signedTreeSize = 45
	signedRequest  = `{"id": "r01/A", "amount_cents": 1200}`
	signedResult   = `{"paid_cents": 900}`
)

// signedTree is partition 1 of a cluster in which node 6 has replaced node 1. Even leaves are rejections.
type signedTree struct {
	*audittest.Keys
	tree       *audit.Tree
	code       *wire.CodeDescription
	chain      []string
	checkpoint string
}

func signNote(keys *audittest.Keys, text string, nodes ...group.NodeID) string {
	var lines []string
	for _, node := range nodes {
		lines = append(lines, keys.GetSigner(node).Sign(text))
	}
	return audit.JoinNote(text, lines...)
}

func newSignedTree(t testing.TB, seed string) *signedTree {
	handler := &wire.Handler{
		Name: "pay", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND,
		Request:  []*wire.Field{{Number: 1, Name: "id", Kind: wire.FieldKind_FIELD_KIND_STRING}, schematest.NewInt(2, "amount_cents")},
		Result:   []*wire.Field{schematest.NewInt(1, "paid_cents")},
		Entities: []*wire.EntityDeclaration{{EntityType: "account", IdTemplate: "{id}"}},
	}
	manifest := &wire.Manifest{Module: "bank", Handlers: []*wire.Handler{handler}, EntityTypes: []*wire.EntityType{{Name: "account"}}}
	artifact := &wire.Artifact{Wasm: []byte("code"), Manifest: wire.Marshal(manifest)}
	payload, err := schema.EncodeJSON(handler.Request, []byte(signedRequest))
	require.NoError(t, err)
	result, err := schema.EncodeJSON(handler.Result, []byte(signedResult))
	require.NoError(t, err)

	s := &signedTree{Keys: audittest.NewKeys(seed), code: execution.DescribeCode(artifact)}
	s.tree, err = audit.OpenTree(kvtest.NewStore(), 0)
	require.NoError(t, err)
	var digester audit.Digester
	requestHash := digester.HashCommand("bank", "pay", payload)
	for index := range signedTreeSize {
		leaf := &audit.Leaf{Kind: audit.KindCommand, Partition: 1, Epoch: 7, CodeHash: execution.ComputeCodeHash(artifact), Salt: [16]byte{byte(index)}}
		leaf.RequestDigest, leaf.ResultDigest = digester.DigestRequest(leaf, &requestHash), digester.DigestResult(leaf, result, nil)
		if index%2 == 0 {
			leaf.ResultDigest = digester.DigestResult(leaf, nil, &wire.Rejection{Code: "closed", Message: "account is closed"})
		}
		s.tree.Append(leaf)
		s.tree.Commit()
	}

	founding := s.Certify([][]group.NodeID{{1, 2, 3, 4, 5}, {1, 2, 3, 4, 5}})[1]
	membership, err := audit.ParseMembership(audit.GetNoteText(founding))
	require.NoError(t, err)
	membership.Parent = membership.ComputeHash()
	membership.Members = append(membership.Members[1:], audit.Member{Node: 6, VerifierKey: s.GetSigner(6).GetVerifierKey()})
	s.chain = []string{founding, signNote(s.Keys, membership.Format(), 1, 2, 3)}
	checkpoint := audit.Checkpoint{Origin: audit.Origin{Authority: membership.Authority, Partition: 1, Epoch: 7}, TreeSize: signedTreeSize, Root: audit.Hash(s.tree.GetRoot())}
	s.checkpoint = signNote(s.Keys, checkpoint.Format(), 4, 5, 6)
	return s
}

func (s *signedTree) prove(t testing.TB, leafIndex, treeSize uint64) *wire.Proof {
	proof, err := s.tree.Prove(leafIndex, treeSize)
	require.NoError(t, err)
	proof.ConsistencyPath, err = s.tree.ProveConsistency(treeSize, signedTreeSize)
	require.NoError(t, err)
	proof.Checkpoint, proof.MembershipChain, proof.Code = s.checkpoint, s.chain, s.code
	return proof.CloneVT()
}

func convertToTlog(path [][]byte) (hashes []tlog.Hash) {
	for _, hash := range path {
		hashes = append(hashes, tlog.Hash(hash))
	}
	return hashes
}

// The product uses transparency-dev/merkle. This test checks its proofs with the Go checksum database's tlog instead.
func TestEveryProofVerifiesHereAndWithAnotherLibrary(t *testing.T) {
	s := newSignedTree(t, "cluster")
	verifier, err := note.NewVerifier(s.GetSigner(6).GetVerifierKey())
	require.NoError(t, err)
	opened, err := note.Open([]byte(s.checkpoint), note.VerifierList(verifier))
	require.NoError(t, err)
	lines := strings.Split(opened.Text, "\n")
	checkpointSize, err := strconv.ParseInt(lines[1], 10, 64)
	require.NoError(t, err)
	checkpointRoot, err := base64.StdEncoding.DecodeString(lines[2])
	require.NoError(t, err)

	for treeSize := int64(1); treeSize <= signedTreeSize; treeSize++ {
		for leafIndex := range treeSize {
			proof := s.prove(t, uint64(leafIndex), uint64(treeSize))
			root := tlog.Hash(proof.AuditRoot)
			require.NoError(t, tlog.CheckRecord(convertToTlog(proof.InclusionPath), treeSize, root, leafIndex, tlog.RecordHash(proof.Leaf)))
			require.NoError(t, tlog.CheckTree(convertToTlog(proof.ConsistencyPath), checkpointSize, tlog.Hash(checkpointRoot), treeSize, root))
			if leafIndex == treeSize/2 {
				_, err := s.TrustRoot.Verify(proof)
				require.NoError(t, err)
			}
		}
	}
}

func TestEveryChangedByteOfAProofFailsVerification(t *testing.T) {
	s := newSignedTree(t, "cluster")
	original := s.prove(t, 11, 21)
	_, err := s.TrustRoot.Verify(original)
	require.NoError(t, err)
	encoded := wire.Marshal(original)
	for offset := range encoded {
		// The two bits include a spare bit of base64, and a change of case.
		for _, bit := range []byte{0x01, 0x20} {
			changed := &wire.Proof{}
			encoded[offset] ^= bit
			if changed.UnmarshalVT(encoded) == nil {
				_, err := s.TrustRoot.Verify(changed)
				require.Error(t, err, "offset %d, bit %#x", offset, bit)
			}
			encoded[offset] ^= bit
		}
	}
}

func TestProofOfAnotherPositionFailsVerification(t *testing.T) {
	s := newSignedTree(t, "cluster")
	for treeSize := range uint64(signedTreeSize + 2) {
		for _, leafIndex := range []uint64{3, 11} {
			proof := s.prove(t, 11, 21)
			proof.LeafIndex, proof.TreeSize = leafIndex, treeSize
			_, err := s.TrustRoot.Verify(proof)
			require.Equal(t, leafIndex == 11 && treeSize == 21, err == nil, "leaf_index %d, tree_size %d", leafIndex, treeSize)
		}
	}
}

func TestProofNeedsAMajorityOfTheRightCluster(t *testing.T) {
	s, other := newSignedTree(t, "cluster"), newSignedTree(t, "other cluster")
	text, link := audit.GetNoteText(s.checkpoint), audit.GetNoteText(s.chain[1])
	otherPartition := s.Certify([][]group.NodeID{{4, 5, 6}})
	for name, row := range map[string]struct {
		checkpoint string
		chain      []string
		expected   string
	}{
		"minority":                     {signNote(s.Keys, text, 5, 6), s.chain, "signed by 2 of 5 members"},
		"repeated signature":           {signNote(s.Keys, text, 5, 6, 6), s.chain, "signed by 2 of 5 members"},
		"former member":                {signNote(s.Keys, text, 1, 5, 6), s.chain, "signed by 2 of 5 members"},
		"authority":                    {audit.JoinNote(text, s.Authority.Sign(text)), s.chain, "signed by 0 of 5 members"},
		"no signature":                 {text, s.chain, "checkpoint: malformed note"},
		"other cluster's checkpoint":   {other.checkpoint, s.chain, "signed by 0 of 5 members"},
		"other cluster's chain":        {other.checkpoint, other.chain, "not signed by the trust root"},
		"other cluster's link":         {other.checkpoint, []string{s.chain[0], other.chain[1]}, "does not name the preceding membership"},
		"link of a minority":           {s.checkpoint, []string{s.chain[0], signNote(s.Keys, link, 1, 2, 6)}, "membership_chain[1]: signed by 2 of 5"},
		"no founding membership":       {s.checkpoint, s.chain[1:], "not signed by the trust root"},
		"no link":                      {s.checkpoint, s.chain[:1], "signed by 2 of 5 members"},
		"no chain":                     {s.checkpoint, nil, "has 0 elements"},
		"other partition's members":    {s.checkpoint, otherPartition, "names partition 0, expected 1"},
		"other partition's checkpoint": {signNote(s.Keys, strings.Replace(text, "/v1/1/", "/v1/0/", 1), 4, 5, 6), s.chain, "checkpoint is of partition 0"},
	} {
		proof := s.prove(t, 3, 9)
		proof.Checkpoint, proof.MembershipChain = row.checkpoint, row.chain
		_, err := s.TrustRoot.Verify(proof)
		require.ErrorContains(t, err, row.expected, name)
	}
}

func TestRequestAndResultAreConfirmedAgainstTheLeaf(t *testing.T) {
	s := newSignedTree(t, "cluster")
	accepted, err := s.TrustRoot.Verify(s.prove(t, 1, 2))
	require.NoError(t, err)
	rejected, err := s.TrustRoot.Verify(s.prove(t, 0, 2))
	require.NoError(t, err)
	handler, err := accepted.ConfirmRequest([]byte("\uFEFF{\"amount_cents\":1200,\r\n\"id\":\"r01/A\"}"))
	require.NoError(t, err)
	require.NoError(t, accepted.ConfirmResult(handler, []byte(signedResult), nil))
	require.NoError(t, rejected.ConfirmResult(handler, nil, &wire.Rejection{Code: "closed", Message: "account is closed"}))
	require.Error(t, rejected.ConfirmResult(handler, nil, &wire.Rejection{Code: "closed"}))
	require.Error(t, rejected.ConfirmResult(handler, []byte(signedResult), nil))

	for offset := range signedRequest {
		changed := []byte(signedRequest)
		changed[offset] ^= 1
		_, err := accepted.ConfirmRequest(changed)
		require.Error(t, err, "request offset %d", offset)
	}
	for offset := range signedResult {
		changed := []byte(signedResult)
		changed[offset] ^= 1
		require.Error(t, accepted.ConfirmResult(handler, changed, nil), "result offset %d", offset)
	}
}

func TestKeyFilesAreParsedAsSaved(t *testing.T) {
	authority, err := audit.NewSigner("\uFEFF" + audit.GenerateAuthorityKey("cluster") + "\r\n")
	require.NoError(t, err)
	_, err = audit.ParseTrustRoot("\uFEFF" + authority.GetVerifierKey() + "\r\n\r\n")
	require.NoError(t, err)
	_, err = audit.NewSigner(authority.GetVerifierKey())
	require.ErrorContains(t, err, "not of the form")
	_, err = audit.ParseTrustRoot(audit.GenerateNodeKey(1))
	require.ErrorContains(t, err, "not one verifier key")
}

func FuzzParseSignedNote(f *testing.F) {
	s := newSignedTree(f, "cluster")
	for _, signedNote := range append(s.chain, s.checkpoint) {
		f.Add(audit.GetNoteText(signedNote))
	}
	f.Fuzz(func(t *testing.T, text string) {
		checkpoint, checkpointErr := audit.ParseCheckpoint(text)
		if checkpointErr == nil {
			require.Equal(t, text, checkpoint.Format())
		}
		if membership, err := audit.ParseMembership(text); err == nil {
			require.Equal(t, text, membership.Format())
			require.Error(t, checkpointErr, "one signature must not have two meanings")
		}
	})
}

func FuzzVerifyProof(f *testing.F) {
	s := newSignedTree(f, "cluster")
	f.Add(wire.Marshal(s.prove(f, 11, 21)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		proof := &wire.Proof{}
		if proof.UnmarshalVT(encoded) != nil {
			return
		}
		if _, err := s.TrustRoot.Verify(proof); err == nil {
			genuine := s.prove(t, proof.LeafIndex, proof.TreeSize)
			require.Equal(t, [][]byte{genuine.Leaf, genuine.AuditRoot}, [][]byte{proof.Leaf, proof.AuditRoot})
		}
	})
}
