package blobstore

// A write that has timed out can arrive after its key has been deleted. Not every storage can fence such a write, so a
// store keeps its retired keys, encrypted under the current one. No ordinary read uses them: a retired key may have leaked.

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// RetiredKeyPrefix begins the names of the objects that hold one retired key each.
const RetiredKeyPrefix = "retired-keys/"

// ErrRetiredKey accompanies ErrUnknownKey if the store keeps the object's key.
var ErrRetiredKey = errors.New("that key is retired; if a late write has left the object, run 'quorate archive rekey --use-retired-keys'")

// ErrOutdatedKeyFile means that the key which would encrypt is retired.
var ErrOutdatedKeyFile = errors.New("expected the current key file")

// readAllKeys returns the keys of the key file, followed by the retired ones that they lead to.
func (s *Store) readAllKeys(ctx context.Context, prefix string) ([]Key, error) {
	keys, keysErr := s.keys()
	names, err := s.List(ctx, prefix)
	if err := errors.Join(keysErr, err); err != nil {
		return nil, err
	}
	keys = slices.Clone(keys)
	extended := &Store{s.backend, func() ([]Key, error) { return keys, nil }, s.limits}
	// A late write can leave one retired key under another.
	for previousCount := 0; previousCount < len(keys); {
		previousCount = len(keys)
		for _, name := range names {
			content, err := extended.Read(ctx, name)
			// A damaged object yields no key. An object that needs that key still fails with ErrUnknownKey.
			if err != nil && !IsUndecryptable(err) {
				return nil, err
			}
			if len(content) == len(Key{}) && !slices.Contains(keys, Key(content)) {
				keys = append(keys, Key(content))
			}
		}
	}
	return keys, nil
}

// SaveRetiredKeys stores every key but the first under the first. It must precede their deletion from the key file.
func (s *Store) SaveRetiredKeys(ctx context.Context) error {
	return s.SaveRetiredKeysUnder(ctx, RetiredKeyPrefix)
}

// SaveRetiredKeysUnder is SaveRetiredKeys for a second key file in one location, whose objects begin with prefix.
func (s *Store) SaveRetiredKeysUnder(ctx context.Context, prefix string) error {
	keys, err := s.readAllKeys(ctx, prefix)
	for index := 1; index < len(keys) && err == nil; index++ {
		err = s.Write(ctx, prefix+keys[index].GetID().String(), keys[index][:])
	}
	return err
}

// AddRetiredKeys returns a view of s that also decrypts with the retired keys. It needs no Close.
func (s *Store) AddRetiredKeys(ctx context.Context) (*Store, error) {
	return s.AddRetiredKeysUnder(ctx, RetiredKeyPrefix)
}

// AddRetiredKeysUnder is AddRetiredKeys for the keys of SaveRetiredKeysUnder.
func (s *Store) AddRetiredKeysUnder(ctx context.Context, prefix string) (*Store, error) {
	keys, err := s.readAllKeys(ctx, prefix)
	return &Store{s.backend, func() ([]Key, error) { return keys, nil }, s.limits}, err
}

// ListKeyIDs returns the IDs of the key file, beginning with the key that encrypts.
func (s *Store) ListKeyIDs() (keyIDs []string, _ error) {
	keys, err := s.keys()
	for _, key := range keys {
		keyIDs = append(keyIDs, key.GetID().String())
	}
	return keyIDs, err
}

// RequireCurrentKey returns ErrOutdatedKeyFile if the store keeps the first key as a retired one.
func (s *Store) RequireCurrentKey(ctx context.Context) error {
	return s.RequireCurrentKeyUnder(ctx, RetiredKeyPrefix)
}

// RequireCurrentKeyUnder is RequireCurrentKey for the keys of SaveRetiredKeysUnder.
func (s *Store) RequireCurrentKeyUnder(ctx context.Context, prefix string) error {
	keys, err := s.keys()
	if err != nil {
		return err
	}
	names, err := s.List(ctx, prefix+keys[0].GetID().String())
	if len(names) > 0 {
		return fmt.Errorf("the first key of the key file, %s, is retired; %w", keys[0].GetID(), ErrOutdatedKeyFile)
	}
	return err
}

// describeUnknownKey adds ErrRetiredKey to err if the store keeps the key with keyID.
func (s *Store) describeUnknownKey(ctx context.Context, keyID KeyID, err error) error {
	if _, readErr := s.readRange(ctx, RetiredKeyPrefix+keyID.String(), 0, 1); readErr != nil {
		return err
	}
	return fmt.Errorf("%w: %w", err, ErrRetiredKey)
}
