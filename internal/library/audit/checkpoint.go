package audit

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// Origin names one epoch of a partition's tree. An epoch may follow the loss of
// a suffix, so each has its own origin, and no key signs two histories under one.
type Origin struct {
	// Authority is the name of the audit authority's key.
	Authority string
	Partition group.ID
	Epoch     uint64
	// ParentSize and ParentRoot describe the tree that the epoch inherited.
	ParentSize uint64
	ParentRoot Hash
}

// String returns the first line of a checkpoint.
func (o Origin) String() string {
	return fmt.Sprintf("%s/v1/%d/%d/%d/%x", o.Authority, o.Partition, o.Epoch, o.ParentSize, o.ParentRoot)
}

// Checkpoint is a C2SP tlog-checkpoint without extension lines.
type Checkpoint struct {
	Origin   Origin
	TreeSize uint64
	Root     Hash
}

// Format returns the text that is signed.
func (c *Checkpoint) Format() string {
	return fmt.Sprintf("%s\n%d\n%s\n", c.Origin, c.TreeSize, base64.StdEncoding.EncodeToString(c.Root[:]))
}

// ParseCheckpoint reverses Checkpoint.Format, and accepts no other spelling.
func ParseCheckpoint(text string) (*Checkpoint, error) {
	const lineCount, originFieldCount = 3, 4
	lines := strings.SplitN(text, "\n", lineCount+1)
	authority, suffix, _ := strings.Cut(lines[0], "/v1/")
	fields := strings.SplitN(suffix, "/", originFieldCount)
	if len(lines) <= lineCount || len(fields) != originFieldCount {
		return nil, errors.New("text is not an origin of version 1, a tree size and a root")
	}
	// A field that fails to parse formats differently, which the last check reports.
	parseNumber := func(field string) uint64 {
		number, _ := strconv.ParseUint(field, 10, 64)
		return number
	}
	checkpoint := &Checkpoint{TreeSize: parseNumber(lines[1]), Origin: Origin{
		Authority: authority, Partition: group.ID(parseNumber(fields[0])), Epoch: parseNumber(fields[1]), ParentSize: parseNumber(fields[2]),
	}}
	parentRoot, _ := hex.DecodeString(fields[3])
	root, _ := base64.StdEncoding.DecodeString(lines[2])
	copy(checkpoint.Origin.ParentRoot[:], parentRoot)
	copy(checkpoint.Root[:], root)
	if checkpoint.Format() != text {
		return nil, errors.New("text is not in canonical form")
	}
	return checkpoint, nil
}

// VerifiedCheckpoint is a checkpoint that a majority of Membership has signed.
type VerifiedCheckpoint struct {
	*Checkpoint
	Membership     *Membership
	SignatureCount int
}

// VerifyCheckpoint checks that chain leads from the trust root to a membership
// of partition, and that a majority of that membership has signed signedNote.
func (t *TrustRoot) VerifyCheckpoint(signedNote string, chain []string, partition group.ID) (*VerifiedCheckpoint, error) {
	membership, err := t.verifyChain(chain, partition)
	if err != nil {
		return nil, err
	}
	verified := &VerifiedCheckpoint{Membership: membership}
	if verified.SignatureCount, err = membership.verifyMajority(signedNote); err == nil {
		verified.Checkpoint, err = ParseCheckpoint(GetNoteText(signedNote))
	}
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	if origin := verified.Origin; origin.Authority != membership.Authority || origin.Partition != partition {
		return nil, fmt.Errorf("checkpoint is of partition %d of %.80q, expected partition %d of %q", origin.Partition, origin.Authority, partition, membership.Authority)
	}
	return verified, nil
}
