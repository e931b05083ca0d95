package state

import "github.com/nivara-health/quorate/internal/library/session"

// Summary describes a Machine after one entry.
type Summary struct {
	// Position has no term, so its Index is the log index of the entry.
	Position session.Position
	// TokenPosition identifies the same state in session tokens and cursors.
	TokenPosition session.Position
	OutputDigest  uint64
	TreeSize      uint64
	AuditRoot     []byte
	// RunUnixNanos is not before the time of any run whose result the state has.
	RunUnixNanos int64
	// HaltReason is empty unless the partition has halted.
	HaltReason string
	Archive    ArchiveProgress

	// PeerPositions is a session token.
	PeerPositions []byte
	// AllChannelsAgree and HasAcceptedLoss are those of a ChannelBatch.
	AllChannelsAgree, HasAcceptedLoss bool
	// DecidedReferenceVersion is that of a ChannelBatch.
	DecidedReferenceVersion uint64
}

// EncodePositions returns a token with the partition's position, and every position of another that it has seen.
func (s Summary) EncodePositions() []byte {
	return session.AddNewestPositions(s.PeerPositions, s.TokenPosition)
}

// EncodeSessionToken is EncodePositions with unixNanos as the session's time.
func (s Summary) EncodeSessionToken(unixNanos int64) []byte {
	return session.AddNewestPositions(s.PeerPositions, s.TokenPosition, session.NewTimePosition(unixNanos))
}

// GetPositions is EncodePositions, decoded.
func (s Summary) GetPositions() session.Vector {
	positions, _ := session.Decode(s.EncodePositions()) // Encode has written the token.
	return positions
}

// ArchiveProgress relates an entry to the archive.
type ArchiveProgress struct {
	// HasOutputCommit is true if intents wait for the archive.
	HasOutputCommit bool
	// See wire.ArchiveState for these.
	ArchivedIndex, RequiredIndex uint64
	// FirstPublishableIndex is the entry that the archive must hold before a position is published: the first of the
	// epoch, and the first with output commit. It is 0 without output commit, and while a channel is unconfirmed.
	FirstPublishableIndex uint64
}
