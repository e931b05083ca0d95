// Command packagestate is a test module whose handler runs the function that its request names.
//
//quorate:allow-reset github.com/nivara-health/quorate/internal/process/sandbox/testdata/packagestate/cache
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"log"
	"maps"
	"math/big"
	"math/rand/v2"
	"net/url"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/process/sandbox/testdata/packagestate/cache"
	"github.com/nivara-health/quorate/internal/process/sandbox/testdata/packagestate/sequence"
	"github.com/nivara-health/quorate/sdk"
)

// Request is the request and the result of the handler.
type Request struct {
	ID string `quorate:"1,id"`
}

type node struct {
	step int
	peer *node
}

func (n *node) advance() { n.step++ }

var (
	state           = newCycle()
	steps           = []func(*node){(*node).advance}
	failure   error = &url.Error{}
	spare           = make([]int, 1, 2)
	sequences       = [][]int{{2, 1}}
	empty           = map[string]int{}
	fees            = newFees()
	codeSet         = newCodeSet()
	document        = map[string]any{"boxed": []int{1}, "direct": struct{ n *node }{new(node)}}
	total           = big.NewInt(1)
	seeded          = rand.New(rand.NewPCG(1, 2))
	table     [1 << 20]byte
	template  struct{ counts map[int]int }

	pattern  = regexp.MustCompile(`(a|b)*c`)
	replacer = strings.NewReplacer("ab", "c")
	epoch    = time.Unix(0, 0)
	guarded  struct {
		sync.RWMutex
		pool sync.Pool
	}
	caches = []any{new(cache.Cache), cache.Shared}
)

func newCycle() *node {
	first := &node{step: 1}
	first.peer = &node{peer: first}
	return first
}

func newFees() map[int]*node {
	created := map[int]*node{}
	for code := range 5000 {
		created[code] = new(node)
	}
	return created
}

func newCodeSet() map[int]struct{} {
	created := map[int]struct{}{}
	for code := range 5000 {
		created[code] = struct{}{}
	}
	return created
}

func applyStep(step func(*node))   { step(state) }
func forwardStep(step func(*node)) { applyStep(step) }
func storeState(target **node)     { *target = state }
func forwardStore(target **node)   { storeState(target) }
func getFailure() error            { return failure }
func incrementFirst(all []int)     { append(all, 1)[0]++ }
func getAlias[T any](value T) T    { return value }

func cloneNode(original *node) *node {
	if original == nil {
		return original
	}
	copied := *original
	return &copied
}

func newCapturingFunction() func() {
	captured := new(node)
	return func() { steps[0](captured) }
}

// newScratchFunction has a captured variable that no run changes, and a closure in each run.
func newScratchFunction(steps ...int) func() {
	slices.SortFunc(steps, func(a, b int) int { return a - b + len(steps) })
	return func() { sum := 0; func() { sum += append(steps, 1)[0] }() }
}

type service struct{ node node }

func (s *service) advance() { steps[0](&s.node) }

var (
	sharedService service
	lazyHolder    struct {
		_    sync.Once
		node node
	}
	once, initializedOnce sync.Once
	getUnusedNode         = sync.OnceValue(newCycle)
	getUsedNode           = sync.OnceValue(newCycle)
	tokens, semaphore     = make(chan int, 1), make(chan struct{}, 1)
	current               atomic.Pointer[node]
	registry              sync.Map
	digest                = sha256.New()
	creators              = []func() func(){func() func() { late := 0; return func() { *getAlias(&late)++ } }}
)

// Only closures and structs of the standard library refer to this state.
var (
	listedNodes  = slices.Values([]*node{{}})
	mappedNodes  = maps.Values(newFees())
	lines        = strings.Lines("a\nb\n")
	valueContext = context.WithValue(context.Background(), node{}, new(node))
	logger       = log.New(new(strings.Builder), "", 0)
	// The iterators have ended, so the values that cannot be checked are no state.
	valueNames = slices.Sorted(maps.Keys(map[string]reflect.Value{"a": reflect.ValueOf(1)}))
)

func init() {
	for range slices.Values([]reflect.Value{reflect.ValueOf(valueNames)}) {
	}
	initializedOnce.Do(func() {})
	getUsedNode()
	tokens <- 1
	current.Store(new(node))
}

// holder is bound by value, so only its method value refers to its node.
type holder struct{ target *node }

func (h holder) advance() { steps[0](h.target) }

type embedding struct{ *node }

// newSharedFunction is called by initialization and by a run.
func newSharedFunction() func() {
	shared := new(node)
	return func() { steps[0](shared) }
}

