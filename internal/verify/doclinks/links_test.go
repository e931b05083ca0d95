// Package doclinks tests the relative links of the repository's Markdown pages.
package doclinks

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../../..")

	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	linkPattern        = regexp.MustCompile(`(?:^|[^\w\]])\[([^\[\]]+)\]\(([^)\s#:]*)(?:#([^)\s]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	identifierPattern  = regexp.MustCompile("^`(\\w+)`$")
)

// link is a relative link. Its targetPath starts at the repository's root.
type link struct{ text, targetPath, anchor string }

// readProse returns the page at pagePath without its code blocks.
func readProse(t *testing.T, pagePath string) string {
	content, err := fs.ReadFile(repository, pagePath)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func listPages(t *testing.T, patterns ...string) (pagePaths []string) {
	for _, pattern := range patterns {
		matches, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, matches, pattern)
		pagePaths = append(pagePaths, matches...)
	}
	return pagePaths
}

func listLinks(t *testing.T, pagePath string) (links []link) {
	for _, match := range linkPattern.FindAllStringSubmatch(readProse(t, pagePath), -1) {
		targetPath := pagePath
		if match[2] != "" {
			targetPath = path.Join(path.Dir(pagePath), match[2])
		}
		links = append(links, link{text: match[1], targetPath: targetPath, anchor: match[3]})
	}
	return links
}

// listAnchors returns the anchors that GitHub derives from the headings of the page at pagePath.
func listAnchors(t *testing.T, pagePath string) (anchors []string) {
	repeatCounts := map[string]int{}
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, pagePath), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchor := strings.ReplaceAll(words, " ", "-")
		if count := repeatCounts[words]; count > 0 {
			anchor += "-" + strconv.Itoa(count)
		}
		repeatCounts[words]++
		anchors = append(anchors, anchor)
	}
	return anchors
}

// A link to a Go file whose text is one identifier must name a function of that file.
func TestRelativeLinksResolve(t *testing.T) {
	pagePaths := listPages(t, "*.md", "docs/*.md", "docs/*/*.md", "models/*.md", "journal/*.md", "journal/*/*.md")
	for _, pagePath := range pagePaths {
		for _, l := range listLinks(t, pagePath) {
			if _, err := fs.Stat(repository, l.targetPath); err != nil {
				t.Errorf("%s links to the missing file %s", pagePath, l.targetPath)
				continue
			}
			if l.anchor != "" && !slices.Contains(listAnchors(t, l.targetPath), l.anchor) {
				t.Errorf("%s links to the missing heading %s#%s", pagePath, l.targetPath, l.anchor)
			}
			if name := identifierPattern.FindStringSubmatch(l.text); name != nil && path.Ext(l.targetPath) == ".go" {
				declarationPattern := regexp.MustCompile(`(?m)^func (\([^)]*\) )?` + name[1] + `\b`)
				assert.True(t, declarationPattern.MatchString(readProse(t, l.targetPath)),
					"%s links to the missing function %s in %s", pagePath, name[1], l.targetPath)
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for indexPath, patterns := range map[string][]string{
		"README.md":         {"docs/*.md", "docs/*/*.md"},
		"journal/README.md": {"journal/*.md"},
	} {
		links := listLinks(t, indexPath)
		for _, pagePath := range listPages(t, patterns...) {
			isListed := slices.ContainsFunc(links, func(l link) bool { return l.targetPath == pagePath })
			if !isListed && pagePath != indexPath {
				t.Errorf("%s has no link to %s", indexPath, pagePath)
			}
		}
	}
}
