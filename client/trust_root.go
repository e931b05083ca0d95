package client

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// TrustRoot verifies a cluster's proofs offline. It stays the same when nodes are replaced or the cluster is restored.
type TrustRoot struct {
	root *audit.TrustRoot
}

// LoadTrustRoot reads the trust-root file that was written when the cluster was created.
func LoadTrustRoot(path string) (*TrustRoot, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the trust root: %w", err)
	}
	return ParseTrustRoot(string(content))
}

// ParseTrustRoot parses the content of a trust-root file.
func ParseTrustRoot(content string) (*TrustRoot, error) {
	root, err := audit.ParseTrustRoot(content)
	if err != nil {
		return nil, err
	}
	return &TrustRoot{root}, nil
}

// VerifiedProof is what a valid proof establishes.
type VerifiedProof struct {
	// Kind says what the leaf records, such as "command".
	Kind      string    `json:"kind"`
	CommandID CommandID `json:"command_id,omitzero"`
	Partition int       `json:"partition"`
	Epoch     uint64    `json:"epoch,string"`
	LogIndex  uint64    `json:"log_index"`
	LeafIndex uint64    `json:"leaf_index"`
	Time      time.Time `json:"time"`
	// Module and CodeHash are zero if the leaf names no code.
	Module   string `json:"module,omitempty"`
	CodeHash Hash   `json:"code_hash,omitzero"`
	// Callees are the other modules that ran, in the order of their first calls.
	Callees []Callee `json:"callees,omitempty"`
	// ReferenceVersion is the version of the reference tables that the command has read or created, or 0.
	ReferenceVersion uint64 `json:"reference_version,omitempty"`
	// Caller is nil for a participant, whose decision names it, if no client has caused the run, and below protocol 4.
	Caller *Caller `json:"caller,omitempty"`
	// Origin and CheckpointSize identify the checkpoint, which SignatureCount of MemberCount nodes have signed.
	Origin         string `json:"origin"`
	CheckpointSize uint64 `json:"checkpoint_size"`
	SignatureCount int    `json:"signature_count"`
	MemberCount    int    `json:"member_count"`
	// Outcome is "unknown" until ConfirmContent has confirmed a "result" or a "rejection": a rejected command has a valid proof too.
	Outcome string `json:"outcome"`

	proof *Proof
	leaf  *audit.VerifiedLeaf
}

// Verify checks every field of proof, and that a majority of the partition's nodes has signed its checkpoint.
func (t *TrustRoot) Verify(proof *Proof) (*VerifiedProof, error) {
	if proof.Version != ProofVersion {
		return nil, fmt.Errorf("proof has version %d, expected %d", proof.Version, ProofVersion)
	}
	leaf, err := t.root.Verify(proof.convertToWire())
	if err != nil {
		return nil, err
	}
	if proof.Partition != int(leaf.Partition) {
		return nil, fmt.Errorf("partition is %d, but the leaf names %d", proof.Partition, leaf.Partition)
	}
	var callees []Callee
	for _, callee := range proof.Callees {
		callees = append(callees, callee.Callee)
	}
	return &VerifiedProof{
		Kind: leaf.Kind.String(), CommandID: leaf.CommandID, Partition: proof.Partition, Epoch: leaf.Epoch,
		LogIndex: leaf.LogIndex, LeafIndex: proof.LeafIndex, Time: time.Unix(0, leaf.UnixNanos).UTC(),
		Module: leaf.Manifest.GetModule(), CodeHash: leaf.CodeHash, ReferenceVersion: leaf.ReferenceVersion, Callees: callees,
		Origin: leaf.Checkpoint.Origin.String(), CheckpointSize: leaf.Checkpoint.TreeSize,
		SignatureCount: leaf.Checkpoint.SignatureCount, MemberCount: len(leaf.Checkpoint.Membership.Members),
		Caller: convertCaller(leaf.Caller), Outcome: "unknown", proof: proof, leaf: leaf,
	}, nil
}

// VerifyReceipt checks that proof is valid, and is the proof of receipt.
func (t *TrustRoot) VerifyReceipt(proof *Proof, receipt Receipt) error {
	if _, err := t.Verify(proof); err != nil {
		return err
	}
	return proof.Verify(receipt)
}

// VerifyEffectResult verifies the proofs of the leaf that committed an intent and of a leaf with its result.
// It returns the outcome for the idempotency key: "applied", "declined" or "needs_review". A payment that finishes later has a
// leaf for each status, so also "accepted", "returned" or "final", and its "applied" does not rule out a later return.
// The leaves must have one epoch, or the proofs one origin.
func (t *TrustRoot) VerifyEffectResult(intentProof, resultProof *Proof, key string) (outcome string, err error) {
	intent, err := t.Verify(intentProof)
	if err != nil {
		return "", fmt.Errorf("the proof of the intent: %w", err)
	}
	result, err := t.Verify(resultProof)
	if err != nil {
		return "", fmt.Errorf("the proof of the result: %w", err)
	}
	// A result names its intent's leaf only by index, which a command in discarded history can have too.
	if intent.Epoch != result.Epoch && intent.Origin != result.Origin {
		return "", fmt.Errorf("the leaves of the epochs %d and %d may be in different histories; fetch both proofs again, so that they have one origin",
			intent.Epoch, result.Epoch)
	}
	confirmed, err := result.leaf.ConfirmEffectResult(intent.leaf.Leaf, intent.LeafIndex, key)
	if err != nil {
		return "", err
	}
	return strings.ToLower(strings.TrimPrefix(confirmed.String(), "EFFECT_OUTCOME_")), nil
}

// ConfirmContent checks that the leaf binds the JSON request and, unless it is
// nil, the JSON result. It returns the name of the command.
//
// result is the handler's result, or the whole response with its "result" or
// "rejection". The "receipt" of a response must be that of the proof.
func (v *VerifiedProof) ConfirmContent(request, result []byte) (commandName string, err error) {
	handler, err := v.leaf.ConfirmRequest(request)
	if err != nil || result == nil {
		return handler.GetName(), err
	}
	// A result may itself have a field with the name "result", so it is tried first.
	resultErr := v.confirmOutcome(handler, result, nil)
	if resultErr == nil {
		return handler.Name, nil
	}
	var response struct {
		Result    jsontext.Value `json:"result"`
		Rejection *Rejection     `json:"rejection"`
		Receipt   *Receipt       `json:"receipt"`
		// The leaf binds none of these. Any other key makes the document a result.
		SessionToken string `json:"session_token"`
		Line         int    `json:"line"`
		Replayed     bool   `json:"replayed"`
	}
	if json.Unmarshal(trimByteOrderMark(result), &response, json.RejectUnknownMembers(true)) != nil || response.Result == nil && response.Rejection == nil {
		return handler.Name, resultErr
	}
	var rejection *wire.Rejection
	if response.Rejection != nil {
		rejection = &wire.Rejection{Code: response.Rejection.Code, Message: response.Rejection.Message}
	}
	if rejection != nil && response.Result != nil {
		return "", errors.New("the response has both a result and a rejection")
	}
	if response.Receipt != nil {
		if err := v.proof.Verify(*response.Receipt); err != nil {
			return "", err
		}
	}
	return handler.Name, v.confirmOutcome(handler, response.Result, rejection)
}

func (v *VerifiedProof) confirmOutcome(handler *wire.Handler, result []byte, rejection *wire.Rejection) error {
	if err := v.leaf.ConfirmResult(handler, result, rejection); err != nil {
		return err
	}
	if v.Outcome = "result"; rejection != nil {
		v.Outcome = "rejection"
	}
	return nil
}
