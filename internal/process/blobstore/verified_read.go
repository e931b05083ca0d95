package blobstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
)

// maxReadCount bounds the reads of ReadVerified.
const maxReadCount = 4

// IsUndecryptable reports whether err is ErrDamaged or ErrUnknownKey.
func IsUndecryptable(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnknownKey)
}

// ReadVerified returns the stored bytes of an object, and authenticates all of them. Whoever writes or deletes because of
// a read must use it. One response may be corrupt, so IsUndecryptable holds for the error only once two
// consecutive reads have agreed. content is then what they have returned.
func (s *Store) ReadVerified(ctx context.Context, name string) (content []byte, object *Object, err error) {
	for readCount := range maxReadCount {
		previous := content
		if content, err = s.ReadEncoded(ctx, name); err != nil {
			return nil, nil, err
		}
		if object, err = s.VerifyEncoded(name, content); !IsUndecryptable(err) {
			return content, object, err
		}
		if readCount > 0 && bytes.Equal(content, previous) {
			if errors.Is(err, ErrUnknownKey) {
				err = s.describeUnknownKey(ctx, GetKeyID(content), err)
			}
			return content, nil, err
		}
	}
	return nil, nil, fmt.Errorf("read %s: %d responses differ, and each fails authentication", name, maxReadCount)
}

// GetKeyID returns the key of content, which is valid or has failed with ErrUnknownKey.
func GetKeyID(content []byte) KeyID { return KeyID(content[keyIDOffset:]) }
