package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// MaxOperationCount bounds rate times duration. The history is held in memory.
	MaxOperationCount = 3_000_000
	// MaxRate bounds Options.Rate.
	MaxRate = 100_000
	// MaxDuration bounds each duration in Options.
	MaxDuration = time.Hour

	// recoveryTimeout bounds each wait for the cluster once a fault has ended.
	recoveryTimeout = 2 * time.Minute
	// auxiliaryOverloadTimeout is that of the requests beside the load, which set up a run, operate it and read its final state. The load
	// may rightly overload a small machine. Its own requests are single attempts, so this hides no refusal of theirs.
	auxiliaryOverloadTimeout = client.DefaultRequestTimeout
	// finalStateTimeout bounds all the work after the last fault.
	finalStateTimeout = 15 * time.Minute
	gatewayTimeout    = 2 * time.Second
	sendInterval      = 2 * time.Millisecond
	// auditSampleCount receipts of each partition, evenly spaced, get a proof and every replica's root.
	auditSampleCount = 64
)

// Options describe a run.
type Options struct {
	Seed uint64
	// Duration is the least time under load. The load also lasts until each fault has run once.
	Duration time.Duration
	// Rate is the workload's operations a second.
	Rate int
	// Faults are names from GetFaultNames.
	Faults []string
	// FaultDuration is the longest time for which a fault is held.
	FaultDuration time.Duration
	// RefusalTimeout bounds the answer to a write that is sent to a minority.
	RefusalTimeout time.Duration
	// DedupRetention is the cluster's. The default outlasts every run.
	DedupRetention time.Duration
	// ChecksFeed enables the change feed, and adds a consumer. It does not apply to an existing cluster.
	ChecksFeed bool
	// RestoreCount is the number of successive restores of the fault restore-latest. The default is 1.
	RestoreCount int
	// RestoreArchiveURL is the empty archive of that fault. The default is in Directory.
	RestoreArchiveURL string
	// ArchiveLocationCount is 1 or 3, also for the fault restore-latest. The fault archive-location implies 3.
	ArchiveLocationCount int
	// Directory receives the cluster's files. It must be empty.
	Directory string
	// ClusterFile, if set, names a running cluster with the claims module, whose faults come from another tool.
	ClusterFile *client.ClusterFile
	// Executable is the quorate binary. The default is the running program.
	Executable string
	// Output receives progress lines, from several goroutines.
	Output io.Writer
}

// Validate returns an error that names the first invalid option.
func (o *Options) Validate() error {
	durations := map[string]time.Duration{"duration": o.Duration, "fault duration": o.FaultDuration, "refusal timeout": o.RefusalTimeout}
	for _, name := range slices.Sorted(maps.Keys(durations)) {
		if durations[name] <= 0 || durations[name] > MaxDuration {
			return fmt.Errorf("%s is %s, expected above 0 and at most %s", name, durations[name], MaxDuration)
		}
	}
	if o.DedupRetention < 0 {
		return fmt.Errorf("dedup retention is %s, expected a positive duration", o.DedupRetention)
	}
	if o.RestoreCount < 0 || o.RestoreCount > MaxRestoreCount {
		return fmt.Errorf("restore count is %d, expected 1 to %d", o.RestoreCount, MaxRestoreCount)
	}
	if archive := (config.BlobStore{URL: o.RestoreArchiveURL}); archive.URL != "" && !archive.IsS3() {
		return errors.New("restore archive does not begin with s3://")
	}
	if count := o.ArchiveLocationCount; count < 0 || count > 1 && count != config.ReplicatedLocationCount {
		return fmt.Errorf("archive location count is %d, expected 1 or %d", count, config.ReplicatedLocationCount)
	}
	if o.Rate < 1 || o.Rate > MaxRate {
		return fmt.Errorf("rate is %d, expected 1 to %d", o.Rate, MaxRate)
	}
	if operationCount := float64(o.Rate) * o.Duration.Seconds(); operationCount > MaxOperationCount {
		return fmt.Errorf("rate times duration is %.0f operations, expected at most %d", operationCount, MaxOperationCount)
	}
	if o.ClusterFile != nil && len(o.Faults) > 0 {
		return fmt.Errorf("faults are %v, expected none for an existing cluster", o.Faults)
	}
	for _, name := range o.Faults {
		if !slices.Contains(GetFaultNames(), name) {
			return fmt.Errorf("fault is %q, expected one of %v", name, GetFaultNames())
		}
	}
	return o.validateRegionFaults()
}

