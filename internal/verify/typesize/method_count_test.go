// Package typesize tests that no type of the state machine, a partition or a node grows into the owner of everything.
package typesize

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// maxMethodCount leaves a few methods above 50, so that one accessor does not force a new component.
const maxMethodCount = 55

// getReceiverName returns the name of the type in a method's receiver.
func getReceiverName(receiver ast.Expr) string {
	for node := range ast.Preorder(receiver) {
		if identifier, isIdentifier := node.(*ast.Ident); isIdentifier {
			return identifier.Name
		}
	}
	return ""
}

// countMethods returns the count of each type under root, by directory and name. It skips tests and generated code.
func countMethods(t *testing.T, root string) map[string]int {
	methodCounts := map[string]int{}
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".pb.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
				methodCounts[filepath.Dir(path)+"."+getReceiverName(function.Recv.List[0].Type)]++
			}
		}
		return nil
	}))
	return methodCounts
}

func TestNoTypeExceedsTheMethodLimit(t *testing.T) {
	for root, centralType := range map[string]string{
		"../../core": "Machine", "../../protocol/partition": "Partition", "../../protocol/node": "Node",
	} {
		methodCounts := countMethods(t, root)
		require.Positive(t, methodCounts[root+"."+centralType], root)
		for name, methodCount := range methodCounts {
			assert.LessOrEqual(t, methodCount, maxMethodCount,
				"%s has too many methods; move some, with the state that they use, into a component", name)
		}
	}
}
