package client

import (
	"bytes"
	"encoding/base64"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/session"
)

// Session remembers what its requests have seen, so that its session reads
// never go backwards. The zero value is a new session. It is safe for concurrent use.
type Session struct {
	mutex  sync.Mutex
	vector session.Vector
	// encoded caches vector's token; nil after a merge.
	encoded []byte
	// lastMerged spares the merge for a run of equal tokens.
	lastMerged []byte
	// advanceTime is that of the last new position that no session read has returned.
	advanceTime time.Time
}

// GetToken returns the session in the form of the Session-Token header; empty for a new session.
func (s *Session) GetToken() string { return base64.RawURLEncoding.EncodeToString(s.getEncoded()) }

// MergeToken advances the session past token, which may come from another process.
func (s *Session) MergeToken(token string) error {
	encoded, err := protocol.ParseSessionToken(token)
	if err != nil {
		return err
	}
	return s.merge(encoded, false)
}

func (s *Session) getEncoded() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.encoded == nil && len(s.vector) > 0 {
		s.encoded = s.vector.Encode()
	}
	return s.encoded
}

func (s *Session) merge(token []byte, isFromSessionRead bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if bytes.Equal(token, s.lastMerged) {
		return nil
	}
	vector, err := session.Decode(token)
	if err != nil {
		return err
	}
	previous := s.vector
	s.vector, s.encoded, s.lastMerged = previous.Merge(vector), nil, token
	if !isFromSessionRead && !slices.Equal(previous.GetLogPositions(), s.vector.GetLogPositions()) {
		s.advanceTime = time.Now()
	}
	return nil
}
