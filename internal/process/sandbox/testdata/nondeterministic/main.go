// Command nondeterministic is a test module whose handlers would diverge
// between replicas, or crash a node, outside the sandbox.
//
// Every command takes {"id", "count"?}, returns {"output"} and stores that
// output, which the query get_output returns.
package main

import (
	cryptorand "crypto/rand"
	"encoding/hex"
	"errors"
	"math"
	legacyrand "math/rand"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/nivara-health/quorate/sdk"
)

// Request is the request of every handler.
type Request struct {
	ID    string `quorate:"1,id"`
	Count int64  `quorate:"2,count,optional"`
}

// Result is the result of every handler, and the stored row.
type Result struct {
	Output string `quorate:"1,output"`
	sdk.UnknownFields
}

var (
	subjectEntity = sdk.NewEntityType("subject")
	outputs       = sdk.NewTable[Result](subjectEntity, "outputs")
	subject       = subjectEntity.Declare("{id}")

	callCount int64
	history   = map[int64]bool{}
	retained  [][]byte
	zero      float64
)

func init() {
	sdk.Register(&sdk.Module{
		Name:        "nondeterministic",
		EntityTypes: []*sdk.EntityType{subjectEntity},
		Handlers: []sdk.Handler{
			declareCommand("use_globals", useGlobals),
			declareCommand("iterate_map", iterateMap),
			declareCommand("read_time", readTime),
			declareCommand("read_random", readRandom),
			declareCommand("run_goroutines", runGoroutines),
			declareCommand("compute_nan", computeNaN),
			declareCommand("collect_garbage", collectGarbage),
			declareCommand("count_collections", countCollections),
			declareCommand("recurse", func(count int64) string { return formatNumbers(recurse(count)) }),
			declareCommand("repeat_output", func(count int64) string { return strings.Repeat("x", int(count)) }),
			declareCommand("open_file", openFile),
			declareCommand("open_socket", openSocket),
			declareCommand("loop_forever", loopForever),
			declareCommand("exhaust_memory", exhaustMemory),
			declareCommand("exhaust_stack", func(int64) string { return formatNumbers(recurse(math.MaxInt64)) }),
			declareCommand("panic", func(count int64) string { return formatNumbers(int64(retained[count][0])) }),
			declareCommand("panic_in_goroutine", panicInGoroutine),
			declareCommand("deadlock", func(int64) string { select {} }),
			declareCommand("exit", func(count int64) string { os.Exit(int(count)); return "" }),
			declareCommand("write_out_of_bounds", writeOutOfBounds),
			sdk.Command("clear_outputs", clearOutputs, subject),
			sdk.Query("get_output", getOutput, subject),
		},
	})
}

func main() {}

func declareCommand(name string, computeOutput func(count int64) string) sdk.Handler {
	return sdk.Command(name, func(ctx *sdk.Context, request Request) (Result, error) {
		result := Result{Output: computeOutput(request.Count)}
		outputs.Put(ctx, request.ID, "last", result)
		return result, nil
	}, subject)
}

func getOutput(ctx *sdk.Context, request Request) (Result, error) {
	result, _ := outputs.Get(ctx, request.ID, "last")
	return result, nil
}

func clearOutputs(ctx *sdk.Context, request Request) (result Result, err error) {
	for _, entry := range outputs.Scan(ctx, request.ID, sdk.Range{}).Entries {
		result.Output += entry.Key + "=" + entry.Row.Output
		outputs.Delete(ctx, request.ID, entry.Key)
	}
	ctx.Log("outputs cleared")
	return result, nil
}

func formatNumbers(numbers ...int64) string {
	texts := make([]string, len(numbers))
	for index, number := range numbers {
		texts[index] = strconv.FormatInt(number, 10)
	}
	return strings.Join(texts, " ")
}

func useGlobals(count int64) string {
	callCount++
	history[count] = true
	retained = append(retained, nil)
	return formatNumbers(callCount, int64(len(history)), int64(len(retained)))
}

func iterateMap(int64) string {
	set := map[int64]bool{}
	for key := range int64(50) {
		set[key] = true
	}
	var keys []int64
	for key := range set {
		keys = append(keys, key)
	}
	return formatNumbers(keys...)
}

func readTime(int64) string {
	start := time.Now()
	time.Sleep(time.Hour)
	return formatNumbers(start.UnixNano(), time.Now().UnixNano(), int64(time.Since(start)/time.Minute))
}

func readRandom(int64) string {
	var secret [8]byte
	cryptorand.Read(secret[:])
	return formatNumbers(legacyrand.Int63(), rand.Int64()) + " " + hex.EncodeToString(secret[:])
}

func runGoroutines(int64) string {
	var group sync.WaitGroup
	even, odd := make(chan int64, 8), make(chan int64, 8)
	for index := range int64(8) {
		group.Go(func() {
			even <- 2 * index
			runtime.Gosched()
			odd <- 2*index + 1
		})
	}
	group.Wait()
	go loopUntilYield()
	order := make([]int64, 16)
	for index := range order {
		select {
		case order[index] = <-even:
		case order[index] = <-odd:
		}
	}
	return formatNumbers(order...)
}

// loopUntilYield outlives its handler.
func loopUntilYield() {
	for {
		callCount++
		runtime.Gosched()
	}
}

func computeNaN(int64) string {
	nan := zero / zero
	return strconv.FormatUint(math.Float64bits(nan), 16) + " " +
		strconv.FormatUint(math.Float64bits(-math.Sqrt(zero-1)), 16) + " " +
		strconv.FormatUint(uint64(math.Float32bits(float32(nan))), 16) + " " +
		formatNumbers(int64(math.Copysign(1, nan)), int64(nan))
}

// collectGarbage allocates count MiB on a stack that the collector can shrink, and reveals the last address.
func collectGarbage(count int64) string {
	recurse(1500)
	retained = make([][]byte, 64)
	var block []byte
	for index := range 64 * count {
		block = []byte(strings.Repeat("y", 8<<10+int(index%7)))
		retained[index%64] = block
	}
	return countCollections(0) + " " + formatNumbers(int64(uintptr(unsafe.Pointer(unsafe.SliceData(block)))))
}

func countCollections(int64) string {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return formatNumbers(int64(statistics.NumGC - statistics.NumForcedGC))
}

func recurse(depth int64) int64 {
	if depth == 0 {
		return 0
	}
	return recurse(depth-1) + 1
}

func openFile(int64) string {
	_, readError := os.ReadFile("input.txt")
	_, printError := os.Stdout.WriteString("discarded\n")
	return errors.Join(readError, os.WriteFile("output.txt", nil, 0o600), printError).Error()
}

func openSocket(int64) string {
	_, socketError := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	_, _, acceptError := syscall.Accept(3)
	return errors.Join(socketError, acceptError).Error()
}

func loopForever(int64) string {
	for {
		callCount++
	}
}

func exhaustMemory(int64) string {
	for {
		retained = append(retained, make([]byte, 1<<20))
	}
}

func panicInGoroutine(int64) string {
	go panic("raised in a goroutine")
	select {}
}

func writeOutOfBounds(int64) string {
	*(*int64)(unsafe.Add(unsafe.Pointer(&callCount), 1<<30)) = 1
	return ""
}

//quorate:allow-reset main
