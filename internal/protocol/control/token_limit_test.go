package control_test

import (
	"crypto/sha256"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

func TestOnlyValidTokensCountTowardTheLimit(t *testing.T) {
	f := newFixture(t)
	mergeCredentials := func(updates ...*wire.Credential) wire.Code {
		merge := &wire.AdministrationRequest_MergeCredentials{MergeCredentials: &wire.CredentialSet{Credentials: updates}}
		return f.submitAdministration(&wire.AdministrationRequest{Operation: merge}).Code
	}
	credentials := make([]*wire.Credential, access.MaxCredentialCount+3)
	for index := range credentials {
		hash := sha256.Sum256([]byte(strconv.Itoa(index)))
		credentials[index] = &wire.Credential{TokenHash: hash[:], Name: "job", Roles: []string{string(access.RoleRead)}}
	}
	require.Equal(t, wire.Code_CODE_OK, mergeCredentials(credentials[3:]...))
	require.Equal(t, wire.Code_CODE_TOO_LARGE, mergeCredentials(credentials[0]))
	credentials[3].Revoked, credentials[4].ExpiresUnixNanos = true, 1
	require.Equal(t, wire.Code_CODE_OK, mergeCredentials(credentials[3:5]...))
	require.Equal(t, wire.Code_CODE_OK, mergeCredentials(credentials[0]))
	require.Equal(t, wire.Code_CODE_OK, mergeCredentials(credentials[1]))
	require.Equal(t, wire.Code_CODE_TOO_LARGE, mergeCredentials(credentials[2]))
}
