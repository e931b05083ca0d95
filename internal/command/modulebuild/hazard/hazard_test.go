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
		`[]int: sort.Sort(sort.Reverse(sort.IntSlice(state)))`,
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

func TestFindReportsWritesThroughAliases(t *testing.T) {
	checkHandlerBodies(t, []string{
		`*node: var alias = state; alias.next()`,
		`*node: alias := new(node); if state != nil { alias = state }; alias.next()`,
		`*node: alias := state; func() { alias.next() }()`,
		`[]*node: for _, alias := range state { alias.next() }`,
		`int: for state = range 2 {}`,
		`any: switch alias := state.(type) { case *node: alias.next() }`,
		`struct{ n *node }: copied := state; copied.n.next()`,
		`*node: var local struct{ n *node }; local.n = state; local.n.next()`,
		`*node: local := &struct{ n *node }{n: state}; local.n.next()`,
		`node; func get() *node { return &state }: get().next()`,
		`*node; func get() (err error, n *node) { n = state; return }: _, alias := get(); alias.next()`,
		`[]*node; func first[T any](all []T) T { return all[0] }: first(state).next()`,
		`[]int; func set[S ~[]int](all S) { all[0] = 1 }: set(state)`,
		`*node; func step(all ...*node) { all[1].next() }: step(nil, state)`,
		`= sync.OnceValue(func() *node { return new(node) }): state().next()`,
		`atomic.Pointer[node]: state.Load().next()`,
		`*node: next := state.next; next()`,
		`*big.Int: (*big.Int).Neg(state, one)`,
		`chan int: state <- 1`,
		`chan int: <-state`,
	}, []string{
		`[]node: for _, copied := range state { copied.next() }`,
		`struct{ n *node }: copied := state; copied.n = new(node); copied.n.next()`,
		`*node: local := &struct{ n *node; count int }{n: state}; local.count++`,
		`node; func get() *node { copied := state; return &copied }: get().next()`,
		`node; func clone(n node) *node { return &n }: clone(state).next()`,
		`error; func get() (*node, error) { return new(node), state }: created, _ := get(); created.next()`,
		`string: converted := []byte(state); converted[0] = 1`,
		`sync.Pool: state.Get().(*node).next()`,
	})
}

func TestFindDistinguishesFieldsAndConditionalAssignments(t *testing.T) {
	const holder = `holder; type holder struct{ n, other *node }; func (h *holder) step() { h.n.next() }`
	checkHandlerBodies(t, []string{
		holder + `; func (h holder) add() { if h.n == nil { h.n = new(node) }; h.n.next() }: state.add()`,
		holder + `: local := &holder{n: state.n}; local.step()`,
		holder + `; func create() *holder { return &holder{state.n, nil} }: create().step()`,
		holder + `: local := struct{ holder }{state}; local.step()`,
		`*big.Int: alias := state; alias = alias.Add(alias, one)`,
		`*node: local := []*node{state, nil}; local[1] = new(node); local[0].next()`,
		`*node: for alias := state; alias != nil; alias = nil { alias.next() }`,
		`*tree; type tree struct{ left, right *tree; size int }; func (t *tree) grow() { t.size++; t.left.grow(); t.right.grow() }: state.grow()`,
	}, []string{
		`[]int; func sortCopy(all []int) { all = slices.Clone(all); slices.Sort(all) }: sortCopy(state)`,
		`[]int: copied := append(state[:0:0], state...); copied[0]++`,
		holder + `; func (h holder) clone() holder { h.n = new(node); return h }: copied := state.clone(); copied.step()`,
		holder + `: copied := state; copied.n = new(node); (*holder).step(&copied)`,
		holder + `: local := &holder{n: new(node), other: state.n}; local.step()`,
		`*node: alias := new(node); if state == nil { alias = state; return }; alias.next()`,
		`error; func check() error { return state }: check().(*url.Error).Op = "a"`,
	})
}

