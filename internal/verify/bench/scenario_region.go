package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// regionSettleTime is the start of a period, whose commands count toward its longest gap and not toward its latency.
	regionSettleTime = 3 * time.Second
	// minRegionWarmup lets the nodes measure their round trips and move their leaders.
	minRegionWarmup = 8 * time.Second
	// regionFaultLead is the end of a period, whose commands the next fault can prolong.
	regionFaultLead = time.Second
	// A slow region has this much more delay in each direction, and a lossy one loses this share of its writes.
	slowRegionDelay    = 150 * time.Millisecond
	lossyRegionPercent = 5
)

// RegionLoss measures three emulated regions: a normal period, and then for each lost region a period without it and one after its return.
// Every region has a client. A fourth client is at no distance from any node, and so shows the latency without a client's round trip.
type RegionLoss struct {
	Rate int
	// LostRegions fail in turn, each with its archive location. It may be empty.
	LostRegions []string
	// Fault is "silent", "kill", "cut", "outbound", "inbound", "slow" or "lossy".
	Fault string
}

// regionClients sends each command through the client that its ID selects.
type regionClients struct {
	workload.Backend
	// regional is in the order of localcluster.RegionNames, and empty until the load starts.
	regional atomic.Pointer[[]workload.Backend]
	// lostIndex is one above the index of the region whose client sends nothing, or 0.
	lostIndex atomic.Int32
}

// selectClient returns 0 for the client without distance, which gets half of all commands, or one above the index of a region.
func selectClient(id client.CommandID) int {
	return max(0, int(crc32.ChecksumIEEE([]byte(id.String()))%6)-2)
}

func (c *regionClients) Send(ctx context.Context, request workload.Request, done func(workload.Answer, error)) {
	backend := c.Backend
	if regional, index := c.regional.Load(), selectClient(request.ID); regional != nil && index != 0 && index != int(c.lostIndex.Load()) && request.ID != (client.CommandID{}) {
		backend = (*regional)[index-1]
	}
	backend.Send(ctx, request, done)
}

type regionSummary struct {
	OfferedRate int             `json:"offered_per_second"`
	RoundTrips  string          `json:"round_trips"`
	Fault       string          `json:"fault"`
	Periods     []*regionPeriod `json:"periods"`
}

type regionPeriod struct {
	Name string `json:"name"`
	// Latencies has the key "none" for the client without distance, and one for each region that is not lost.
	Latencies map[string]regionLatency `json:"latency_by_client"`
	// LongestGap is between two receipts of one partition. LongestStall leaves out the time without a waiting command.
	LongestGap   float64 `json:"longest_gap_ms"`
	LongestStall float64 `json:"longest_stall_ms"`
	PayoutDelay  Latency `json:"payout_delay"`
	// LeaderCounts is by region, at the end of the period.
	LeaderCounts map[string]int `json:"leaders"`
	// NodeCores is the mean CPU use of one node, by region.
	NodeCores map[string]float64 `json:"cores_per_node"`
	// These count what crosses between regions, for each offered command.
	NodeBytes    float64 `json:"node_bytes_per_command"`
	ArchiveBytes float64 `json:"archive_bytes_per_command"`

	lostRegion   string
	span         interval
	payoutDelays *payoutDelayRecorder
}

type regionLatency struct {
	Single Latency `json:"single_partition"`
	Cross  Latency `json:"cross_partition"`
}

// regionRun is the state of one run of RegionLoss.
type regionRun struct {
	RegionLoss
	*Harness
	clients *regionClients
	// events holds all commands, and clientEvents those of each result of selectClient.
	events       *timeline
	clientEvents []*timeline
	periods      []*regionPeriod
	// current receives the payouts' delays.
	current atomic.Pointer[regionPeriod]
}

// Configure selects the scenario in options.
func (s RegionLoss) Configure(options *Options) error {
	clients := &regionClients{}
	options.wrapBackend = func(backend workload.Backend) workload.Backend {
		clients.Backend = backend
		return clients
	}
	options.Scenario = func(ctx context.Context, h *Harness) (*Trial, error) {
		return (&regionRun{RegionLoss: s, Harness: h, clients: clients}).runPeriods(ctx)
	}
	options.Warmup = max(options.Warmup, minRegionWarmup)
	options.LocalCluster.PartitionCount = cmp.Or(options.LocalCluster.PartitionCount, fullPartitionCount)
	options.LocalCluster.RoundTrips = cmp.Or(options.LocalCluster.RoundTrips, localcluster.DefaultRoundTrips)
	for _, region := range s.LostRegions {
		if !slices.Contains(localcluster.RegionNames[:], region) {
			return fmt.Errorf("a lost region is %q, expected one of %v", region, localcluster.RegionNames)
		}
	}
	return requireLocalCluster(options)
}

