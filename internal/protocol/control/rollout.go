package control

import (
	"bytes"
	"encoding/hex"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/control/controlpb"
)

const (
	// maxTransferCount bounds the copies of an artifact in flight, since each delays the other groups of its nodes.
	maxTransferCount = 2
	// A node keeps each copy in memory, several times, until its checkpoint and its archive have it, which is long after the commit.
	// So the copies beyond maxUnpacedBytes follow at transferBytesPerSecond at most.
	maxUnpacedBytes, transferBytesPerSecond = 128 << 20, 32 << 20
	// maxPartitionConcurrency bounds the partitions that are being staged or activated.
	maxPartitionConcurrency = 128
	minRetryDelay           = 50 * time.Millisecond
	maxRetryDelay           = time.Second
	// A partition's refusals are logged once in this many attempts.
	attemptsPerLog = 30
)

var (
	rolloutStartedStep   = probe.NewStep("control.rollout_started")
	rolloutCompletedStep = probe.NewStep("control.rollout_completed")
)

// rolloutStep is a request to one partition.
type rolloutStep int

const (
	// stepCompile waits until a majority has compiled the version. It carries no artifact, so repeating it is cheap.
	stepCompile rolloutStep = iota
	stepTransfer
	stepActivate
)

// rollout stages one pending deployment on every partition, then activates it on every partition.
type rollout struct {
	control *Control
	pending *controlpb.PendingDeployment
	// codeHashes are the versions that remain, of which the last is activated. artifact is that of the first.
	codeHashes [][]byte
	artifact   []byte

	isCancelled   bool
	isActivating  bool
	nextPartition int
	inFlightCount int
	// transferQueue lists the partitions that wait for one of the maxTransferCount transfers.
	transferQueue                   []int
	transferCount, transferredBytes int
	// refusals holds, by partition, why its last step failed.
	refusals map[uint32]string
	// positions covers the activations so far.
	positions session.Vector
}

func (c *Control) advanceRollouts() {
	c.rollouts = slices.DeleteFunc(c.rollouts, func(r *rollout) bool {
		r.isCancelled = !slices.Contains(c.machine.state.Pending, r.pending)
		return r.isCancelled
	})
	for index, pending := range c.machine.state.Pending {
		if slices.ContainsFunc(c.rollouts, func(r *rollout) bool { return r.pending == pending }) ||
			c.machine.importsAny(pending, c.machine.state.Pending[:index]) {
			continue
		}
		rolloutStartedStep.Record()
		c.config.Logger.Info("deploying module", "module", pending.Module, "code_hash", hex.EncodeToString(pending.CodeHash))
		started := &rollout{control: c, pending: pending, refusals: map[uint32]string{}}
		c.rollouts = append(c.rollouts, started)
		started.stageVersions(append(slices.Clone(pending.MissingCodeHashes), pending.CodeHash))
	}
}

func (r *rollout) stageVersions(codeHashes [][]byte) {
	store := r.control.config.Store
	r.codeHashes, r.artifact, r.nextPartition = codeHashes, store.Get(getArtifactKey(codeHashes[0])), 0
	if store.Err() == nil {
		r.advance()
	}
}

func (r *rollout) advance() {
	partitionCount := r.control.config.Cluster.Placement.GetPartitionCount()
	if r.nextPartition == partitionCount && r.inFlightCount == 0 {
		if r.isActivating {
			rolloutCompletedStep.Record()
			for _, s := range r.control.submissions {
				if bytes.Equal(s.request.OperationId, r.pending.OperationId) {
					s.sessionToken = r.positions.Encode()
				}
			}
			r.control.propose(&controlpb.Entry{Change: &controlpb.Entry_Complete{Complete: r.pending.OperationId}})
			return
		}
		if len(r.codeHashes) > 1 {
			r.stageVersions(r.codeHashes[1:])
			return
		}
		r.isActivating, r.nextPartition = true, 0
	}
	step := stepCompile
	if r.isActivating {
		step = stepActivate
	}
	for ; r.nextPartition < partitionCount && r.inFlightCount < maxPartitionConcurrency; r.nextPartition++ {
		r.inFlightCount++
		r.send(r.nextPartition, step, 0)
	}
}

func (r *rollout) startTransfers() {
	for ; len(r.transferQueue) > 0 && r.transferCount < maxTransferCount; r.transferQueue = r.transferQueue[1:] {
		r.transferCount++
		r.send(r.transferQueue[0], stepTransfer, 0)
	}
}

// endTransfer paces the transfers after the first maxUnpacedBytes.
func (r *rollout) endTransfer() {
	freeSlot := func() {
		r.transferCount--
		r.startTransfers()
	}
	if r.transferredBytes += len(r.artifact); r.transferredBytes <= maxUnpacedBytes {
		freeSlot()
		return
	}
	r.control.config.Loop.PostAfter(time.Second*time.Duration(maxTransferCount*len(r.artifact))/transferBytesPerSecond, freeSlot)
}

// send repeats a step on one partition until it succeeds or the rollout is cancelled.
func (r *rollout) send(partition int, step rolloutStep, retryCount int) {
	if r.isCancelled {
		return
	}
	request := &wire.Request{Group: uint32(partition)}
	switch step {
	case stepCompile:
		request.Operation = &wire.Request_StageModule{StageModule: &wire.StageModule{CodeHash: r.codeHashes[0]}}
	case stepTransfer:
		request.Operation = &wire.Request_StageModule{StageModule: &wire.StageModule{
			CompressedArtifact: r.artifact, CodeHash: r.codeHashes[0], ProtocolVersion: r.control.getProtocolVersion(),
		}}
	case stepActivate:
		request.Operation = &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{
			CodeHash: r.pending.CodeHash, ControlEpoch: r.pending.Epoch, ControlIndex: r.pending.LogIndex, ProtocolVersion: r.control.getProtocolVersion(),
		}}
	}
	config := &r.control.config
	config.Partitions.Handle(request, func(response *wire.Response) {
		config.Loop.Post(func() { r.handleResponse(partition, step, retryCount, response) })
	})
}

func (r *rollout) handleResponse(partition int, step rolloutStep, retryCount int, response *wire.Response) {
	delete(r.refusals, uint32(partition))
	switch code := response.Code; {
	case r.isCancelled:
	// A partition that returned to older disks has lost the version.
	case code == wire.Code_CODE_NOT_FOUND && step != stepTransfer:
		r.transferQueue = append(r.transferQueue, partition)
		r.startTransfers()
	case code != wire.Code_CODE_OK:
		r.refusals[uint32(partition)] = response.Message
		config := &r.control.config
		if (retryCount+1)%attemptsPerLog == 0 {
			config.Logger.Warn("a deployment is waiting for a partition",
				"module", r.pending.Module, "partition", partition, "code", code.String(), "reason", response.Message)
		}
		delay := min(minRetryDelay*time.Duration(retryCount+1), maxRetryDelay)
		config.Loop.PostAfter(delay, func() { r.send(partition, step, retryCount+1) })
	case step == stepTransfer:
		r.endTransfer()
		r.send(partition, stepCompile, 0)
	case step == stepCompile && r.isActivating:
		r.send(partition, stepActivate, retryCount)
	default:
		if step == stepActivate {
			positions, _ := session.Decode(response.SessionToken) // A partition has encoded it.
			r.positions = r.positions.Merge(positions)
		}
		r.inFlightCount--
		r.advance()
	}
}
