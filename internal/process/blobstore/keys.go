package blobstore

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/nivara-health/quorate/internal/library/config"
)

// keyPrefix begins each line of a key file, and is the version of its format.
const keyPrefix = "quorate-key-v1:"

// Key is an AES-256 key that encrypts the data keys of objects.
type Key [32]byte

// KeyID names a Key without revealing it.
type KeyID [8]byte

// String returns id in hexadecimal.
func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

// GetID returns the first bytes of the key's hash.
func (k Key) GetID() KeyID {
	hash := sha256.Sum256(append([]byte(keyPrefix), k[:]...))
	return KeyID(hash[:])
}

// KeySource returns at least one key. The first encrypts; all decrypt. A Store
// calls it for every object, so a rotation needs no restart.
type KeySource func() ([]Key, error)

// ReadKeys reads a key file: one key a line.
func ReadKeys(path string) ([]Key, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	keys, err := parseKeys(string(content))
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return keys, nil
}

func parseKeys(content string) ([]Key, error) {
	var keys []Key
	for field := range strings.FieldsSeq(strings.TrimPrefix(content, "\uFEFF")) {
		digits, hasPrefix := strings.CutPrefix(field, keyPrefix)
		key, err := hex.DecodeString(digits)
		if !hasPrefix || err != nil || len(key) != len(Key{}) {
			return nil, fmt.Errorf("key %d is not %q followed by %d hexadecimal digits", len(keys)+1, keyPrefix, 2*len(Key{}))
		}
		keys = append(keys, Key(key))
	}
	if len(keys) == 0 {
		return nil, errors.New("found no key, expected at least 1")
	}
	return keys, nil
}

// AddKey makes a new random key the first of the key file at path, which it creates if necessary.
// Concurrent calls on one machine keep every key.
func AddKey(path string) (KeyID, error) {
	directory, err := config.LockDirectoryOf(path)
	if err != nil {
		return KeyID{}, fmt.Errorf("lock key file %s: %w", path, err)
	}
	defer directory.Close()
	keys, err := ReadKeys(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return KeyID{}, err
	}
	var newKey Key
	_, _ = rand.Read(newKey[:]) // Never fails.
	var content []byte
	for _, key := range append([]Key{newKey}, keys...) {
		content = fmt.Appendf(content, "%s%x\n", keyPrefix, key[:])
	}
	// The nodes may read the file through its group.
	previous, statErr := os.Stat(path)
	if err = config.WriteFileAtomically(path, content); err == nil && statErr == nil {
		err = os.Chmod(path, previous.Mode().Perm())
	}
	return newKey.GetID(), err
}
