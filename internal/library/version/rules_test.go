package version

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRuleBeginsOnce(t *testing.T) {
	rule := Rule(Third)
	require.False(t, rule.AppliesAt(Second))
	require.True(t, rule.AppliesAt(Third))
	require.True(t, rule.BeginsBetween(First, Fourth))
	require.False(t, rule.BeginsBetween(First, Second))
	require.False(t, rule.BeginsBetween(Third, Fourth))
}

var protocolVersionName = regexp.MustCompile(`[pP]rotocolVersion$|^(metadata|entry)\.Version$`)

// getQualifiedName returns the last two identifiers of a selector or of the function of a call.
func getQualifiedName(expression ast.Expr) string {
	switch node := expression.(type) {
	case *ast.Ident:
		return node.Name
	case *ast.CallExpr:
		return getQualifiedName(node.Fun)
	case *ast.SelectorExpr:
		parent := getQualifiedName(node.X)
		return parent[strings.LastIndex(parent, ".")+1:] + "." + node.Sel.Name
	}
	return ""
}

func isVersionComparison(left, right ast.Expr) bool {
	literal, isLiteral := right.(*ast.BasicLit)
	return slices.Contains([]string{"version.First", "version.Second", "version.Third", "version.Fourth", "version.Fifth", "version.Sixth"}, getQualifiedName(right)) ||
		isLiteral && literal.Value != "0" && protocolVersionName.MatchString(getQualifiedName(left))
}

func containsVersionComparison(node ast.Node) bool {
	comparison, isBinary := node.(*ast.BinaryExpr)
	return isBinary && comparison.Op.Precedence() == token.EQL.Precedence() &&
		(isVersionComparison(comparison.X, comparison.Y) || isVersionComparison(comparison.Y, comparison.X))
}

func TestVersionComparisonsAreRecognized(t *testing.T) {
	for text, expected := range map[string]bool{
		"v >= version.Third": true, "version.First == v": true, "m.metadata.Version < 3": true, "n.GetProtocolVersion() > 1": true,
		"entry.Version == 0": false, "header.Version != 1": false, "version.Third + 1": false,
	} {
		expression, err := parser.ParseExpr(text)
		require.NoError(t, err)
		require.Equal(t, expected, containsVersionComparison(expression), text)
	}
}

// Tests and the verification harnesses select the versions that they run, so they may compare.
func TestProductionCodeComparesNoProtocolVersion(t *testing.T) {
	files, fileCount := token.NewFileSet(), 0
	for _, root := range []string{"../../../client", "../../../cmd", "../.."} {
		require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case path == filepath.FromSlash("../../verify") || entry.Name() == "testdata":
				return filepath.SkipDir
			case !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".pb.go"):
				return nil
			}
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			fileCount++
			for node := range ast.Preorder(file) {
				if containsVersionComparison(node) {
					t.Errorf("%s compares a protocol version; name a Rule in this package and call its AppliesAt", files.Position(node.Pos()))
				}
			}
			return nil
		}))
	}
	require.Greater(t, fileCount, 100)
}
