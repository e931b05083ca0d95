//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
)

func TestRekeyReportsAScopeRecordUnderARetiredKey(t *testing.T) {
	t.Parallel()
	f := newArchiveFaultTest(t)
	f.cluster.KillAll()
	// Only earlier releases write such a record.
	name := fmt.Sprintf("ledger/scopes/%016x-%020x", 1, 1)
	require.NoError(t, blobtest.Open(t, f.location).Write(t.Context(), name, []byte("{}")))
	paths, err := filepath.Glob(filepath.Join(f.location.URL, "ledger", "scopes", "????????????????-????????????????????"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	record, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	runCommand(t, 0, "archive", "add-key", f.location.KeyFile)
	arguments := []string{"archive", "rekey", "--archive", f.location.URL, "--archive-keys", f.location.KeyFile}
	runCommand(t, 0, arguments...)
	f.deleteOlderKeys()
	require.NoError(t, os.WriteFile(paths[0], record, 0o600))

	require.Contains(t, runCommand(t, 1, arguments...).stderr, "--use-retired-keys")
	require.Contains(t, runCommand(t, 0, append(arguments, "--use-retired-keys")...).stdout, "Rewrote 1 of")
	runCommand(t, 0, arguments...)
}
