package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/bench"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// maxCPUNumber is the greatest CPU that an affinity mask can name.
	maxCPUNumber = 1023
	// peakRate is the default rate of a named scenario.
	peakRate = 25_000
)

type benchCommand struct {
	Rate      int           `placeholder:"N" help:"Operations a second to offer. Without it, search for the highest rate that meets --p99."`
	P99       time.Duration `name:"p99" default:"50ms" help:"Latency limit of the search."`
	StartRate int           `default:"10000" help:"First rate of the search, which rises by 10% at a time."`
	Duration  time.Duration `default:"60s" help:"Measured time at each rate."`
	Warmup    time.Duration `default:"2s" help:"Unmeasured time before it."`
	Payouts   string        `enum:"deliver,bulk,pause" default:"deliver" help:"deliver payouts by single calls or in bulk, or pause their delivery."`
	JSON      bool          `help:"Print JSON, with every trial."`

	Scenario scenarioFlags `embed:"" group:"Scenario"`

	existingClusterFlags
	Size      sizeFlags   `embed:"" group:"Temporary cluster"`
	Regions   regionFlags `embed:"" group:"Temporary cluster"`
	NodeCPUs  string      `name:"node-cpus" placeholder:"LIST" group:"Temporary cluster" help:"Pin the nodes to these CPUs, such as 0-11 or 0,2,4 (Linux)."`
	DataDir   string      `placeholder:"DIR" group:"Temporary cluster" help:"Keep the cluster's files and logs in this directory."`
	Profiling bool        `group:"Temporary cluster" help:"Serve /debug/pprof/ on the nodes."`
	TLS       bool        `group:"Temporary cluster" help:"Use TLS between the nodes and to them."`

	Workload workloadFlags `embed:"" group:"Workload"`
}

type scenarioFlags struct {
	Scenario         string        `enum:",backup,deployment,failover,history,overload,interference,interfaces,job,outage,region,stranded,state,steady,timeline,dedup" default:"" placeholder:"NAME" help:"Run backup, deployment, failover, history, overload, interference, interfaces, job, outage, region, stranded, state, steady, timeline or dedup. Except for steady, --rate then defaults to 25000."`
	Faults           []string      `enum:"kill,pause,cut,restart,slow" default:"kill,pause" help:"failover: faults of the leader's node, one trial each: kill, pause, cut, restart or slow."`
	Lose             []string      `default:"a" placeholder:"REGION" help:"region: the regions to lose in turn, each for --duration: a, b, c, or none."`
	RegionFault      string        `enum:"silent,kill,cut,outbound,inbound,slow,lossy" default:"silent" help:"region: how each is lost: silent, kill, cut, outbound, inbound, slow or lossy."`
	Deployments      int           `default:"3" help:"deployment: new versions to deploy and roll back."`
	FaultDuration    time.Duration `default:"5s" help:"failover, stranded, outage: how long each fault lasts."`
	OverloadFactor   int           `default:"3" help:"overload: the offered multiple of --rate, which is the capacity."`
	LargeClaims      int           `default:"100" help:"interference: claims of 999 lines a second."`
	Jobs             []string      `enum:"reprice,transfer,rank" default:"reprice,transfer" help:"job: the jobs to run in turn: reprice (one partition), transfer (two) or rank (two, by an index)."`
	JobRows          int           `default:"1000000" help:"job: rows that each job visits."`
	JobRate          int           `default:"17500" help:"job: visits a second."`
	DropPercent      float64       `default:"10" help:"outage: share of the gateway's replies that are lost."`
	QueuedPayouts    int           `default:"2000000" help:"outage: payouts to queue while the gateway is down."`
	GatewayRate      int           `default:"10000" help:"outage: calls a second that the gateway accepts."`
	GatewayLatency   time.Duration `default:"200ms" help:"outage: duration of a gateway call."`
	DrainRate        int           `placeholder:"N" help:"outage: operations a second to offer during the drain. One partition then also loses its majority for --fault-duration."`
	KillInterval     time.Duration `default:"5s" help:"outage: time between two kills of a leader."`
	Rates            []int         `placeholder:"N" help:"timeline: rates to offer in turn, instead of --rate."`
	Interval         time.Duration `default:"1s" help:"timeline: length of each reported interval."`
	StartAt          time.Time     `placeholder:"TIME" help:"timeline: when the load starts (RFC 3339), so that several generators run together."`
	Record           string        `placeholder:"FILE" help:"timeline: write every operation to this file, for --merge."`
	Merge            []string      `placeholder:"FILE" help:"Print one timeline from these files of --record, and run nothing."`
	FailedPartitions []int         `placeholder:"N" help:"timeline: partitions that count as failed, instead of those whose leader changes."`
	Operations       int           `default:"10400000" help:"state: operations to load before the measurement."`
	LoadTimeout      time.Duration `default:"1h" help:"state: time after which the loading ends early."`
	OldClaims        []int         `default:"0,50000000" placeholder:"N" help:"history: numbers of old claims to measure in turn."`
	PageCacheMiB     int           `name:"page-cache-mib" placeholder:"N" help:"history: limit on the page cache of each node's files (Linux 6.5)."`
	Preload          int           `default:"20000000" help:"steady: operations to load before the search."`
	SteadyDuration   time.Duration `default:"10m" help:"steady: time for which the rate must hold."`
	LiveIDs          int           `name:"live-ids" default:"12000000" help:"dedup: command IDs inside the retention at once."`
}

