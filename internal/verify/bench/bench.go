// Package bench measures a cluster under an open-loop workload, and verifies
// every answer of the run. A Scenario decides which trials to run; each
// scenario has a file of its own.
package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// maxInFlight bounds the generator's memory under overload. A send that
	// waits for this limit still counts its latency from its intended time.
	maxInFlight = 200_000
	// cleanupTimeout bounds resuming delivery after the run's context has ended. It exceeds the longest interval of segments.
	cleanupTimeout = 20 * time.Second
)

// Scenario runs trials on a prepared cluster, and returns the trial that is the run's result, or nil if there is none.
type Scenario func(ctx context.Context, harness *Harness) (*Trial, error)

// Options describe a run.
type Options struct {
	// ClusterFile names an existing cluster. If it is nil, a cluster is started with LocalCluster.
	ClusterFile  *client.ClusterFile
	LocalCluster localcluster.Options
	Workload     workload.Parameters
	Scenario     Scenario
	// Warmup is the unmeasured start of each trial, and Duration its measured part.
	Warmup   time.Duration
	Duration time.Duration
	// PayoutsPaused queues the payouts without delivering them.
	PayoutsPaused bool
	// ReportProgress receives one line of text for each step.
	ReportProgress func(line string)

	// wrapBackend, if set, lets a scenario intercept the workload's requests.
	wrapBackend func(workload.Backend) workload.Backend
	// network, if set, holds the proxies between the nodes. Run closes it.
	network *localcluster.Network
}

// Harness is a cluster with the workload's entities, as a Scenario uses it.
type Harness struct {
	Client      *client.Client
	ClusterFile *client.ClusterFile
	// LocalCluster injects faults. It is nil if the run uses an existing cluster.
	LocalCluster *localcluster.Cluster

	// peer, if set, is measured instead of a cluster.
	peer       Peer
	options    Options
	httpClient *http.Client
	// loadClient sends the workload, which repeats or counts a refusal for excess load. Client waits that out.
	loadClient *client.Client
	run        *workload.Run
	trials     []*Trial
	// preloadedCount operations have preceded the trials.
	preloadedCount int
	// summary is set by a scenario that measures more than its trials do.
	summary Summary
	// regionPeriods get their payout delays from the verification, as trials do.
	regionPeriods []*regionPeriod

	// observeAttempt, if set, also receives each attempt of both clients.
	observeAttempt atomic.Pointer[func(client.Attempt)]
	attemptMutex   sync.Mutex
	// failedAttemptCounts counts the current trial's failed attempts by error code.
	failedAttemptCounts map[client.Code]int
}

func (o *Options) validate() error {
	if o.Duration <= 0 || o.Warmup < 0 {
		return fmt.Errorf("duration is %s and warmup is %s, expected a duration above 0 and a warmup of at least 0", o.Duration, o.Warmup)
	}
	return o.Workload.Validate()
}

// Run measures a cluster. If the measurement completed, it returns a Result even when a check of the answers fails.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	h := &Harness{options: options, ClusterFile: options.ClusterFile, failedAttemptCounts: map[client.Code]int{}}
	if options.network != nil {
		defer options.network.Close()
	}
	if h.ClusterFile == nil {
		options.ReportProgress("Starting a cluster")
		if h.LocalCluster, err = localcluster.Start(ctx, options.LocalCluster); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, h.LocalCluster.CheckProcesses(), h.LocalCluster.Close()) }()
		h.ClusterFile = h.LocalCluster.GetClusterFile()
	}
	defer h.closeClients()
	if err := h.openClients(); err != nil {
		return nil, err
	}
	if h.httpClient, err = h.ClusterFile.NewHTTPClient(); err != nil {
		return nil, err
	}
	defer h.httpClient.CloseIdleConnections()
	return h.runScenario(ctx)
}

// openClients replaces both clients by those of ClusterFile.
func (h *Harness) openClients() (err error) {
	h.closeClients()
	clientConfig := h.ClusterFile.GetConfig()
	clientConfig.MaxInFlight, clientConfig.ObserveAttempt = maxInFlight, h.countAttempt
	if h.loadClient, err = client.New(clientConfig); err != nil {
		return err
	}
	clientConfig.OverloadTimeout = client.DefaultRequestTimeout
	h.Client, err = client.New(clientConfig)
	return err
}

// connectClients returns the workload's backend.
func (h *Harness) connectClients(ctx context.Context) (workload.Backend, error) {
	if err := h.Client.Connect(ctx); err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	return workload.NewClusterBackend(ctx, h.loadClient)
}

func (h *Harness) closeClients() {
	for _, opened := range []*client.Client{h.loadClient, h.Client} {
		if opened != nil {
			opened.Close()
		}
	}
}

