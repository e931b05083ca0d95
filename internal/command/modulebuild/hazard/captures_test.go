package hazard

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"testing"

	"github.com/stretchr/testify/require"
)

// A registered variable is on the heap, so each call in a run would allocate it.
func TestFindCapturesOmitsFunctionsThatARunMayCall(t *testing.T) {
	for source, expectedCount := range map[string]int{
		`func run() {}`:                        1,
		`func run() { bind(1) }`:               0,
		`func run() { prepare() }`:             0,
		`var run = func() { prepare() }`:       0,
		`var handlers = []func() int{prepare}`: 0,
	} {
		const header = `package p; func bind(n int) func() int { return func() int { return n } }
			func prepare() int { return bind(1)() }; var prepared = prepare(); `
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, "p.go", header+source, 0)
		require.NoError(t, err)
		checked := &Package{Files: []*ast.File{file}, Info: &types.Info{
			Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{},
		}}
		checked.Types, err = new(types.Config).Check("p", positions, checked.Files, checked.Info)
		require.NoError(t, err)
		require.Len(t, FindCaptures([]*Package{checked})[checked.Types], expectedCount, source)
	}
}
