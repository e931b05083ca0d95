// Command quorate-sim explores seeds of the deterministic simulator, or replays one. See docs/internals/simulator.md.
package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/verify/sim"
)

// garbagePercent trades memory for time: the live heap is small, and executions allocate constantly.
const garbagePercent = 800

type commandLine struct {
	ModuleDirectory string         `default:"internal/testmodules/family" help:"Sources of the family test module."`
	Explore         exploreCommand `cmd:"" help:"Run many seeds, and print the failures and the counts."`
	Replay          replayCommand  `cmd:"" help:"Run one seed, and print its log."`
}

type exploreCommand struct {
	FirstSeed   *uint64 `help:"First seed. The default is random."`
	SeedCount   uint64  `default:"1000" help:"Number of consecutive seeds. An interrupt ends the run earlier."`
	WorkerCount uint16  `help:"Concurrent executions. The default is one for each core."`
}

func (c *exploreCommand) Run(module *sim.Module) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	firstSeed := uint64(rand.Uint32())
	if c.FirstSeed != nil {
		firstSeed = *c.FirstSeed
	}
	var runCount, failureCount int
	var simulatedTime time.Duration
	startTime := time.Now()
	counts := sim.RunSeeds(ctx, module, firstSeed, c.SeedCount, cmp.Or(int(c.WorkerCount), runtime.GOMAXPROCS(0)), func(result sim.Result) {
		runCount++
		simulatedTime += result.Elapsed
		if result.Err != nil {
			failureCount++
			fmt.Println(describeResult(result))
		}
	})
	maps.Copy(counts, probe.GetCounts())
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%12d %s\n", counts[name], name)
	}
	fmt.Printf("%d seeds from %d, %d failed; simulated %s in %s\n",
		runCount, firstSeed, failureCount, simulatedTime.Round(time.Second), time.Since(startTime).Round(time.Second))
	if failureCount > 0 {
		return fmt.Errorf("%d seeds failed; see one with: quorate-sim replay SEED", failureCount)
	}
	return nil
}

type replayCommand struct {
	Seed uint64 `arg:"" help:"Seed to run."`
}

func (c *replayCommand) Run(module *sim.Module) error {
	result := sim.Run(module, c.Seed, os.Stdout)
	fmt.Println(describeResult(result))
	if result.Err != nil {
		return fmt.Errorf("seed %d failed", c.Seed)
	}
	return nil
}

func describeResult(result sim.Result) string {
	verdict := "passed"
	if result.Err != nil {
		verdict = result.Err.Error()
	}
	return fmt.Sprintf("seed %d (%s, digest %016x, at %s): %s", result.Seed, sim.GetMode(result.Seed), result.Digest, result.Elapsed.Round(time.Millisecond), verdict)
}

func main() {
	var arguments commandLine
	parsed := kong.Parse(&arguments, kong.Name("quorate-sim"), kong.Description("Deterministic simulator of a Quorate cluster."))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
	module, err := sim.BuildModule(context.Background(), arguments.ModuleDirectory)
	parsed.FatalIfErrorf(err)
	err = parsed.Run(module)
	module.Close()
	parsed.FatalIfErrorf(err)
}
