package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// knownIssuesPath is the document with the heading "Known issues", relative to the repository's root.
const knownIssuesPath = "README.md"

var repository = os.DirFS("../../..")

// listDocumentedBugs returns the names after each "Test:" or "Tests:" in the section of the known issues.
func listDocumentedBugs(t *testing.T) (names []string) {
	content, err := fs.ReadFile(repository, knownIssuesPath)
	require.NoError(t, err)
	heading := regexp.MustCompile(`(?ms)^(#+ )Known issues\n(.*)`).FindStringSubmatch(string(content))
	require.NotNil(t, heading, `%s has no heading "Known issues"`, knownIssuesPath)
	section, _, _ := strings.Cut(heading[2], "\n"+heading[1])
	for _, list := range regexp.MustCompile(`Tests?: .*`).FindAllString(section, -1) {
		for _, match := range regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(list, -1) {
			names = append(names, match[1])
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listTestedBugs returns the last path element of each name that a test passes to ExpectFailure.
func listTestedBugs(t *testing.T) (names []string) {
	callPattern := regexp.MustCompile(`knownbug\.ExpectFailure\([\w.]+, "([\w/]+)"`)
	require.NoError(t, fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && filePath != "." && (entry.Name()[0] == '.' || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		content, err := fs.ReadFile(repository, filePath)
		for _, match := range callPattern.FindAllSubmatch(content, -1) {
			names = append(names, path.Base(string(match[1])))
		}
		return err
	}))
	slices.Sort(names)
	return slices.Compact(names)
}

func TestKnownIssuesAndExpectedFailuresNameTheSameBugs(t *testing.T) {
	require.ElementsMatch(t, listDocumentedBugs(t), listTestedBugs(t), "list A is from %s, and list B from the calls of ExpectFailure", knownIssuesPath)
}
