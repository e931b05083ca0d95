package access

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Find returns the credential of tokenHash in a sorted set, or nil.
func Find(set []*wire.Credential, tokenHash []byte) *wire.Credential {
	if index, found := searchSet(set, tokenHash); found {
		return set[index]
	}
	return nil
}

func searchSet(set []*wire.Credential, tokenHash []byte) (index int, found bool) {
	return slices.BinarySearchFunc(set, tokenHash, func(credential *wire.Credential, hash []byte) int {
		return bytes.Compare(credential.TokenHash, hash)
	})
}

// Merge returns the union of a sorted set and updates, and the credentials that it added or
// changed. It modifies neither argument. A token stays revoked and keeps its earliest expiry,
// so copies of any age can be merged in any order without making a refused token valid again.
func Merge(set, updates []*wire.Credential) (merged, changed []*wire.Credential) {
	merged = slices.Clone(set)
	for _, update := range updates {
		index, found := searchSet(merged, update.TokenHash)
		if !found {
			merged, changed = slices.Insert(merged, index, update), append(changed, update)
			continue
		}
		existing := merged[index]
		expiresEarlier := update.ExpiresUnixNanos != 0 && (existing.ExpiresUnixNanos == 0 || update.ExpiresUnixNanos < existing.ExpiresUnixNanos)
		if !expiresEarlier && (existing.Revoked || !update.Revoked) && update.RevocationUnixNanos <= existing.RevocationUnixNanos {
			continue
		}
		restricted := Clone(existing)
		restricted.Revoked, restricted.RevocationUnixNanos = existing.Revoked || update.Revoked, max(existing.RevocationUnixNanos, update.RevocationUnixNanos)
		if expiresEarlier {
			restricted.ExpiresUnixNanos = update.ExpiresUnixNanos
		}
		merged[index], changed = restricted, append(changed, restricted)
	}
	return merged, changed
}

// Clone returns a shallow copy of credential.
func Clone(credential *wire.Credential) *wire.Credential {
	return &wire.Credential{
		TokenHash: credential.TokenHash, Name: credential.Name, Roles: credential.Roles, Modules: credential.Modules,
		CreatedUnixNanos: credential.CreatedUnixNanos, ExpiresUnixNanos: credential.ExpiresUnixNanos, Revoked: credential.Revoked,
		RevocationUnixNanos: credential.RevocationUnixNanos,
	}
}