type runner struct {
	Options
	// isAttached is set if the run did not start its cluster.
	isAttached  bool
	outputMutex sync.Mutex
	recorder    *recorder
	network     localcluster.Network
	cluster     *localcluster.Cluster
	backend     *recordingBackend
	workload    *workload.Run
	registers   *registerLoad
	// divergedReplicas holds each node and group that has been reported.
	divergedReplicas map[[2]string]bool
	// transfers and calls are nil without the fault "deploy".
	transfers *transferRun
	// reference is nil without the fault "reference".
	reference *referenceRun
	// jobs is nil without the fault "jobs".
	jobs *jobRun
	// expiry is nil without the fault "expiry".
	expiry *expiryRun
	// feedConsumers is indexed by partition, and nil unless the run checks the feed.
	feedConsumers []*feedConsumer
	calls         *callRun
}

// Run starts a cluster, loads it under faults, and returns the history. A
// cluster that crashes or does not recover is a finding in the history; an
// error means that the run could not start. It leaves no process behind.
func Run(ctx context.Context, options Options) (*History, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty", options.Directory)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &runner{Options: options, isAttached: options.ClusterFile != nil, recorder: &recorder{}, divergedReplicas: map[[2]string]bool{}}
	defer r.close()
	if err := r.setUp(ctx, cancel); err != nil {
		return nil, err
	}
	err := r.runFaults(ctx, cancel)
	if err == nil {
		err = r.recordFinalState(ctx)
	}
	r.cluster.KillAll()
	if err = errors.Join(err, r.recordGatewayCalls()); err != nil {
		r.addFinding(CheckRecovery, err.Error())
	} else {
		r.runRestores(ctx)
	}
	return r.recorder.copyHistory(), nil
}

func (r *runner) printLine(format string, arguments ...any) {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	fmt.Fprintf(r.Output, format+"\n", arguments...)
}

func (r *runner) addFinding(check, message string) {
	appendRecord(r.recorder, &r.recorder.history.Findings, &Violation{Check: check, Message: message})
}

func (r *runner) startCluster(ctx context.Context, onUnexpectedExit func(error)) (err error) {
	gateway := config.Gateway{RequestTimeout: config.Duration(gatewayTimeout)}
	if slices.Contains(r.Faults, faultGatewayForget) {
		gateway.KeyRetention = config.Duration(shortKeyRetention)
	}
	options := localcluster.Options{
		Directory: r.Directory, Executable: r.Executable, OnUnexpectedExit: onUnexpectedExit, OverloadTimeout: auxiliaryOverloadTimeout,
		ArchiveLocationCount: r.getArchiveLocationCount(),
		Gateway:              gateway, UseBulkCalls: r.Seed%2 == 0, DedupRetention: r.DedupRetention,
		ConfigureNode: func(node *config.Node) {
			r.network.ConfigureNode(node)
			localcluster.EnableFaultFiles(node)
			if slices.Contains(r.Faults, faultSnapshot) || slices.Contains(r.Faults, faultRollbackState) {
				node.LogBytes = config.MinLogBytes
			}
		},
	}
	if r.hasRegions() {
		options.RoundTrips, options.NodeCount, options.ReplaceAfter = localcluster.DefaultRoundTrips, regionNodeCount, regionReplaceAfter
	}
	r.printLine("Starting %d nodes and the gateway stub (seed %d)", cmp.Or(options.NodeCount, localcluster.DefaultNodeCount), r.Seed)
	r.cluster, err = localcluster.Start(ctx, options)
	if err := errors.Join(err, r.network.GetError()); err != nil {
		return err
	}
	r.ClusterFile = r.cluster.GetClusterFile()
	return r.cluster.UpdateGatewaySettings(ctx, map[string]any{"key_retention_ms": time.Duration(gateway.KeyRetention).Milliseconds()})
}