func (r *regionRun) runPeriods(ctx context.Context) (*Trial, error) {
	var regional []workload.Backend
	for _, region := range localcluster.RegionNames {
		backend, closeClient, err := openBackend(ctx, r.LocalCluster.GetRegionClusterFile(region).GetConfig())
		if err != nil {
			return nil, err
		}
		defer closeClient()
		regional = append(regional, backend)
	}
	r.clients.regional.Store(&regional)
	defer r.clients.regional.Store(nil)
	r.events = newTimeline(r.LocalCluster.PartitionCount)
	for range len(regional) + 1 {
		r.clientEvents = append(r.clientEvents, &timeline{origin: r.events.origin, partitionCount: r.events.partitionCount})
	}
	r.periods = []*regionPeriod{{Name: "normal"}}
	for _, region := range r.LostRegions {
		r.periods = append(r.periods, &regionPeriod{Name: "without " + region, lostRegion: region}, &regionPeriod{Name: region + " is back"})
	}
	trial, err := r.RunTrial(ctx, TrialOptions{
		Rate: r.Rate, Duration: time.Duration(len(r.periods)) * r.options.Duration, Observe: r.recordCompletion, RunConcurrently: r.injectFaults,
	})
	if err != nil {
		return nil, err
	}
	for _, period := range r.periods {
		r.summarizePeriod(period)
	}
	r.regionPeriods = r.periods
	r.summary = &regionSummary{r.Rate, r.LocalCluster.Regions.RoundTrips.String(), r.Fault, r.periods}
	return trial, r.waitUntilCurrent(ctx)
}

func (r *regionRun) recordCompletion(completion workload.Completion) {
	r.events.recordCompletion(completion)
	r.clientEvents[selectClient(completion.FirstCommandID)].recordCompletion(completion)
	if period := r.current.Load(); period != nil {
		period.payoutDelays.recordCompletion(completion)
	}
}

func (r *regionRun) injectFaults(ctx context.Context, windowStart time.Time) (err error) {
	endFault := func() error { return nil }
	for index, period := range r.periods {
		period.span = interval{r.events.getOffset(), windowStart.Sub(r.events.origin) + time.Duration(index+1)*r.options.Duration}
		period.payoutDelays = newPayoutDelayRecorder(time.Now(), int(float64(r.Rate)*r.options.Duration.Seconds()))
		r.current.Store(period)
		if period.lostRegion != "" {
			r.clients.lostIndex.Store(int32(slices.Index(localcluster.RegionNames[:], period.lostRegion) + 1))
			endFault, err = r.startRegionFault(period.lostRegion)
		} else {
			err = endFault()
			r.clients.lostIndex.Store(0)
		}
		if err == nil {
			err = r.measurePeriod(ctx, period)
		}
		if err != nil {
			return fmt.Errorf("period %q: %w", period.Name, err)
		}
	}
	return nil
}

func (r *regionRun) startRegionFault(region string) (endFault func() error, err error) {
	cluster := r.LocalCluster
	regions, nodes := cluster.Regions, cluster.ListRegionNodes(region)
	switch r.Fault {
	case "silent":
		return func() error { return cluster.ResumeRegion(region) }, cluster.SilenceRegion(region)
	case "kill":
		err = regions.CutOff(region)
		localcluster.KillNodes(nodes...)
		return func() error { return errors.Join(regions.Heal(), localcluster.StartNodes(nodes...)) }, err
	case "cut":
		return regions.Heal, regions.CutOff(region)
	case "outbound":
		return regions.Heal, regions.CutOutbound(region)
	case "inbound":
		return regions.Heal, regions.CutInbound(region)
	case "slow":
		return regions.Heal, regions.Impair(region, slowRegionDelay, 0)
	case "lossy":
		return regions.Heal, regions.Impair(region, 0, lossyRegionPercent)
	}
	return nil, fmt.Errorf("fault is %q, expected silent, kill, cut, outbound, inbound, slow or lossy", r.Fault)
}

// regionUsage holds counters that only rise.
type regionUsage struct {
	nodeBytes, archiveBytes uint64
	cpuTimes                map[string]time.Duration
}

func (r *regionRun) sampleRegionUsage() regionUsage {
	usage := regionUsage{nodeBytes: r.LocalCluster.Regions.CountNodeBytes(), cpuTimes: map[string]time.Duration{}}
	for _, node := range r.LocalCluster.Nodes {
		nodeUsage, _ := node.GetUsage() // A node that cannot be read counts as idle.
		usage.cpuTimes[node.Zone] += nodeUsage.CPUTime
	}
	// Each object is written to the two locations outside its writer's region.
	if archive, err := r.LocalCluster.LoadArchive(); err == nil {
		usage.archiveBytes = 2 * uint64(measureDirectoryBytes(archive.OtherLocations[1].URL))
	}
	return usage
}

