package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecondRestoreKeepsTheLongerRequestTimeoutOfTheFirst(t *testing.T) {
	first := LostScope{Scope: 1, CutUnixNanos: 100, RequestTimeout: Duration(15 * time.Minute)}
	second := LostScope{Scope: 1, CutUnixNanos: 200, RequestTimeout: Duration(5 * time.Second)}
	scopes := (&LostScopes{}).AddScope(first).AddScope(second)
	require.Equal(t, first.RequestTimeout, scopes.GetRequestTimeout(100))
	require.Equal(t, second.RequestTimeout, scopes.GetRequestTimeout(101))
	// attachLostScopes adds the same uses again.
	require.Equal(t, scopes, scopes.AddScope(first).AddScope(second))
}