// configureScenario sets the scenario of options, and the cluster that it needs.
func (c *benchCommand) configureScenario(options *bench.Options) error {
	f, rate := &c.Scenario, cmp.Or(c.Rate, peakRate)
	switch f.Scenario {
	case "steady":
		return bench.Steady{
			Rate: c.Rate, StartRate: c.StartRate, P99Limit: c.P99, PreloadCount: f.Preload, Duration: f.SteadyDuration,
		}.Configure(options)
	case "deployment":
		return bench.Deployment{Rate: rate, DeploymentCount: f.Deployments}.Configure(options)
	case "failover":
		return bench.Failover{Rate: rate, Faults: f.Faults, FaultDuration: f.FaultDuration}.Configure(options)
	case "region":
		lostRegions := slices.DeleteFunc(f.Lose, func(region string) bool { return region == "none" })
		return bench.RegionLoss{Rate: rate, LostRegions: lostRegions, Fault: f.RegionFault}.Configure(options)
	case "overload":
		return bench.Overload{Capacity: rate, Factor: f.OverloadFactor}.Configure(options)
	case "interference":
		return bench.Interference{Rate: rate, LargeClaimRate: f.LargeClaims}.Configure(options)
	case "interfaces":
		return bench.Interfaces{Rate: rate}.Configure(options)
	case "job":
		return bench.Job{Rate: rate, RowCount: f.JobRows, RowsPerSecond: f.JobRate, Names: f.Jobs}.Configure(options)
	case "outage":
		return bench.Outage{
			DrainRate: f.DrainRate, FaultDuration: f.FaultDuration,
			Rate: rate, PayoutCount: f.QueuedPayouts, GatewayRate: f.GatewayRate, GatewayLatency: f.GatewayLatency, KillInterval: f.KillInterval,
			DropPercent: f.DropPercent,
		}.Configure(options)
	case "stranded":
		return bench.Stranded{Rate: rate, FaultDuration: f.FaultDuration}.Configure(options)
	case "state":
		return bench.State{Rate: rate, OperationCount: f.Operations, LoadTimeout: f.LoadTimeout}.Configure(options)
	case "history":
		return bench.History{Rate: rate, ClaimCounts: f.OldClaims, PageCacheMiB: f.PageCacheMiB}.Configure(options)
	case "timeline":
		if len(f.Rates) == 0 {
			f.Rates = []int{rate}
		}
		return bench.Timeline{
			ReportOptions: f.getReportOptions(), Rates: f.Rates, StartTime: f.StartAt, RecordPath: f.Record,
		}.Configure(options)
	case "backup":
		return bench.Backup{Rate: rate}.Configure(options)
	case "dedup":
		return bench.Dedup{Rate: rate, LiveIDCount: f.LiveIDs}.Configure(options)
	}
	return nil
}