func TestFindAcceptsCopiesOfATemplate(t *testing.T) {
	const plan = `plan; type plan struct{ all, other []int }`
	checkHandlerBodies(t, []string{
		`[]int: alias := append(state[:0], 1); alias[0]++`,
		`[]*node: copied := append(state, nil); copied[0].next()`,
		plan + `: c := state; var p plan; if p.all != nil { c.all = p.all }; c.all[0]++`,
		plan + `: c := state; if c.other != nil { c.all = nil }; c.all[0]++`,
		plan + `: c := state; if c.all != nil { c.all = c.all[1:] }; c.all[0]++`,
		plan + `: c := state; if one == nil { if c.all != nil { c.all = nil } }; c.all[0]++`,
		plan + `: c := state; if one == nil { c.all = nil } else { c.all = c.all[1:] }; c.all[0]++`,
		plan + `: c := state; if one == nil { c.all = nil } else { c.all[0]++; c.all = nil }`,
		plan + `: c := state; switch { case one == nil: c.all = nil }; c.all[0]++`,
		plan + `: c := state; switch { default: if one == nil { break }; c.all = nil }; c.all[0]++`,
		plan + `: c := make([]plan, 2); c[0] = state; c[1].all = nil; c[0].all[0]++`,
	}, []string{
		plan + `: c := state; c.all = append(c.all, 2, 1); slices.Sort(c.all)`,
		`= []int{2, 1}: slices.Sort(append(state, 3))`,
		plan + `; func (p *plan) clone() *plan { c := *p; if p.all != nil { c.all = slices.Clone(p.all) }; return &c }: state.clone().all[0]++`,
		plan + `: c := state; if len(c.all) > 0 { c.all = slices.Clone(c.all) }; c.all[0]++`,
		plan + `: c := state; if one == nil { c.all = slices.Clone(c.all) } else { c.all = []int{1} }; c.all[0]++`,
		plan + `: c := state; switch { case one == nil: return; default: c.all = []int{1} }; c.all[0]++`,
		plan + `: c := make([]plan, 2); for i := range c { c[i] = state; c[i].all = slices.Clone(state.all) }; c[0].all[0]++`,
	})
}

func TestFindReportsWritesToAnEmptyMap(t *testing.T) {
	checkHandlerBodies(t, []string{
		`= map[int]int{}: m := state; if len(m) > 0 { m = maps.Clone(m) }; m[1]++`,
		`= map[int]int{}: m := state; if len(m) > 0 { m = map[int]int{} }; m[1]++`,
		`struct{ m url.Values }: c := state; if len(c.m) != 0 { c.m = maps.Clone(c.m) }; c.m.Set("a", "b")`,
		`map[int]int; func add[M ~map[int]int](m M) { if len(m) > 0 { m = M{} }; m[1]++ }: add(state)`,
		`chan int: c := state; if len(c) > 0 { c = make(chan int, 1) }; c <- 1`,
	}, []string{
		`= map[int]int{}: m := state; if m != nil { m = maps.Clone(m) }; m[1]++`,
		`= map[int]int{}: m := maps.Clone(state); m[1]++`,
	})
}

func TestFindReportsWritesAfterAnAppendToSpareCapacity(t *testing.T) {
	checkHandlerBodies(t, []string{
		`= make([]int, 1, 2): append(state, 1)[0]++`,
		`= struct{ all []int }{make([]int, 1, 2)}: copied := state; copied.all = append(copied.all, 1); copied.all[0]++`,
		`= []int{3, 2, 1}[:2]: slices.Sort(append(state, 1))`,
		`struct{ all []int }; func init() { for i := range 3 { state.all = append(state.all, i) } }: slices.Sort(append(state.all, 1))`,
	}, []string{
		`= make([]int, 0, 2): append(state, 1)[0]++`,
		`= make([]int, 1, 1): append(state, 1)[0]++`,
		`= make([]int, 1): append(state, 1)[0]++`,
		`= make([]int, 1, 2): append(state[:1:1], 1)[0]++`,
		`= make([]int, 1, 2): append(slices.Clone(state), 1)[0]++`,
		`= make([]int, 1, 2): append(slices.Clip(state), 1)[0]++`,
		`= slices.Clip(make([]int, 1, 2)): append(state, 1)[0]++`,
		`= []string{"ab"[:1]}: slices.Sort(append(state, "c"))`,
	})
}

func TestFindFollowsAssignmentsPastABreakOrAReturn(t *testing.T) {
	checkHandlerBodies(t, []string{
		`[]*node: var alias *node; for _, n := range state { alias = n; if n != nil { break }; return }; alias.next()`,
		`*node; func get() (n *node) { defer func() { if n == nil { n = state } }(); return nil }: get().next()`,
	}, nil)
}

