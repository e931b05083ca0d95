package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/verify/bench"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// peer describes one way to run another system.
type peer struct {
	// workerCount requests or batches are in flight. A batch has up to batchSize requests that were already waiting.
	workerCount, batchSize int
	startRate              int
	start                  func(ctx context.Context, d *deployment, workerCount int) (system, error)
}

func selectPostgresLedger(hasLedgerRow bool) func(context.Context, *deployment, int) (system, error) {
	return func(ctx context.Context, d *deployment, workerCount int) (system, error) {
		return startPostgres(ctx, d, workerCount, hasLedgerRow)
	}
}

// peersByName holds the best settings found; see journal/peers.md.
var peersByName = map[string]peer{
	"postgres":         {workerCount: 64, batchSize: 1, startRate: 8000, start: selectPostgresLedger(false)},
	"postgres-batched": {workerCount: 12, batchSize: 64, startRate: 12_000, start: selectPostgresLedger(false)},
	"postgres-row":     {workerCount: 64, batchSize: 1, startRate: 3000, start: selectPostgresLedger(true)},
	"etcd":             {workerCount: 256, batchSize: 1, startRate: 2000, start: startEtcd},
	"restate":          {workerCount: 256, batchSize: 1, startRate: 400, start: startRestate},
}

type compareCommand struct {
	Peer          string        `arg:"" enum:"postgres,postgres-batched,postgres-row,etcd,restate" help:"One of ${enum}."`
	Quorate       string        `placeholder:"FILE" help:"The quorate binary. If it is empty, only the peer is measured."`
	Runs          int           `default:"3" help:"Runs of each side."`
	NodeCPUs      string        `name:"node-cpus" placeholder:"LIST" help:"Pin the servers of both sides to these CPUs, such as 0-11."`
	Payouts       string        `enum:"deliver,bulk,pause" default:"pause" help:"deliver payouts by single calls or in bulk (PostgreSQL only), or pause their delivery."`
	P99           time.Duration `name:"p99" default:"50ms" help:"Latency limit of the search."`
	Duration      time.Duration `default:"60s" help:"Measured time at each rate."`
	Warmup        time.Duration `default:"2s" help:"Unmeasured time before it."`
	Rate          int           `placeholder:"N" help:"Operations a second to offer to both sides, instead of a search."`
	StartRate     int           `default:"12000" help:"First rate of Quorate's search."`
	PeerStartRate int           `placeholder:"N" help:"First rate of the peer's search."`
	Workers       int           `placeholder:"N" help:"Requests or batches in flight to the peer."`
	Partitions    int           `default:"8" help:"Quorate's partitions."`
	Members       int           `placeholder:"N" help:"Members, instead of the standard number."`
	Providers     int           `placeholder:"N" help:"Providers, instead of the standard number."`

	Steady           bool          `help:"Measure the steady state, as quorate bench --scenario steady does (PostgreSQL only)."`
	Preload          int           `default:"20000000" help:"--steady: operations to load before the search."`
	SteadyDuration   time.Duration `default:"10m" help:"--steady: time for which the rate must hold."`
	DedupRetention   time.Duration `default:"5m" help:"--steady: age at which both sides delete a command ID."`
	PostgresSettings []string      `name:"postgres-setting" sep:"none" placeholder:"NAME=VALUE" help:"Override a setting."`
}

func (c *compareCommand) Validate() error {
	switch {
	case c.Runs < 1 || c.Partitions < 1 || c.Workers < 0:
		return fmt.Errorf("--runs is %d, --partitions is %d and --workers is %d, expected positive values", c.Runs, c.Partitions, c.Workers)
	case c.Payouts != "pause" && !strings.HasPrefix(c.Peer, "postgres"):
		return fmt.Errorf("--payouts %s is not implemented for %s", c.Payouts, c.Peer)
	case c.Steady && !strings.HasPrefix(c.Peer, "postgres"):
		return fmt.Errorf("--steady is not implemented for %s", c.Peer)
	case c.DedupRetention <= 0:
		return fmt.Errorf("--dedup-retention is %s, expected a value above 0", c.DedupRetention)
	}
	return nil
}

func (c *compareCommand) Run(ctx context.Context) error {
	var peerTrials, quorateTrials []*bench.Trial
	for range c.Runs {
		parameters := workload.GetStandardParameters(rand.Uint64N(1<<53) + 1)
		if c.Steady {
			parameters.MemberCount = bench.SteadyMemberCount
		}
		parameters.MemberCount, parameters.ProviderCount = cmp.Or(c.Members, parameters.MemberCount), cmp.Or(c.Providers, parameters.ProviderCount)
		result, err := c.measurePeer(ctx, parameters)
		if peerTrials, err = c.appendBestTrial(peerTrials, c.Peer, result, err); err != nil {
			return err
		}
		if c.Quorate == "" {
			continue
		}
		result, err = c.measureQuorate(ctx, parameters)
		if quorateTrials, err = c.appendBestTrial(quorateTrials, "quorate", result, err); err != nil {
			return err
		}
	}
	peerRate, peerCPU := printSummary(c.Peer, peerTrials)
	if c.Quorate != "" {
		rate, cpu := printSummary("quorate", quorateTrials)
		fmt.Printf("quorate / %s: %.2f times the claims/s, %.2f times the CPU a claim\n", c.Peer, rate/peerRate, cpu/peerCPU)
	}
	return nil
}