func (f *scenarioFlags) getReportOptions() bench.ReportOptions {
	return bench.ReportOptions{Interval: f.Interval, FailedPartitions: f.FailedPartitions}
}

func (c *benchCommand) printMergedTimeline() error {
	report, err := bench.MergeTimelines(c.Scenario.Merge, c.Scenario.getReportOptions())
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(report)
	}
	fmt.Print(report.FormatText())
	return nil
}

type workloadFlags struct {
	Providers           int           `default:"${providers}" help:"Number of providers."`
	ProviderSkew        float64       `default:"${provider_skew}" help:"Zipf exponent of the providers; 0 is uniform."`
	Members             *int          `placeholder:"${members}" help:"Number of members; 5000000 with --scenario steady."`
	MemberSkew          float64       `default:"${member_skew}" help:"Zipf exponent of the members of a partition."`
	MinLines            int           `default:"${min_lines}" help:"Fewest lines in a claim."`
	MaxLines            int           `default:"${max_lines}" help:"Most lines in a claim."`
	CrossPartition      float64       `default:"${cross_partition}" help:"Share of claims whose member and provider are on different partitions."`
	HotProvider         float64       `default:"0" help:"Share of claims that go to one provider from other partitions."`
	HotProviderInterval time.Duration `placeholder:"DURATION" help:"With --hot-provider and --rate: the time after which a provider on the next partition is the hot one."`
	SharedProvider      string        `placeholder:"NAME" help:"Share the hottest provider, or the hot ones, with all generators that give this name."`
	Retries             float64       `default:"${retries}" help:"Share of operations that repeat an earlier claim under its ID."`
	Reversals           float64       `default:"${reversals}" help:"Share of operations that reverse an earlier claim."`
	Reads               float64       `default:"0" help:"Share of operations that are strong reads."`
	seedFlag
}

func (c *benchCommand) getWorkload() workload.Parameters {
	f, memberCount := &c.Workload, workload.GetStandardParameters(0).MemberCount
	if f.Members != nil {
		memberCount = *f.Members
	} else if c.Scenario.Scenario == "steady" {
		memberCount = bench.SteadyMemberCount
	}
	return workload.Parameters{
		Seed:          f.chooseSeed(),
		ProviderCount: f.Providers, ProviderSkew: f.ProviderSkew,
		MemberCount: memberCount, MemberSkew: f.MemberSkew,
		MinLineCount: f.MinLines, MaxLineCount: f.MaxLines,
		CrossPartitionShare: f.CrossPartition, HotProviderShare: f.HotProvider,
		HotProviderPeriod: int(math.Ceil(f.HotProviderInterval.Seconds() * float64(c.Rate))), SharedProviderName: f.SharedProvider,
		RetryShare: f.Retries, ReversalShare: f.Reversals, ReadShare: f.Reads,
	}
}