// measurePeriod returns at the end of the period.
func (r *regionRun) measurePeriod(ctx context.Context, period *regionPeriod) error {
	first, start := r.sampleRegionUsage(), time.Now()
	if err := sleepFor(ctx, period.span.end-r.events.getOffset()-min(regionFaultLead, r.options.Duration/4)); err != nil {
		return err
	}
	last, seconds := r.sampleRegionUsage(), time.Since(start).Seconds()
	period.NodeBytes = float64(last.nodeBytes-first.nodeBytes) / seconds / float64(r.Rate)
	period.ArchiveBytes = (float64(last.archiveBytes) - float64(first.archiveBytes)) / seconds / float64(r.Rate)
	period.LeaderCounts, period.NodeCores = map[string]int{}, map[string]float64{}
	for region, cpuTime := range last.cpuTimes {
		period.NodeCores[region] = (cpuTime - first.cpuTimes[region]).Seconds() / seconds / float64(len(r.LocalCluster.ListRegionNodes(region)))
	}
	for _, node := range r.LocalCluster.Nodes {
		if node.Zone == period.lostRegion && (r.Fault == "silent" || r.Fault == "kill") {
			continue
		}
		partitions, _ := r.readReplicaStatus(ctx, node) // A node that does not answer leads nothing.
		for _, partition := range partitions {
			if partition.Leader == node.Name {
				period.LeaderCounts[node.Zone]++
			}
		}
	}
	return sleepFor(ctx, period.span.end-r.events.getOffset())
}

func (r *regionRun) summarizePeriod(period *regionPeriod) {
	length := period.span.end - period.span.start
	settled := interval{period.span.start + min(regionSettleTime, length/4), period.span.end - min(regionFaultLead, length/4)}
	period.Latencies = map[string]regionLatency{}
	for index, name := range append([]string{"none"}, localcluster.RegionNames[:]...) {
		if name != period.lostRegion {
			events := r.clientEvents[index]
			period.Latencies[name] = regionLatency{
				Single: events.summarizeCommands(settled, func(event commandEvent) bool { return event.homePartition == event.providerPartition }),
				Cross:  events.summarizeCommands(settled, func(event commandEvent) bool { return event.homePartition != event.providerPartition }),
			}
		}
	}
	var partitions []int
	for partition := range r.events.partitionCount {
		partitions = append(partitions, partition)
	}
	period.LongestGap = convertToMilliseconds(r.events.findLongestGap(interval{period.span.start, settled.end}, partitions))
	period.LongestStall = convertToMilliseconds(r.clientEvents[0].findLongestStall(interval{period.span.start, settled.end}))
}

// findLongestStall returns the longest time for which a partition returned no receipt to a command that was intended in period.
func (t *timeline) findLongestStall(period interval) time.Duration {
	selected := &timeline{origin: t.origin, partitionCount: t.partitionCount}
	for event := range t.iterateEvents {
		if period.containsTime(event.intendedTime) && event.homePartition == event.providerPartition {
			selected.appendEvent(event)
		}
	}
	return selected.findLongestStalls(period.start, maxLatency, 1)[0]
}

func (s *regionSummary) writeRows(writeRow rowWriter) {
	writeRow("Regions", "%d/s offered; round trips %s; fault %s. Times are ms; clients' are p99 single/cross.", s.OfferedRate, s.RoundTrips, s.Fault)
	for _, period := range s.Periods {
		direct := period.Latencies["none"]
		var clients, regions []string
		for _, region := range slices.Sorted(maps.Keys(period.NodeCores)) {
			if latency, isMeasured := period.Latencies[region]; isMeasured {
				clients = append(clients, fmt.Sprintf("%s %.0f/%.0f", region, latency.Single.P99, latency.Cross.P99))
			}
			regions = append(regions, fmt.Sprintf("%s %d (%.2f)", region, period.LeaderCounts[region], period.NodeCores[region]))
		}
		writeRow(period.Name, "p50/p99 single %.0f/%.0f, cross %.0f/%.0f; clients %s; gap %.0f, stall %.0f",
			direct.Single.P50, direct.Single.P99, direct.Cross.P50, direct.Cross.P99, strings.Join(clients, ", "), period.LongestGap, period.LongestStall)
		writeRow("", "payout p99 %.0f; leaders (cores a node) %s; bytes a claim %.0f + %.0f archived",
			period.PayoutDelay.P99, strings.Join(regions, ", "), period.NodeBytes, period.ArchiveBytes)
	}
}
