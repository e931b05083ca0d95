package hazard

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const preamble = `package p
import ("bytes"; "encoding/binary"; "encoding/json"; "fmt"; "hash/crc32"; "math/big"; "math/rand"; "net/url")
import ("maps"; "os"; "reflect"; "regexp"; "slices"; "sort"; "sync"; "sync/atomic"; "time")
var one = big.NewInt(1)
type node struct{ step int }
func (n *node) next() { n.advance() }
func (n *node) advance() { n.step++ }
func (n node) plusOne() int { n.step++; return n.step }
var handler = run
`

// The importer needs GOROOT, which a test binary built with -trimpath lacks.
func TestMain(m *testing.M) {
	if output, err := exec.Command("go", "env", "GOROOT").Output(); err == nil {
		build.Default.GOROOT = strings.TrimSpace(string(output))
	}
	m.Run()
}

func TestFindReportsOnlyWhatAHandlerCanChangeOrRead(t *testing.T) {
	checkFindings(t, map[string][]string{
		`var n int; func run() { step() }; func step() { n++ }`:                         {"p.n"},
		`var n atomic.Int64; func run() { n.Add(1) }`:                                   {"p.n"},
		`var cache = map[int]int{}; func run() { cache[1] = 1 }`:                        {"p.cache"},
		`var cache = map[int]int{}; func run() { clear(cache) }`:                        {"p.cache"},
		`var n int; func run() { for n = range 2 {} }`:                                  {"p.n"},
		`var once sync.Once; var n int; func run() { once.Do(func() { n = 1 }) }`:       {"p.once", "p.n"},
		`var get = sync.OnceValue(func() int { return 1 }); func run() { get() }`:       {"p.get"},
		`var cache sync.Map; func run() { cache.LoadOrStore(1, 1) }`:                    {"p.cache"},
		`var seeded *rand.Rand; func run() { seeded.Int() }`:                            {"p.seeded"},
		`var run = create(); func create() func() { n := 0; return func() { n++ } }`:    {"p.n"},
		`var name = os.Getenv("A"); func run() { time.Now(); time.LoadLocation(name) }`: {"os.Getenv", "time.Now", "time.LoadLocation"},

		`var run = create(); func create() func() { n := 0; add := func() { n++ }; return func() { add() } }`:                            {"p.n"},
		`var run = create(); func create() func() { n := 0; var add = func() { n++ }; return func() { add() } }`:                         {"p.n"},
		`var run = create(); func create() func() { n := 0; var add func(); add = func() { n++ }; return func() { add() } }`:             {"p.n"},
		`var run = create(); func create() func() { n := 0; step := func() { n++ }; add := func() { step() }; return func() { add() } }`: {"p.n"},
		`func run() {}; var n int; func init() { add := func() { n++ }; fill := func() { add() }; fill() }`:                              nil,
		`func run() {}; func each(f func()) { f() }; func init() { n := 0; add := func() { n++ }; each(func() { add() }) }`:              nil,

		`var n int; func init() { step() }; func step() { n++ }; func run() { _ = n }`:                                                        nil,
		`var n int; func init() { add := func() { n++ }; add() }; func run() {}`:                                                              nil,
		`var n int; func unused() { n++ }; func run() {}`:                                                                                     nil,
		`var once sync.Once; var n int; func init() { once.Do(setUp) }; func setUp() {}; func run() { var local sync.Once; local.Do(setUp) }`: nil,
		`var pool sync.Pool; func run() { pool.Put(pool.Get()) }`:                                                                             nil,
		`var ids node; func run() { ids.plusOne(); copied := ids; copied.next() }`:                                                            nil,
		`var n atomic.Int64; func run() { n.Load(); local := map[int]int{}; local[1] = 1 }`:                                                   nil,
	})
}

// checkHandlerBodies expects a write to the variable state, whose type precedes the colon, in each of writers only.
func checkHandlerBodies(t *testing.T, writers, readers []string) {
	expectedNames := map[string][]string{}
	for index, source := range slices.Concat(writers, readers) {
		declaration, body, _ := strings.Cut(source, ": ")
		source = "var state " + declaration + "; func run() { " + body + " }"
		if expectedNames[source] = nil; index < len(writers) {
			expectedNames[source] = []string{"p.state"}
		}
	}
	checkFindings(t, expectedNames)
}

func TestFindReportsWritesByTheStandardLibrary(t *testing.T) {
	checkHandlerBodies(t, []string{
		`*big.Int: state.Add(state, one)`,
		`big.Rat: state.SetString("1/2")`,
		`*big.Float: state.Neg(state)`,
		`*big.Int: new(big.Int).QuoRem(one, one, state)`,
		`*big.Int: new(big.Float).Int(state)`,
		`struct{ big.Int }: state.SetInt64(1)`,
		`= crc32.NewIEEE(): state.Write(nil)`,
		`bytes.Buffer: state.Next(1)`,
		`bytes.Buffer: fmt.Fprint(&state, 1)`,
		`*bytes.Reader: json.NewDecoder(state).Decode(new(int))`,
		`url.Values: state.Set("a", "b")`,
		`map[string]int: json.Unmarshal(nil, &state)`,
		`int: fmt.Sscan("1 2", new(int), &state)`,
		`[]int: slices.Reverse(state)`,
		`[]int: sort.Ints(state[1:])`,
		`[8]byte: binary.BigEndian.PutUint64(state[:], 1)`,
	}, []string{
		`*big.Int: new(big.Int).Add(state, state).Neg(state); state.Cmp(one); state.Text(10); state.FillBytes(nil)`,
		`*big.Rat: state.Num().Sign(); state.FloatString(2); fmt.Sprint(state); json.Marshal(state)`,
		`*regexp.Regexp: state.ReplaceAllString("a", "b")`,
		`url.Values: state.Get("a"); state.Encode()`,
		`time.Time: state.Add(1).In(state.Location())`,
		`sync.RWMutex: state.Lock(); state.Unlock()`,
		`error: _ = state.Error(); fmt.Fprint(os.Stderr, state)`,
		`[]int: slices.Sort(slices.Clone(state)); slices.Contains(state, 1); sort.SearchInts(state, 1)`,
	})
}

func checkFindings(t *testing.T, expectedNames map[string][]string) {
	findNames := newNameFinder(t)
	for source, expected := range expectedNames {
		assert.Equal(t, expected, findNames(source), source)
	}
}

// newNameFinder returns a function that lists the names of the findings in source. Its calls share one importer.
func newNameFinder(t *testing.T) func(source string) []string {
	positions := token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(positions, "gc", nil), DisableUnusedImportCheck: true}
	return func(source string) (names []string) {
		file, err := parser.ParseFile(positions, "p.go", preamble+source, 0)
		require.NoError(t, err)
		checked := &Package{Files: []*ast.File{file}, Info: &types.Info{
			Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{},
		}}
		checked.Types, err = config.Check("p", positions, checked.Files, checked.Info)
		require.NoError(t, err)
		for _, finding := range Find(positions, []*Package{checked}) {
			names = append(names, finding.Name)
		}
		return names
	}
}