func (c *benchCommand) Run(ctx context.Context) error {
	catchBrokenPipe()
	if f := &c.Scenario; len(f.Merge) > 0 {
		return c.printMergedTimeline()
	} else if f.Scenario != "timeline" && (f.Record != "" || len(f.FailedPartitions) > 0) {
		return newUsageError("--record and --failed-partitions require --scenario timeline")
	}
	options := bench.Options{
		Workload:       c.getWorkload(),
		Scenario:       bench.NewSearchScenario(c.StartRate, c.P99),
		Warmup:         c.Warmup,
		Duration:       c.Duration,
		PayoutsPaused:  c.Payouts == "pause",
		ReportProgress: func(line string) { fmt.Fprintln(os.Stderr, line) },
	}
	if c.Rate != 0 {
		options.Scenario = bench.NewFixedRateScenario(c.Rate)
	}
	if rate := cmp.Or(c.Rate, c.StartRate); rate < 1 || rate > bench.MaxRate {
		return newUsageError("the rate is %d, expected 1 to %d", rate, bench.MaxRate)
	}
	if f := &c.Workload; f.HotProviderInterval != 0 && (f.HotProviderInterval < 0 || f.HotProvider == 0 || c.Rate == 0) {
		return newUsageError("--hot-provider-interval is %s, expected a positive duration, with --hot-provider and --rate", f.HotProviderInterval)
	}
	if err := options.Workload.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	if err := c.selectCluster(&options); err != nil {
		return err
	}
	if err := c.configureScenario(&options); err != nil {
		return newUsageError("--scenario %s: %w", c.Scenario.Scenario, err)
	}
	result, err := bench.Run(ctx, options)
	switch {
	case result == nil || ctx.Err() != nil:
		return err
	case result.Best == nil:
		err = errors.Join(err, fmt.Errorf("no rate had a p99 of at most %s", c.P99))
	}
	if c.JSON {
		return errors.Join(err, printJSON(result))
	}
	fmt.Print(result.FormatText())
	return err
}

func (c *benchCommand) selectCluster(options *bench.Options) (err error) {
	if c.Cluster == "" {
		options.LocalCluster.Directory, options.LocalCluster.UseTLS = c.DataDir, c.TLS
		options.LocalCluster.UseBulkCalls = c.Payouts == "bulk"
		options.LocalCluster.ConfigureNode = func(node *config.Node) { node.EnableProfiling, node.UseHugePages = c.Profiling, true }
		options.LocalCluster.NodeCPUs, err = parseCPUList(c.NodeCPUs)
		return errors.Join(err, c.Size.fillOptions(&options.LocalCluster), c.Regions.fillRoundTrips(&options.LocalCluster))
	}
	if c.Size != (sizeFlags{}) || c.NodeCPUs != "" || c.DataDir != "" || c.Profiling || c.TLS || c.Regions.isSet() {
		return newUsageError("--cluster cannot be combined with the flags of a temporary cluster")
	}
	if c.Payouts == "bulk" {
		return newUsageError("--payouts bulk cannot be combined with --cluster, whose bulk_url selects the form of its calls")
	}
	options.ClusterFile, err = c.loadClusterFile()
	return err
}

// existingClusterFlags select a running cluster whose gateway is the stub.
type existingClusterFlags struct {
	Cluster string `placeholder:"FILE" group:"Existing cluster" help:"The cluster.json of a running cluster. Without it, a temporary cluster is started."`
	CallLog string `placeholder:"FILE" group:"Existing cluster" help:"The gateway stub's call log, if cluster.json does not name it: a path, or http://HOST:PORT/calls."`
}

func (f *existingClusterFlags) loadClusterFile() (*client.ClusterFile, error) {
	file, err := client.LoadClusterFile(f.Cluster)
	if err != nil {
		return nil, err
	}
	file.Gateway.CallLog = cmp.Or(f.CallLog, file.Gateway.CallLog)
	callLog, err := gatewaystub.OpenCallLog(file.Gateway.CallLog)
	if err != nil {
		return nil, fmt.Errorf("checking the payouts requires the gateway stub's call log; set --call-log: %w", err)
	}
	return file, callLog.Close()
}

// parseCPUList parses the list format of taskset, such as "0-3,8".
func parseCPUList(list string) (cpus []int, err error) {
	for item := range strings.FieldsFuncSeq(list, func(character rune) bool { return character == ',' }) {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last > maxCPUNumber {
			return nil, newUsageError("--node-cpus has the item %q, expected a CPU from 0 to %d or a range such as 0-11", item, maxCPUNumber)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}
