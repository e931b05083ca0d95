package hazard

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"testing"

	"github.com/stretchr/testify/require"
)

const preamble = `package p
import ("math/rand"; "os"; "sync"; "sync/atomic"; "time")
var (_ rand.Rand; _ os.File; _ sync.Once; _ atomic.Bool; _ time.Time)
type node struct{ step int }
func (n *node) next() { n.advance() }
func (n *node) advance() { n.step++ }
func (n node) plusOne() int { n.step++; return n.step }
var handler = run
`

func TestFindReportsOnlyWhatAHandlerCanChangeOrRead(t *testing.T) {
	positions := token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(positions, "gc", nil)}
	for source, expected := range map[string][]string{
		`var n int; func run() { step() }; func step() { n++ }`:                         {"p.n"},
		`var n atomic.Int64; func run() { n.Add(1) }`:                                   {"p.n"},
		`var cache = map[int]int{}; func run() { alias := cache; alias[1] = 1 }`:        {"p.cache"},
		`var cache sync.Map; func run() { cache.LoadOrStore(1, 1) }`:                    {"p.cache"},
		`var seeded *rand.Rand; func run() { seeded.Int() }`:                            {"p.seeded"},
		`var ids = &node{}; func run() { ids.next() }`:                                  {"p.ids"},
		`var ids node; func run() { ids.next() }`:                                       {"p.ids"},
		`var ids interface{ next() }; func run() { ids.next() }`:                        {"p.ids"},
		`var run = create(); func create() func() { n := 0; return func() { n++ } }`:    {"p.n"},
		`var name = os.Getenv("A"); func run() { time.Now(); time.LoadLocation(name) }`: {"os.Getenv", "time.Now", "time.LoadLocation"},

		`var run = create(); func create() func() { n := 0; add := func() { n++ }; return func() { add() } }`:                            {"p.n"},
		`var run = create(); func create() func() { n := 0; var add = func() { n++ }; return func() { add() } }`:                         {"p.n"},
		`var run = create(); func create() func() { n := 0; var add func(); add = func() { n++ }; return func() { add() } }`:             {"p.n"},
		`var run = create(); func create() func() { n := 0; step := func() { n++ }; add := func() { step() }; return func() { add() } }`: {"p.n"},
		`func run() {}; var n int; func init() { add := func() { n++ }; fill := func() { add() }; fill() }`:                              nil,
		`func run() {}; func each(f func()) { f() }; func init() { n := 0; add := func() { n++ }; each(func() { add() }) }`:              nil,

		`var n int; func init() { step() }; func step() { n++ }; func run() { _ = n }`:      nil,
		`var n int; func init() { add := func() { n++ }; add() }; func run() {}`:            nil,
		`var n int; func unused() { n++ }; func run() {}`:                                   nil,
		`var once sync.Once; var n int; func run() { once.Do(func() { n = 1 }) }`:           nil,
		`var pool sync.Pool; func run() { pool.Put(pool.Get()) }`:                           nil,
		`var ids node; func run() { ids.plusOne(); copied := ids; copied.next() }`:          nil,
		`var n atomic.Int64; func run() { n.Load(); local := map[int]int{}; local[1] = 1 }`: nil,
	} {
		file, err := parser.ParseFile(positions, "p.go", preamble+source, 0)
		require.NoError(t, err)
		checked := &Package{Files: []*ast.File{file}, Info: &types.Info{
			Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{},
		}}
		checked.Types, err = config.Check("p", positions, checked.Files, checked.Info)
		require.NoError(t, err)
		var names []string
		for _, finding := range Find(positions, []*Package{checked}) {
			names = append(names, finding.Name)
		}
		require.Equal(t, expected, names, source)
	}
}