func (h *Harness) runScenario(ctx context.Context) (result *Result, err error) {
	result = &Result{Workload: h.options.Workload, PayoutsPaused: h.options.PayoutsPaused}
	if result.Environment, err = h.measureEnvironment(ctx); err != nil {
		return nil, err
	}
	if err := h.setUpWorkload(ctx); err != nil {
		return nil, err
	}
	if h.options.PayoutsPaused && !result.Environment.isDeliveryPaused {
		// An existing cluster must not be left paused, unless it was paused before.
		defer func() { err = errors.Join(err, h.resumePayouts(ctx)) }()
		if err := h.operateEffects(ctx, client.EffectPause); err != nil {
			return nil, err
		}
	}
	return h.measureAndVerify(ctx, result)
}

func (h *Harness) measureAndVerify(ctx context.Context, result *Result) (_ *Result, err error) {
	if result.Best, err = h.options.Scenario(ctx, h); err != nil {
		return nil, err
	}
	result.Trials, result.Summary, result.PreloadedCount = h.trials, h.summary, h.preloadedCount
	h.options.ReportProgress("Checking every answer")
	verifyOptions := h.getVerifyOptions()
	verifyOptions.ObserveFirstCall = h.recordFirstCall
	result.Checks, err = h.run.Verify(ctx, verifyOptions)
	h.fillPayoutDelays()
	result.ChecksPassed = err == nil
	return result, err
}

func (h *Harness) getVerifyOptions() workload.VerifyOptions {
	if h.peer != nil {
		return workload.VerifyOptions{CallLogPath: h.peer.GetCallLogPath(), PayoutsPaused: h.options.PayoutsPaused, HasNoAuditTree: true}
	}
	return workload.VerifyOptions{CallLogPath: h.ClusterFile.Gateway.CallLog, PayoutsPaused: h.options.PayoutsPaused}
}

// openBackend returns a Backend with a client of its own.
func (h *Harness) openBackend(ctx context.Context, disableRetries bool) (backend workload.Backend, closeClient func(), err error) {
	clientConfig := h.ClusterFile.GetConfig()
	clientConfig.DisableRetries = disableRetries
	return openBackend(ctx, clientConfig)
}

func openBackend(ctx context.Context, clientConfig client.Config) (backend workload.Backend, closeClient func(), err error) {
	clientConfig.MaxInFlight = maxInFlight
	opened, err := client.New(clientConfig)
	if err != nil {
		return nil, nil, err
	}
	if backend, err = workload.NewClusterBackend(ctx, opened); err != nil {
		opened.Close()
		return nil, nil, err
	}
	return backend, opened.Close, nil
}

func (h *Harness) setUpWorkload(ctx context.Context) error {
	backend, err := h.connectClients(ctx)
	if err != nil {
		return err
	}
	if h.options.wrapBackend != nil {
		backend = h.options.wrapBackend(backend)
	}
	return h.setUpEntities(ctx, backend)
}

func (h *Harness) setUpEntities(ctx context.Context, backend workload.Backend) (err error) {
	parameters := h.options.Workload
	if h.run, err = workload.NewRun(backend, parameters); err != nil {
		return err
	}
	h.options.ReportProgress(fmt.Sprintf("Registering %d providers and enrolling %d members", parameters.ProviderCount, parameters.MemberCount))
	return h.run.SetUp(ctx)
}

func (h *Harness) resumePayouts(ctx context.Context) error {
	if h.LocalCluster != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	return h.operateEffects(ctx, client.EffectResume)
}

func (h *Harness) operateEffects(ctx context.Context, action client.EffectAction) error {
	return operateOutboxes(ctx, h.run.GetGenerator().GetPartitionCount(), action, h.Client.OperateEffects)
}

// operateOutboxes addresses all partitions at once, because each answers only after a write to the archive.
func operateOutboxes(
	ctx context.Context, partitionCount int, action client.EffectAction, operate func(context.Context, client.EffectOperation) error,
) error {
	failures := make([]error, partitionCount)
	var operations sync.WaitGroup
	for partition := range partitionCount {
		operations.Go(func() {
			operation := client.EffectOperation{Partition: partition, Gateway: localcluster.DefaultGatewayName, Action: action, Note: "quorate bench"}
			if err := operate(ctx, operation); err != nil {
				failures[partition] = fmt.Errorf("%s payouts on partition %d: %w", action, partition, err)
			}
		})
	}
	operations.Wait()
	return errors.Join(failures...)
}

func (h *Harness) countAttempt(attempt client.Attempt) {
	if observe := h.observeAttempt.Load(); observe != nil {
		(*observe)(attempt)
	}
	if attempt.Code == "" {
		return
	}
	h.attemptMutex.Lock()
	defer h.attemptMutex.Unlock()
	h.failedAttemptCounts[attempt.Code]++
}

// takeFailedAttemptCounts returns the counts and resets them.
func (h *Harness) takeFailedAttemptCounts() map[client.Code]int {
	h.attemptMutex.Lock()
	defer h.attemptMutex.Unlock()
	counts := h.failedAttemptCounts
	h.failedAttemptCounts = map[client.Code]int{}
	return counts
}
