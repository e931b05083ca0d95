package client

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"
)

const derivedIDDomain = "quorate command id v1\x00"

// DeriveCommandID returns the UUIDv7 that every client derives from a business key and its time, so that a resent
// request gets its first receipt. key must be unique to one command, and creationTime must come with the request,
// never from a clock. The client never renews such an ID. See docs/reference/command-ids.md.
func DeriveCommandID(key string, creationTime time.Time) (CommandID, error) {
	if key == "" || !utf8.ValidString(key) {
		return CommandID{}, errors.New("key is empty or not valid UTF-8")
	}
	if year := creationTime.UTC().Year(); year < 1970 || year > 9999 {
		return CommandID{}, fmt.Errorf("creationTime has the year %d, expected 1970 to 9999", year)
	}
	var id CommandID
	binary.BigEndian.PutUint64(id[:], uint64(creationTime.UnixMilli())<<16)
	digest := sha256.Sum256([]byte(derivedIDDomain + string(id[:6]) + key))
	copy(id[6:], digest[:])
	id[6], id[8] = id[6]&0x0F|0x70, id[8]&0x3F|0x80
	return id, nil
}
