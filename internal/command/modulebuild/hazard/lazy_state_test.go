package hazard

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCoverageExemptsOnlyWhatTheBodyOfAOnceMayWrite(t *testing.T) {
	positions := token.NewFileSet()
	imports := importer.ForCompiler(positions, "source", nil)
	for source, isChecked := range map[string]bool{
		`var state int; var table []int; func run() { once.Do(func() { table = []int{1} }) }`:                                             true,
		`var state map[int]int; var pattern *regexp.Regexp; func run() { once.Do(func() { pattern = regexp.MustCompile("a") }) }`:         true,
		`var state *int; var get = sync.OnceValue(load); func load() (all []string) { all = append(all, "a"); return }`:                   true,
		`type row struct{ n int }; var state []row; var n int; func fill(p *int) { *p = 1 }; func run() { once.Do(func() { fill(&n) }) }`: true,

		`var state int; func load() { step() }; func step() { state = 1 }; func run() { once.Do(load) }`:             false,
		`var state [4]int; var view = state[1:]; func run() { once.Do(func() { view[0] = 1 }) }`:                     false,
		`var table [4]byte; var state = (*[2]uint8)(table[:]); func run() { once.Do(func() { table[0] = 1 }) }`:      false,
		`type id int; var state id; var alias = (*int)(&state); func run() { once.Do(func() { *alias = 1 }) }`:       false,
		`var n int; var state any = &n; func run() { once.Do(func() { n = 1 }) }`:                                    false,
		`var state int; func run(p *int) { once.Do(func() { *p = 1 }) }`:                                             false,
		`var state int; func run(f func()) { once.Do(f) }`:                                                           false,
		`var state int; var hook func(); func run() { once.Do(func() { hook() }) }`:                                  false,
		`var state int; var do = once.Do`:                                                                            false,
		`type counter int; var state counter; func (c *counter) fill() {}; func run(c *counter) { once.Do(c.fill) }`: false,

		`var state int; type sink struct{}; func (sink) Write([]byte) (int, error) { state++; return 0, nil }
			func run() { once.Do(func() { bytes.NewBufferString("a").WriteTo(sink{}) }) }`: false,
	} {
		const header = `package main; import ("bytes"; "regexp"; "sync"); var _, _ = bytes.Equal, regexp.Match; var once sync.Once; `
		file, err := parser.ParseFile(positions, "main.go", header+source, 0)
		require.NoError(t, err, source)
		checked := &Package{Files: []*ast.File{file}, Info: &types.Info{
			Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{},
		}}
		checked.Types, err = (&types.Config{Importer: imports}).Check("p", positions, checked.Files, checked.Info)
		require.NoError(t, err, source)
		coverage := NewCoverage([]*Package{checked}, nil, []string{"p"}, nil)
		assert.Equal(t, isChecked, coverage.IsChecked(checked.Types.Scope().Lookup("state").(*types.Var)), source)
	}
}

func TestCoverageOmitsTheCapturesOfWhatAResettablePackageImports(t *testing.T) {
	paths := []string{"leaf", "middle", "top"}
	var packages []*Package
	for index, path := range paths {
		packages = append(packages, &Package{Types: types.NewPackage(path, path), Info: &types.Info{}})
		if index > 0 {
			packages[index].Types.SetImports([]*types.Package{packages[index-1].Types})
		}
	}
	for resettableIndex, resettablePath := range paths {
		coverage := NewCoverage(packages, nil, paths, []string{resettablePath})
		for index, path := range paths {
			assert.Equal(t, index > resettableIndex, coverage.ChecksCaptures(path), "%s, with %s resettable", path, resettablePath)
		}
	}
}