var functions = map[string]func(){
	"function_slice":     func() { steps[0](state) },
	"forwarded_callback": func() { forwardStep((*node).advance) },
	"reflection":         func() { reflect.ValueOf(state).Elem().SetZero() },
	"forwarded_store":    func() { var alias *node; forwardStore(&alias); alias.advance() },
	"appended_element":   func() { all := []*node{{}}; all = append(all, state); all[1].advance() },
	"late_assignment":    func() { var alias *node; step := func() { alias.advance() }; alias = state; step() },
	"two_targets": func() {
		step := func(*node) {}
		if total != nil {
			step = (*node).advance
		}
		step(state)
	},
	"third_iteration": func() {
		first, second := new(node), new(node)
		for range 3 {
			first.advance()
			first, second = second, state
		}
	},
	"cycle":             func() { steps[0](state.peer) },
	"error_result":      func() { getFailure().(*url.Error).Op = "a" },
	"spare_capacity":    func() { incrementFirst(spare) },
	"nested_slice":      func() { slices.Sort(getAlias(sequences)[0]) },
	"map_insertion":     func() { getAlias(empty)["a"] = 0 },
	"map_deletion":      func() { delete(getAlias(fees), 4000) },
	"map_element":       func() { getAlias(fees)[4000] = nil },
	"set_replacement":   func() { delete(getAlias(codeSet), 5); getAlias(codeSet)[9000] = struct{}{} },
	"map_pointer":       func() { fees[4000].advance() },
	"boxed_interface":   func() { reflect.ValueOf(document["boxed"]).Index(0).SetInt(2) },
	"direct_interface":  func() { steps[0](document["direct"].(struct{ n *node }).n) },
	"big_integer":       func() { getAlias(total).SetInt64(2) },
	"generator":         func() { reflect.ValueOf(seeded).Interface().(*rand.Rand).Int() },
	"array_end":         func() { getAlias(&table)[len(table)-1] = 1 },
	"other_package":     sequence.Advance,
	"rejection":         func() { steps[0](state) },
	"captured":          newCapturingFunction(),
	"receiver":          new(service).advance,
	"variable_receiver": sharedService.advance,
	"beside_once":       func() { steps[0](&lazyHolder.node) },
	"once":              func() { getAlias(&once).Do(func() {}) },
	"once_value":        func() { getAlias(getUnusedNode)() },
	"once_result":       func() { getAlias(getUsedNode)().advance() },
	"channel":           func() { tokens <- <-tokens + 1 },
	"atomic_pointer":    func() { current.Load().advance() },
	"sync_map":          func() { getAlias(&registry).Store(1, 1) },
	"hash":              func() { _, _ = getAlias(digest).Write([]byte("a")) },
	"embedded_receiver": embedding{new(node)}.advance,
	"value_receiver":    holder{new(node)}.advance,
	"dynamic_creator":   creators[0](),
	"shared_creator":    newSharedFunction(),
	"slice_iterator":    func() { slices.Collect(listedNodes)[0].advance() },
	"map_iterator":      func() { slices.Collect(mappedNodes)[0].advance() },
	"single_use":        func() { _ = slices.Collect(lines) },
	"context_value":     func() { valueContext.Value(node{}).(*node).advance() },
	"logger_output":     func() { logger.Print("a") },

	"captured_constant": newScratchFunction(make([]int, 2, 3)...),
	"computed_index":    func() { rows := [][]int{spare, {1}}; rows[len(rows)-1][0]++ },
	"clone":             func() { cloneNode(state).advance() },
	"append":            func() { _ = append(getAlias(spare), 5) },
	"undone_write":      func() { alias := getAlias(state); alias.step++; alias.step-- },
	"collection":        func() { newFees(); runtime.GC() },
	"exempted_package":  func() { reflect.ValueOf(caches[0]).Interface().(*cache.Cache).Use() },
	"initialized_once":  func() { getAlias(&initializedOnce).Do(func() {}); getAlias(getUsedNode)() },
	"semaphore":         func() { semaphore <- struct{}{}; <-semaphore },
	"local_closure":     func() { newSharedFunction()() },
	"iteration":         func() { _, _ = slices.Collect(listedNodes), slices.Collect(getAlias(strings.SplitSeq("a b", " "))) },
	"child_context":     func() { child, cancel := context.WithCancel(valueContext); cancel(); <-child.Done(); log.Print("a") },
	"template_copy": func() {
		copied := template
		if copied.counts == nil {
			copied.counts = map[int]int{}
		}
		for code := range fees {
			copied.counts[code]++
		}
	},
	"standard_library": func() {
		guarded.Lock()
		defer guarded.Unlock()
		guarded.pool.Put(pattern.FindString(replacer.Replace("abab" + epoch.String() + total.String())))
	},
}

func runFunction(_ *sdk.Context, request Request) (Request, error) {
	if functions[request.ID](); request.ID == "rejection" {
		return request, errors.New("rejected")
	}
	return request, nil
}

var subject = sdk.NewEntityType("subject")

func init() {
	sdk.Register(&sdk.Module{
		Name: "packagestate", EntityTypes: []*sdk.EntityType{subject},
		Handlers: []sdk.Handler{sdk.Command("run_function", runFunction, subject.Declare("{id}"))},
	})
}

func main() {}
