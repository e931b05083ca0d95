package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

func TestCompileSharedReturnsOneModuleForEqualManifestsOnly(t *testing.T) {
	compile := func(name string) (*schema.Module, error) {
		return schema.CompileShared(wire.Marshal(&wire.Manifest{Module: name}))
	}
	first, err := compile("first")
	require.NoError(t, err)
	repeated, err := compile("first")
	require.NoError(t, err)
	require.Same(t, first, repeated)

	second, err := compile("second")
	require.NoError(t, err)
	require.Equal(t, "second", second.Manifest.Module)

	_, err = compile("invalid name")
	require.ErrorContains(t, err, "name must match")
	_, err = schema.CompileShared([]byte{0xFF})
	require.Error(t, err)
}
