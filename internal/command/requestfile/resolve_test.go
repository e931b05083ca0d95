package requestfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryNameOfAFileHasOneLogOfIDs(t *testing.T) {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	target, symbolicLink, hardLink := filepath.Join(directory, "monday"), filepath.Join(directory, "latest"), filepath.Join(directory, "copy")
	require.NoError(t, os.WriteFile(target, nil, 0o600))
	require.NoError(t, os.Symlink("monday", symbolicLink))
	requirePrefix := func(expected, path string) {
		inputPath, statePrefix, err := ResolveInput(path, false)
		require.NoError(t, err)
		require.Equal(t, []string{target, expected}, []string{inputPath, statePrefix})
	}
	requirePrefix(target, target)
	requirePrefix(target, symbolicLink)

	require.NoError(t, os.WriteFile(target+IDLogSuffix, nil, 0o600))
	require.NoError(t, os.Link(target, hardLink))
	requirePrefix(target, symbolicLink)
	_, _, err = ResolveInput(hardLink, false)
	require.ErrorContains(t, err, "has 2 hard links")
	_, _, err = ResolveInput(hardLink, true)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(symbolicLink+IDLogSuffix, nil, 0o600))
	requirePrefix(symbolicLink, symbolicLink)
}

func TestJSONArrayOverSeveralLinesIsRefusedBeforeAnyLine(t *testing.T) {
	for _, text := range []string{"\n[\n{},\n{}\n]\n", "[{},\n{}\n]"} {
		var errs []error
		for _, err := range readLines(strings.NewReader(text)) {
			errs = append(errs, err)
		}
		require.Len(t, errs, 1)
		require.ErrorContains(t, errs[0], "begins a JSON array")
	}
}
