package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
)

// A token is unpadded base64url of: its kind, the partition, three varints, and 4 bytes of the XXH64 of those.
const (
	cursorKind         = 1
	pageTokenKind      = 2
	tokenChecksumBytes = 4
	maxTokenBytes      = 1 + 4*binary.MaxVarintLen64 + tokenChecksumBytes
)

// Position is a wire.FeedPosition as a value.
type Position struct {
	Epoch, LogIndex, LeafIndex uint64
	Term                       uint32
}

// DecodePosition returns the zero Position for nil.
func DecodePosition(message *wire.FeedPosition) Position {
	return Position{message.GetEpoch(), message.GetLogIndex(), message.GetLeafIndex(), message.GetTerm()}
}

// EncodePosition reverses DecodePosition.
func EncodePosition(position Position) *wire.FeedPosition {
	return &wire.FeedPosition{
		Epoch: position.Epoch, Term: position.Term, LogIndex: position.LogIndex, LeafIndex: position.LeafIndex,
	}
}

func appendToken(output []byte, kind byte, partition uint32, numbers [3]uint64) []byte {
	token := binary.AppendUvarint(append(make([]byte, 0, maxTokenBytes), kind), uint64(partition))
	for _, number := range numbers {
		token = binary.AppendUvarint(token, number)
	}
	return base64.RawURLEncoding.AppendEncode(output, binary.BigEndian.AppendUint32(token, uint32(xxhash.Sum64(token))))
}

func parseToken(text string, kind byte, partition uint32) (numbers [3]uint64, err error) {
	token, err := base64.RawURLEncoding.DecodeString(text)
	end := len(token) - tokenChecksumBytes
	if err != nil || end < 1 || token[0] != kind ||
		uint32(xxhash.Sum64(token[:end])) != binary.BigEndian.Uint32(token[end:]) {
		return numbers, errors.New("it is not a value that this endpoint has returned")
	}
	reader := fieldReader{remaining: token[1:end]}
	if actual := reader.readNumber(); actual != uint64(partition) {
		return numbers, fmt.Errorf("it belongs to partition %d, expected %d", actual, partition)
	}
	numbers = [3]uint64{reader.readNumber(), reader.readNumber(), reader.readNumber()}
	if reader.isDamaged || len(reader.remaining) > 0 {
		return numbers, errors.New("it does not have three numbers after its partition")
	}
	return numbers, nil
}

// AppendCursor appends the text that names position to consumers.
func AppendCursor(output []byte, partition uint32, position Position) []byte {
	packedIndex := session.PackIndex(position.Term, position.LogIndex)
	return appendToken(output, cursorKind, partition, [3]uint64{position.Epoch, packedIndex, position.LeafIndex})
}

// ParseCursor reverses AppendCursor.
func ParseCursor(text string, partition uint32) (Position, error) {
	numbers, err := parseToken(text, cursorKind, partition)
	term, logIndex := session.UnpackIndex(numbers[1])
	return Position{numbers[0], logIndex, numbers[2], term}, err
}

// AppendPageToken appends the text that names a page of an export.
func AppendPageToken(output []byte, partition uint32, token *wire.ExportToken) []byte {
	return appendToken(output, pageTokenKind, partition, [3]uint64{uint64(token.Node), token.ExportId, token.PageIndex})
}

// ParsePageToken reverses AppendPageToken.
func ParsePageToken(text string, partition uint32) (*wire.ExportToken, error) {
	numbers, err := parseToken(text, pageTokenKind, partition)
	return &wire.ExportToken{Node: uint32(numbers[0]), ExportId: numbers[1], PageIndex: numbers[2]}, err
}
