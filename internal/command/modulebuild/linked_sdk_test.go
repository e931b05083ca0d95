package modulebuild

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaleVendoredSDKIsRefusedAndAnOutdatedOneIsReported(t *testing.T) {
	directory := t.TempDir()
	requireOutdated := func(expected bool, directory string) {
		t.Helper()
		isOutdated, err := CheckLinkedSDK(t.Context(), directory)
		require.NoError(t, err)
		require.Equal(t, expected, isOutdated)
	}
	vendorPackages := func() {
		_, err := runGo(t.Context(), directory, "mod", "vendor")
		require.NoError(t, err)
	}
	requireOutdated(false, "../../../examples/claims")
	require.NoError(t, CreateProject(directory, "wallet"))
	requireOutdated(false, directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, SDKDirectory, "sdk", "earlier.go"), []byte("package sdk\n"), 0o600))
	requireOutdated(true, directory)
	vendorPackages()
	requireOutdated(true, directory)

	require.ErrorContains(t, UpdateSDK(directory), "go mod vendor")
	_, err := CheckLinkedSDK(t.Context(), directory)
	require.ErrorContains(t, err, "sdk/earlier.go")
	vendorPackages()
	require.NoError(t, UpdateSDK(directory))
	requireOutdated(false, directory)
}
