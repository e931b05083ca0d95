package indexquery

// A cursor is the position of a page's last entry, whose row the handler may have omitted from its result. So it is
// encrypted, and authenticated too: a client that could choose a position would find that row's by bisection.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
)

const (
	// cursorBlockBytes hides the exact length of a position, which is followed by paddingMarker and zeros.
	cursorBlockBytes = 64
	paddingMarker    = 0x80
)

// cursorCipher encrypts the cursors of one index.
type cursorCipher struct {
	aead     cipher.AEAD
	nonceKey []byte
}

func computeMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

func newCursorCipher(clusterKey []byte, indexID uint64) *cursorCipher {
	block, _ := aes.NewCipher(computeMAC(clusterKey, binary.BigEndian.AppendUint64([]byte("cipher"), indexID))) // The key has 32 bytes.
	aead, _ := cipher.NewGCM(block)
	return &cursorCipher{aead, computeMAC(clusterKey, binary.BigEndian.AppendUint64([]byte("nonce"), indexID))}
}

// encryptPosition derives the nonce from position, so that equal pages have equal cursors.
func (c *cursorCipher) encryptPosition(position []byte) string {
	padded := make([]byte, (len(position)/cursorBlockBytes+1)*cursorBlockBytes)
	padded[copy(padded, position)] = paddingMarker
	nonce := computeMAC(c.nonceKey, position)[:c.aead.NonceSize()]
	return base64.RawURLEncoding.EncodeToString(c.aead.Seal(bytes.Clone(nonce), nonce, padded, nil))
}

// findStart returns the least position after cursor, which may be empty, that is not before start. No cursor widens a range.
func (c *cursorCipher) findStart(start, cursor []byte) (_ []byte, isValid bool) {
	if len(cursor) == 0 {
		return start, true
	}
	decoded, err := base64.RawURLEncoding.Strict().AppendDecode(nil, cursor)
	nonceBytes := c.aead.NonceSize()
	if err != nil || len(decoded) < nonceBytes {
		return nil, false
	}
	padded, err := c.aead.Open(nil, decoded[:nonceBytes], decoded[nonceBytes:], nil)
	if err != nil {
		return nil, false
	}
	next := padded[:bytes.LastIndexByte(padded, paddingMarker)+1]
	next[len(next)-1] = 0 // The least position after the cursor's.
	if bytes.Compare(next, start) > 0 {
		return next, true
	}
	return start, true
}
