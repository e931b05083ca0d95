package issuer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// signClaims returns a token with a tenant, a role, and then members.
func (f *fixture) signClaims(members string) string {
	return f.SignPayload(fmt.Appendf(nil, `{"iss":%q,"tenant":"P1","roles":"submit",%s}`, f.URL, members))
}

func TestClaimNamesKeepTheirCase(t *testing.T) {
	f := newFixture(t)
	for expected, members := range map[string]string{
		"or aud":       `"sub":"alice","exp":1e11,"aud":"other","AUD":"quorate"`,
		"has expired":  `"sub":"alice","aud":"quorate","exp":1000,"Exp":1e11`,
		"claim nbf":    `"sub":"alice","aud":"quorate","exp":1e11,"nbf":1e10,"NBF":0`,
		"unique names": `"sub":"alice","exp":1e11,"aud":"other","aud":"quorate"`,
	} {
		_, err := f.verifyToken(f.signClaims(members))
		require.ErrorContains(t, err, expected, members)
	}
	require.Equal(t, "oidc:alice", f.requireValid(f.signClaims(`"aud":"quorate","exp":"99999999999","sub":"alice","Sub":"bob"`)).Credential.Name)
}

func TestDistantTimesDoNotOverflow(t *testing.T) {
	f := newFixture(t)
	for _, seconds := range []string{"9223372036854775807", "1e19", "1e300"} {
		_, err := f.verifyToken(f.signClaims(`"sub":"a","aud":"quorate","exp":1e11,"nbf":` + seconds))
		require.ErrorContains(t, err, "claim nbf", seconds)
		_, err = f.verifyToken(f.signClaims(`"sub":"a","aud":"quorate","exp":-` + seconds))
		require.ErrorContains(t, err, "has expired", seconds)
		require.True(t, f.requireValid(f.signClaims(`"sub":"a","aud":"quorate","exp":`+seconds)).IsValidAt(f.getTime()), seconds)
	}
}
