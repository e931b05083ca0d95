package audit

// Keys and signatures are those of C2SP signed notes, with Ed25519.

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// signerKeyFieldCount is the number of fields in PRIVATE+KEY+name+hash+key.
const signerKeyFieldCount = 5

// Signer holds the private key of a node or of the audit authority.
type Signer struct {
	signer      note.Signer
	verifierKey string
	// previous are the keys that the node had before a rotation.
	previous []*Signer
}

// GenerateAuthorityKey returns the private key that certifies a cluster's
// founding memberships. Its name begins the origin of every checkpoint.
func GenerateAuthorityKey(clusterID string) string { return generateKey("quorate/" + clusterID) }

// GenerateNodeKey returns a private key with which a node signs checkpoints.
func GenerateNodeKey(node group.NodeID) string { return generateKey(node.String()) }

func generateKey(name string) string {
	privateKey, _, _ := note.GenerateKey(rand.Reader, name) // Fails only if rand.Reader does, which it never does.
	return privateKey
}

// NewSigner parses a private key. Surrounding white space is ignored.
func NewSigner(privateKey string) (*Signer, error) {
	privateKey = trimFileContent(privateKey)
	signer, err := note.NewSigner(privateKey)
	if err != nil {
		return nil, errors.New("key is not of the form PRIVATE+KEY+name+hash+key")
	}
	// The note package has validated the fields, but does not expose the public key.
	seed, _ := base64.StdEncoding.DecodeString(strings.SplitN(privateKey, "+", signerKeyFieldCount)[signerKeyFieldCount-1])
	publicKey, _ := ed25519.NewKeyFromSeed(seed[1:]).Public().(ed25519.PublicKey)
	verifierKey, _ := note.NewEd25519VerifierKey(signer.Name(), publicKey)
	if verifier, err := note.NewVerifier(verifierKey); err != nil || verifier.KeyHash() != signer.KeyHash() {
		return nil, fmt.Errorf("key %s is not an Ed25519 key", signer.Name())
	}
	return &Signer{signer: signer, verifierKey: verifierKey}, nil
}

func trimFileContent(content string) string {
	return strings.TrimSpace(strings.TrimPrefix(content, "\uFEFF"))
}

// GetVerifierKey returns the public key. That of the audit authority is the trust root.
func (s *Signer) GetVerifierKey() string { return s.verifierKey }

// WithPreviousKeys returns s with the keys that it has replaced. They sign for the memberships that still list them.
func (s *Signer) WithPreviousKeys(previous ...*Signer) *Signer {
	return &Signer{signer: s.signer, verifierKey: s.verifierKey, previous: previous}
}

// ListKeys returns s, and then its previous keys.
func (s *Signer) ListKeys() []*Signer { return append([]*Signer{s}, s.previous...) }

// GetPublicKey returns verifierKey without its name and hash.
func GetPublicKey(verifierKey string) string {
	const fieldCount = 3
	fields := strings.SplitN(verifierKey, "+", fieldCount)
	return fields[len(fields)-1]
}

// Sign returns one signature line for text, which must end in a newline.
func (s *Signer) Sign(text string) string {
	signed, err := note.Sign(&note.Note{Text: text}, s.signer)
	if err != nil {
		panic(fmt.Sprintf("sign a note of %d bytes: %v", len(text), err))
	}
	return string(signed[len(text)+1:])
}

// JoinNote returns the signed note of text and its signature lines.
func JoinNote(text string, signatureLines ...string) string {
	return text + "\n" + strings.Join(signatureLines, "")
}

// GetNoteText returns the text of a signed note, without verifying it.
func GetNoteText(signedNote string) string {
	return signedNote[:strings.LastIndex(signedNote, "\n\n")+1]
}

// countSignatures counts the distinct verifiers that have signed signedNote.
// Signatures of other keys, such as a witness's, are ignored.
func countSignatures(signedNote string, verifiers ...note.Verifier) (int, error) {
	opened, err := note.Open([]byte(signedNote), note.VerifierList(verifiers...))
	if _, isUnverified := errors.AsType[*note.UnverifiedNoteError](err); isUnverified {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	for _, signature := range opened.Sigs {
		if _, err := base64.StdEncoding.Strict().DecodeString(signature.Base64); err != nil {
			return 0, fmt.Errorf("signature of %s is not canonical base64", signature.Name)
		}
	}
	return len(opened.Sigs), nil
}

// TrustRoot is the public key of a cluster's audit authority.
type TrustRoot struct {
	authority note.Verifier
}

// ParseTrustRoot parses the content of a trust-root file.
func ParseTrustRoot(content string) (*TrustRoot, error) {
	authority, err := note.NewVerifier(trimFileContent(content))
	if err != nil {
		return nil, errors.New("trust root is not one verifier key of the form name+hash+key")
	}
	return &TrustRoot{authority}, nil
}
