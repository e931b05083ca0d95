//go:build race

package testbinary

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRaceInAKilledChildFailsTheTests(t *testing.T) {
	path := filepath.Join(t.TempDir(), "racy")
	output, err := exec.Command("go", slices.Concat([]string{"build", "-o", path}, RaceFlags, []string{"./testdata/racy"})...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Setenv(executableVariable, path)
	t.Setenv("GORACE", "")
	for expectedExitCode, arguments := range [][]string{nil, {"race"}} {
		var executable string
		require.Equal(t, expectedExitCode, RunTests(func() int {
			require.ErrorContains(t, exec.Command(executable, arguments...).Run(), "killed")
			return 0
		}, &executable))
	}
}
