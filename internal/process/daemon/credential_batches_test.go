package daemon

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestRefusedTokenHoldsBackNoRevocationOrExpiry(t *testing.T) {
	stored, added := []*wire.Credential{{TokenHash: []byte{1}}, {TokenHash: []byte{2}}}, &wire.Credential{TokenHash: []byte{4}}
	restrictions := []*wire.Credential{
		{TokenHash: []byte{1}, Revoked: true}, {TokenHash: []byte{2}, ExpiresUnixNanos: 1}, {TokenHash: []byte{3}, Revoked: true},
	}
	var accepted []*wire.Credential
	errFull := errors.New("too many tokens")
	require.ErrorIs(t, sendMissingCredentials(stored, append(slices.Clone(restrictions), added), func(batch []*wire.Credential) error {
		if slices.Contains(batch, added) {
			return errFull
		}
		accepted = append(accepted, batch...)
		return nil
	}), errFull)
	require.Equal(t, restrictions, accepted)
}