func (r *runner) setUp(ctx context.Context, onUnexpectedExit func(error)) (err error) {
	if r.isAttached {
		r.cluster, err = localcluster.Attach(ctx, r.ClusterFile, auxiliaryOverloadTimeout)
	} else {
		err = r.startCluster(ctx, onUnexpectedExit)
	}
	if err != nil {
		return err
	}
	trustRoot, err := os.ReadFile(r.ClusterFile.TrustRoot)
	if err != nil {
		return err
	}
	r.recorder.history.Header = Header{
		FormatVersion: historyFormatVersion, Seed: r.Seed, StartTime: time.Now(), TrustRoot: string(trustRoot),
		RefusalTimeout: r.RefusalTimeout, DedupRetention: r.DedupRetention,
	}
	r.backend = &recordingBackend{cluster: r.cluster, recorder: r.recorder}
	if err := r.backend.connect(ctx, r.ClusterFile.GetConfig()); err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	if r.workload, err = workload.NewRun(r.backend, r.getWorkloadParameters()); err != nil {
		return err
	}
	if err := r.backend.readReplicas(ctx); err != nil {
		return err
	}
	// A replica that moves is listed on both nodes.
	r.recorder.history.Header.ReplicaCount = len(slices.MinFunc(r.backend.getReplicas(), func(a, b []*localcluster.Node) int { return len(a) - len(b) }))
	httpClient, err := r.ClusterFile.NewHTTPClient()
	if err != nil {
		return err
	}
	r.registers = &registerLoad{
		httpSender:    httpSender{recorder: r.recorder, token: r.ClusterFile.Token, httpClient: httpClient},
		cluster:       r.cluster,
		runID:         r.workload.GetGenerator().GetRunID(),
		writeInterval: min(max(40*time.Second/time.Duration(r.Rate), 25*time.Millisecond), 200*time.Millisecond),
	}
	return errors.Join(r.workload.SetUp(ctx), r.registers.setUp(ctx), r.setUpTransfers(ctx),
		r.setUpJobs(ctx), r.setUpExpiry(ctx), r.setUpReferenceTables(ctx), r.setUpFeed(ctx), r.setUpOrders(ctx))
}

// getWorkloadParameters returns the standard workload with more cross-partition claims, retries and reads.
func (r *runner) getWorkloadParameters() workload.Parameters {
	parameters := workload.GetStandardParameters(r.Seed)
	parameters.ProviderCount, parameters.MemberCount = 100+r.Rate/2, 500+4*r.Rate
	parameters.CrossPartitionShare, parameters.RetryShare, parameters.ReadShare = 0.25, 0.05, 0.05
	return parameters
}

func (r *runner) close() {
	if r.backend != nil {
		r.backend.close()
	}
	if r.registers != nil {
		r.registers.httpClient.CloseIdleConnections()
	}
	if r.cluster != nil {
		r.cluster.KillAll()
		_ = r.cluster.Close() // It only removes cluster.json.
	}
	r.network.Close()
}

// runFaults returns once every fault has ended and every operation has a final answer.
func (r *runner) runFaults(ctx context.Context, abortRun context.CancelCauseFunc) error {
	r.printLine("Sending %d operations a second for at least %s", r.Rate, r.Duration)
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var load, faults sync.WaitGroup
	load.Go(func() { r.sendWorkload(ctx, loadContext) })
	load.Go(func() { r.registers.sendLoad(loadContext) })
	load.Go(func() { r.sendTransfers(ctx, loadContext) })
	load.Go(func() { r.sendOrders(ctx, loadContext) })
	load.Go(func() { r.followFeed(loadContext) })
	load.Go(func() { r.sendReferenceLoad(ctx, loadContext) })
	load.Go(func() { r.jobs.sendJobLoad(ctx, loadContext) })
	load.Go(func() { r.expiry.sendPurchases(ctx, loadContext) })
	load.Go(func() { r.sampleRoots(loadContext) })
	load.Go(func() { r.watchDivergences(loadContext) })
	deadline := time.Now().Add(r.Duration)
	for _, isBackground := range []bool{false, true} {
		faults.Go(func() {
			if err := r.injectFaults(ctx, isBackground, deadline); err != nil {
				abortRun(err)
			}
		})
	}
	faults.Wait()
	delay.SleepFor(ctx, max(time.Until(deadline), r.FaultDuration/2))
	stopLoad()
	timer := time.AfterFunc(recoveryTimeout, func() {
		abortRun(fmt.Errorf("operations had no final answer %s after the last fault", recoveryTimeout))
	})
	defer timer.Stop()
	load.Wait()
	return context.Cause(ctx)
}

// sendWorkload sends operations until loadContext ends. It skips those that
// are due while half a second's operations are unanswered, as in an outage.
func (r *runner) sendWorkload(ctx, loadContext context.Context) {
	semaphore := make(chan struct{}, max(r.Rate/2, 64))
	start := time.Now()
	for dueCount := 0; delay.SleepFor(loadContext, sendInterval); {
		for ; float64(dueCount) < time.Since(start).Seconds()*float64(r.Rate) && loadContext.Err() == nil; dueCount++ {
			select {
			case semaphore <- struct{}{}:
				r.workload.SendNext(ctx, time.Now(), func(workload.Completion) { <-semaphore })
			default:
			}
		}
	}
	r.workload.WaitForAnswers()
}

