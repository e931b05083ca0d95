package access

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// MaxCredentialCount bounds a cluster's valid tokens.
	MaxCredentialCount = 4096
	// maxCredentialBytes bounds all of its tokens. None is ever deleted, since an old disk would make it valid again.
	maxCredentialBytes = 12 << 20
)

// CheckCapacity returns an error if updates add a token that is valid at unixNanos to a sorted set that is full.
func CheckCapacity(set, updates []*wire.Credential, unixNanos int64) error {
	validCount, byteCount := 0, 0
	for _, credential := range set {
		if byteCount += credential.SizeVT(); IsValidAt(credential, unixNanos) {
			validCount++
		}
	}
	for _, update := range updates {
		switch {
		case !IsValidAt(update, unixNanos) || Find(set, update.TokenHash) != nil:
		case validCount >= MaxCredentialCount:
			return fmt.Errorf("the cluster has %d valid tokens, limit %d; revoke one", validCount, MaxCredentialCount)
		case byteCount >= maxCredentialBytes:
			return fmt.Errorf("the cluster's tokens, revoked ones included, have %d bytes, limit %d", byteCount, maxCredentialBytes)
		}
	}
	return nil
}
