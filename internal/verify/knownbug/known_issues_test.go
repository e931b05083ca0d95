package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../../..")

// listDocumentedNames returns the first group of each match of pattern in the page at pagePath.
func listDocumentedNames(t *testing.T, pagePath, pattern string) (names []string) {
	content, err := fs.ReadFile(repository, pagePath)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(content, -1) {
		names = append(names, string(match[1]))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listTestedNames returns the names that tests pass to the function functionName of this package.
func listTestedNames(t *testing.T, functionName string) (names []string) {
	callPattern := regexp.MustCompile(`knownbug\.` + functionName + `\([\w.]+, "([^"]+)"`)
	require.NoError(t, fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && filePath != "." && (entry.Name()[0] == '.' || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		content, err := fs.ReadFile(repository, filePath)
		for _, match := range callPattern.FindAllSubmatch(content, -1) {
			names = append(names, string(match[1]))
		}
		return err
	}))
	slices.Sort(names)
	return slices.Compact(names)
}

func TestKnownIssuesAndExpectedFailuresNameTheSameBugs(t *testing.T) {
	require.Equal(t, listDocumentedNames(t, "docs/known-issues.md", "Test: `(\\w+)`"), listTestedNames(t, "ExpectFailure"))
}

func TestFaultModelAndBoundaryTestsNameTheSameLimits(t *testing.T) {
	const lastOfFourColumns = "(?m)^\\| [A-Z][^0-9][^|]*(?:\\|[^|\n]+){2}\\| `(\\w+)` \\|$"
	require.Equal(t, listDocumentedNames(t, "docs/concepts/guarantees.md", lastOfFourColumns), listTestedNames(t, "ExpectLimit"))
}