func (r *runner) recordFinalState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, finalStateTimeout)
	defer cancel()
	for _, step := range []struct {
		description string
		run         func(context.Context) error
	}{
		{"Waiting for every replica", r.waitForReplicas},
		{"Sending the workload's commands again", r.workload.ResendCommands},
		{"Sending the registers' writes again", r.registers.resendWrites},
		{"Reading the reference tables", r.verifyReferenceTables},
		{"Comparing the jobs with their visits", r.jobs.verifyJobs},
		{"Waiting for the expiry of the purchases", r.expiry.verifyExpiry},
		{"Comparing accounts, statements and holds", r.verifyTransfers},
		{"Comparing orders, wallets and books", r.verifyOrders},
		{"Comparing the workload with the model", r.verifyWorkload},
		{"Reading the registers", r.registers.readFinalState},
		{"Comparing the change feed with exports, ledgers and receipts", r.verifyFeed},
		{"Reading proofs and roots", r.recordAudit},
		{"Reading the roots that were sampled under load again", r.confirmSampledRoots},
		{"Reading the partitions' times and locks", r.verifyPartitions},
		{"Reading the counts of divergences", r.verifyNoDivergence},
	} {
		r.printLine("%6.1f s  %s", r.recorder.getElapsed().Seconds(), step.description)
		if err := step.run(ctx); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	r.recorder.history.Header.IsComplete = true
	return context.Cause(ctx)
}

// waitForReplicas waits until no replica is behind or moving, and notes where each is and the latest fence.
func (r *runner) waitForReplicas(ctx context.Context) error {
	return errors.Join(retryUntilRecovered(ctx, func() error {
		status, err := r.cluster.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		latest := slices.MaxFunc(status.Partitions, func(a, b client.PartitionStatus) int { return a.Fence.Compare(b.Fence) })
		r.recorder.history.Header.LatestFence = &latest.Fence
		for _, partition := range status.Partitions {
			if expected := r.recorder.history.Header.ReplicaCount; len(partition.CurrentReplicas) != expected || len(partition.Replicas) != expected {
				return fmt.Errorf("partition %d has the replicas %v, of which %v are current, expected %d", partition.ID, partition.Replicas, partition.CurrentReplicas, expected)
			}
		}
		return nil
	}), r.backend.readReplicas(ctx))
}

func (r *runner) verifyWorkload(ctx context.Context) error {
	_, err := r.workload.Verify(ctx, workload.VerifyOptions{CallLogPath: r.ClusterFile.Gateway.CallLog})
	if violations, found := errors.AsType[*workload.ViolationError](err); found {
		r.addFinding(CheckModel, violations.Error())
		return nil
	}
	return err
}

// recordAudit samples each partition's receipts from the last one back, so that it covers every epoch of some length.
func (r *runner) recordAudit(ctx context.Context) error {
	receipts := make([]map[uint64]client.Receipt, r.cluster.PartitionCount)
	for partition := range receipts {
		receipts[partition] = map[uint64]client.Receipt{}
	}
	for _, attempt := range r.recorder.copyHistory().Attempts {
		if receipt := attempt.Receipt; receipt.TreeSize != 0 && receipt.Partition < len(receipts) {
			receipts[receipt.Partition][receipt.TreeSize] = receipt
		}
	}
	var requests errgroup.Group
	for partition, receiptsBySize := range receipts {
		requests.Go(func() error {
			sizes := slices.Sorted(maps.Keys(receiptsBySize))
			for position := len(sizes) - 1; position >= 0; position -= len(sizes)/auditSampleCount + 1 {
				_, err := r.backend.ReadRoots(ctx, partition, sizes[position])
				if err := errors.Join(err, r.backend.VerifyProof(ctx, receiptsBySize[sizes[position]])); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return requests.Wait()
}

func (r *runner) recordGatewayCalls() error {
	source := r.ClusterFile.Gateway.CallLog
	if r.isAttached {
		source = gatewaystub.AddLineFilter(source, r.registers.runID)
	}
	return gatewaystub.ReadCallLog(source, func(call *gatewaystub.Call) error {
		// An existing cluster also pays the claims of other runs.
		if r.isAttached && !strings.HasSuffix(parseClaimKey(call.Body).MemberID, r.registers.runID) {
			return nil
		}
		copied := *call
		copied.Body = slices.Clone(call.Body)
		appendRecord(r.recorder, &r.recorder.history.Calls, &copied)
		return nil
	})
}
