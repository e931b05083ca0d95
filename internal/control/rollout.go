package control

import (
	"encoding/hex"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/control/controlpb"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	// maxStageConcurrency bounds the copies of an artifact in flight. An activation is small.
	maxStageConcurrency    = 8
	maxActivateConcurrency = 64
	minRetryDelay          = 50 * time.Millisecond
	maxRetryDelay          = time.Second
	// A partition's refusals are logged once in this many attempts.
	attemptsPerLog = 30
)

var (
	rolloutStartedStep   = probe.NewStep("control.rollout_started")
	rolloutCompletedStep = probe.NewStep("control.rollout_completed")
)

// rollout stages one pending deployment on every partition, then activates it on every partition.
type rollout struct {
	control  *Control
	pending  *controlpb.PendingDeployment
	artifact []byte

	isCancelled   bool
	isActivating  bool
	nextPartition int
	inFlightCount int
}

func (c *Control) advanceRollouts() {
	c.rollouts = slices.DeleteFunc(c.rollouts, func(r *rollout) bool {
		r.isCancelled = !slices.Contains(c.machine.state.Pending, r.pending)
		return r.isCancelled
	})
	for _, pending := range c.machine.state.Pending {
		if slices.ContainsFunc(c.rollouts, func(r *rollout) bool { return r.pending == pending }) {
			continue
		}
		artifact := c.config.Store.Get(getArtifactKey(pending.CodeHash))
		if c.config.Store.Err() != nil {
			return
		}
		rolloutStartedStep.Record()
		c.config.Logger.Info("deploying module", "module", pending.Module, "code_hash", hex.EncodeToString(pending.CodeHash))
		started := &rollout{control: c, pending: pending, artifact: artifact}
		c.rollouts = append(c.rollouts, started)
		started.advance()
	}
}

func (r *rollout) advance() {
	partitionCount := r.control.config.Cluster.Placement.PartitionCount
	if r.nextPartition == partitionCount && r.inFlightCount == 0 {
		if r.isActivating {
			rolloutCompletedStep.Record()
			r.control.propose(&controlpb.Entry{Change: &controlpb.Entry_Complete{Complete: r.pending.OperationId}})
			return
		}
		r.isActivating, r.nextPartition = true, 0
	}
	maxConcurrency := maxStageConcurrency
	if r.isActivating {
		maxConcurrency = maxActivateConcurrency
	}
	for ; r.nextPartition < partitionCount && r.inFlightCount < maxConcurrency; r.nextPartition++ {
		r.inFlightCount++
		r.send(r.nextPartition, r.isActivating, 0)
	}
}

// send repeats a step on one partition until it succeeds or the rollout is cancelled.
func (r *rollout) send(partition int, isActivation bool, retryCount int) {
	if r.isCancelled {
		return
	}
	request := &wire.Request{Group: uint32(partition)}
	if isActivation {
		request.Operation = &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{
			CodeHash: r.pending.CodeHash, ControlEpoch: r.pending.Epoch, ControlIndex: r.pending.LogIndex,
		}}
	} else {
		request.Operation = &wire.Request_StageModule{StageModule: &wire.StageModule{CompressedArtifact: r.artifact, CodeHash: r.pending.CodeHash}}
	}
	config := &r.control.config
	config.Partitions.Handle(request, func(response *wire.Response) {
		config.Loop.Post(func() { r.handleResponse(partition, isActivation, retryCount, response) })
	})
}

func (r *rollout) handleResponse(partition int, isActivation bool, retryCount int, response *wire.Response) {
	switch {
	case r.isCancelled:
	case response.Code == wire.Code_CODE_OK && isActivation == r.isActivating:
		r.inFlightCount--
		r.advance()
	case response.Code == wire.Code_CODE_OK:
		r.send(partition, true, retryCount)
	default:
		config := &r.control.config
		if (retryCount+1)%attemptsPerLog == 0 {
			config.Logger.Warn("a deployment is waiting for a partition",
				"module", r.pending.Module, "partition", partition, "code", response.Code.String(), "reason", response.Message)
		}
		// A partition that returned to older disks has lost the staged version.
		isActivation = isActivation && response.Code != wire.Code_CODE_NOT_FOUND
		delay := min(minRetryDelay*time.Duration(retryCount+1), maxRetryDelay)
		config.Loop.PostAfter(delay, func() { r.send(partition, isActivation, retryCount+1) })
	}
}