func (c *compareCommand) appendBestTrial(trials []*bench.Trial, name string, result *bench.Result, err error) ([]*bench.Trial, error) {
	if err != nil {
		return nil, fmt.Errorf("measure %s: %w", name, err)
	}
	best := result.Best
	if best == nil {
		return nil, fmt.Errorf("no rate of %s had a p99 of at most %s", name, c.P99)
	}
	fmt.Printf("%s: %.0f claims/s, p50 %.1f ms, p99 %.1f ms (%.1f in the worst minute), %.0f µs CPU a claim\n",
		name, best.ClaimsPerSecond, best.Commands.P50, best.Commands.P99, best.WorstMinute.P99, best.ServerCPUPerClaim)
	fmt.Printf("  %s; checked %d claims and %d payouts\n",
		result.Environment.Build, result.Checks.ClaimCount, result.Checks.AppliedPayoutCount)
	return append(trials, best), nil
}

func (c *compareCommand) measurePeer(ctx context.Context, parameters workload.Parameters) (_ *bench.Result, err error) {
	selected := peersByName[c.Peer]
	d, err := newDeployment(ctx, c.NodeCPUs, c.Payouts != "pause")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, d.removeDeployment()) }()
	if d.usesBulkCalls, d.postgresSettings = c.Payouts == "bulk", c.PostgresSettings; c.Steady {
		d.dedupRetention = c.DedupRetention
	}
	workerCount := cmp.Or(c.Workers, selected.workerCount)
	b := &backend{deployment: d, partitionCount: c.Partitions}
	if b.system, err = selected.start(ctx, d, workerCount); b.system != nil {
		defer b.closeClient()
	}
	if err != nil {
		return nil, err
	}
	b.startWorkers(ctx, workerCount, selected.batchSize)
	defer b.stopWorkers()
	startRate := cmp.Or(c.PeerStartRate, selected.startRate)
	options := bench.Options{
		Workload: parameters, Scenario: bench.NewSearchScenario(startRate, c.P99),
		Warmup: c.Warmup, Duration: c.Duration, PayoutsPaused: c.Payouts == "pause",
		ReportProgress: func(line string) { fmt.Fprintln(os.Stderr, line) },
	}
	if c.Rate != 0 {
		options.Scenario = bench.NewFixedRateScenario(c.Rate)
	}
	if c.Steady {
		steady := bench.Steady{Rate: c.Rate, StartRate: startRate, P99Limit: c.P99, PreloadCount: c.Preload, Duration: c.SteadyDuration}
		if err := steady.Configure(&options); err != nil {
			return nil, err
		}
	}
	result, err := bench.RunPeer(ctx, options, b)
	if err != nil {
		return nil, err
	}
	result.Environment.Build = c.Peer
	if database, isPostgres := b.system.(*postgres); isPostgres {
		result.Environment.Build, err = database.describeMaintenance(ctx)
	}
	return result, err
}

func (c *compareCommand) measureQuorate(ctx context.Context, parameters workload.Parameters) (*bench.Result, error) {
	arguments := []string{"bench", "--json"}
	for name, value := range map[string]any{
		"node-cpus": c.NodeCPUs, "payouts": c.Payouts, "p99": c.P99, "duration": c.Duration, "warmup": c.Warmup,
		"rate": c.Rate, "start-rate": c.StartRate, "partitions": c.Partitions,
		"members": parameters.MemberCount, "providers": parameters.ProviderCount, "seed": parameters.Seed,
	} {
		arguments = append(arguments, fmt.Sprintf("--%s=%v", name, value))
	}
	if c.Steady {
		arguments = append(arguments, "--scenario=steady", fmt.Sprintf("--preload=%d", c.Preload),
			"--steady-duration="+c.SteadyDuration.String(), "--dedup-retention="+c.DedupRetention.String())
	}
	command := exec.CommandContext(ctx, c.Quorate, arguments...)
	command.Stderr = os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.Output()
	if err != nil {
		return nil, err
	}
	result := &bench.Result{}
	return result, json.Unmarshal(output, result)
}

func printSummary(name string, trials []*bench.Trial) (medianRate, medianCPU float64) {
	var rates, cpuTimes []float64
	for _, trial := range trials {
		rates, cpuTimes = append(rates, trial.ClaimsPerSecond), append(cpuTimes, trial.ServerCPUPerClaim)
	}
	medianRate, medianCPU = computeMedian(rates), computeMedian(cpuTimes)
	fmt.Printf("%s, median: %.0f claims/s (%.0f to %.0f), %.0f µs CPU a claim (%.0f to %.0f)\n",
		name, medianRate, slices.Min(rates), slices.Max(rates), medianCPU, slices.Min(cpuTimes), slices.Max(cpuTimes))
	return medianRate, medianCPU
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