func TestFindDistinguishesElements(t *testing.T) {
	const rows = `[]int: rows := [][]int{state, {1}}; `
	checkHandlerBodies(t, []string{
		rows + `rows[0][0]++`,
		rows + `slices.Reverse(rows); rows[1][0]++`,
		rows + `for range 2 { rows[1][0]++; slices.Reverse(rows) }`,
		rows + `defer func() { rows[1][0]++ }(); slices.Reverse(rows)`,
		rows + `rows[1] = rows[0]; rows[1][0]++`,
		rows + `second := &rows[1]; *second = state; rows[1][0]++`,
		rows + `rows = append(rows, state); rows[2][0]++`,
		`[]*node: var open []*node; for _, n := range state { open = append(open, n) }; open[0].next()`,
		`[]*node: copied := slices.Clone(state); for _, n := range copied { n.next() }`,
		`[]*node: slices.Clone(state)[0].next()`,
	}, []string{
		rows + `rows[1][0]++; fmt.Sprint(rows)`,
		rows + `rows = append(rows, []int{1}); rows[2][0]++`,
		`[]int: document := map[string]any{"a": state, "b": []int{1}}; document["b"].([]int)[0]++`,
		`[]int: var rows [][]int; rows = append(rows, state); rows = append(rows, []int{1}); rows[1][0]++`,
		`[]int: rows := append([][]int{{1}}, state); rows[0][0]++`,
		`[][]int: copied := slices.Clone(state); row := &copied[0]; *row = slices.Clone(*row); copied[0][0]++`,
		`[]node: var open []node; for _, n := range state { open = append(open, n) }; open[0].next()`,
		`[][]int: copied := slices.Clone(state); for i := range copied { copied[i] = slices.Clone(copied[i]) }; copied[0][0]++`,
	})
}

func TestFindFollowsFunctionValues(t *testing.T) {
	const apply = `*node; func apply(n *node, step func(*node)) { step(n) }: `
	checkHandlerBodies(t, []string{
		`*node; var step = func(n *node) { n.next() }: step(state)`,
		`*node: get := func() *node { return state }; get().next()`,
		`*node: func(n *node) { n.next() }(state)`,
		`*node: hooks := struct{ step func(*node) }{step: (*node).next}; hooks.step(state)`,
		`*node; func (node) advanceOther(n *node) { n.next() }: step := node{}.advanceOther; step(state)`,
		`*node; func apply(step func(*node)) { step(state) }: apply((*node).next)`,
		apply + `apply(state, func(n *node) { n.step++ })`,
	}, []string{
		apply + `apply(state, func(n *node) { n.plusOne() }); apply(new(node), (*node).next)`,
		`*node: step := func(*node) {}; step(state); step = (*node).next; step(new(node))`,
		`node: step := func(n node) { n.next() }; step(state)`,
	})
}

func TestFindFollowsStoresInterfacesLoopsAndRecursion(t *testing.T) {
	const service = `*node; type service struct{ *node }; func (s *service) set(n *node) { s.node = n }: `
	checkHandlerBodies(t, []string{
		`*node; func store(target **node) { *target = state }: var alias *node; store(&alias); alias.next()`,
		`*node; func fill(target **node) { if *target != nil { return }; *target = new(node) }: alias := state; fill(&alias); alias.next()`,
		service + `var s service; s.set(state); s.next()`,
		service + `s := &service{state}; defer s.set(nil); s.next()`,
		service + `var source interface{ next() } = &service{state}; source.next()`,
		`*node: previous := new(node); for range 2 { previous.next(); previous = state }`,
		`*node; type tree struct{ child *tree; n *node }
		func findLeaf(t *tree) *tree { if t.child == nil { return t }; return findLeaf(t.child) }: findLeaf(&tree{child: &tree{n: state}}).n.next()`,
	}, []string{
		`*node; func mark(n **node) { if one == nil { *n = state } }: n := new(node); mark(&n); if n != state { n.next() }`,
		service + `s := service{state}; s.set(new(node)); s.next()`,
		service + `var first, second service; first.set(state); second.set(new(node)); second.next()`,
		service + `var source interface{ next() } = &service{new(node)}; source.next()`,
		`*node: var alias *node; for range 2 { alias = new(node); alias.next(); alias = state }`,
		`*node: alias := new(node); for range 2 { alias.next(); if one != nil { alias = state; break } }`,
		`[]int: rows := map[int][]int{}; for i := range 2 { if i > 0 { rows[i] = []int{1}; rows[i][0]++ } else { rows[i] = state } }`,
		`[]int: for _, row := range [][]int{{1}} { row[0]++; row = state }`,
		`[]int: row := []int{1}; for ; one != nil; row = []int{1} { row[0]++; row = state }`,
		`[]int; func put(rows map[int][]int) { rows[0] = state }: rows := map[int][]int{1: {1}}; put(rows); rows[1][0]++`,
		`[]int: all := []int{1}; for range 2 { all[0]++; all = state; all = slices.Clone(all) }`,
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
