package sim

// The modules of examples/transfers run beside the claims, for their sends and timers.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/verify/transferload"
)

const (
	maxTransferInterval = 300 * time.Millisecond
	// exampleDeploymentShare of the operations deploy or roll back one of the two modules.
	exampleDeploymentShare = 0.03

	counterBlockedSend    = "outcome.blocked_send"
	counterSendDiscarded  = "outcome.send_discarded"
	counterModuleRollback = "outcome.module_rollback"
)

type transferWorkload struct {
	*simulation
	load *transferload.Load
	// codeHashes lists the versions whose deployment has been acknowledged.
	codeHashes [][]byte
	receipts   []transferReceipt
}

type transferReceipt struct {
	request       transferload.Request
	rejectionCode string
	time          time.Duration
}

// startTransfers leaves the receiver undeployed in some executions, so that its sends must wait.
func (t *transferWorkload) startTransfers() {
	t.load = transferload.New([]string{"a0", "a1", "a2", "a3", "a4", "a5"})
	t.waitForSuccess(t.createDeploymentOf(t.module.examples[transferload.TransfersModule]))
	if t.drawChance(0.7) {
		t.waitForSuccess(t.createDeploymentOf(t.drawExampleVersion(transferload.StatementsModule)))
	}
	for _, request := range t.load.ListSetupCommands() {
		command := t.encodeTransferRequest(request)
		command.Id = t.generateID(0)
		t.recordTransferReceipt(request, t.waitForSuccess(wrapCommand(command)))
	}
	for partition := range t.cluster.Placement.GetPartitionCount() {
		t.counts[counterBlockedSend] += t.getPartitionStatus(partition).GetSends().GetBlockedCount()
	}
	t.scheduleTransferOperation()
}

func (t *transferWorkload) scheduleTransferOperation() {
	t.Schedule(t.nemesis.drawLoadInterval(maxTransferInterval), func() {
		if t.workload.isStopped {
			return
		}
		if t.scheduleTransferOperation(); t.drawChance(exampleDeploymentShare) {
			t.deployExample()
			return
		}
		request := t.load.DrawCommand(t.random)
		command := t.encodeTransferRequest(request)
		command.Id = t.generateID(0)
		t.sendRequest(drawElement(t.random, t.machines...), wrapCommand(command), func(response *wire.Response) {
			if response.Code == wire.Code_CODE_OK {
				t.recordTransferReceipt(request, response)
			}
			t.require(response.Code != wire.Code_CODE_INVALID_REQUEST && response.Code != wire.Code_CODE_NOT_FOUND,
				"%s got the unexpected code %s: %s", request.Handler, response.Code, response.Message)
		})
	})
}

func (t *transferWorkload) deployExample() {
	name := drawElement(t.random, transferload.TransfersModule, transferload.StatementsModule)
	request := t.createDeploymentOf(t.drawExampleVersion(name))
	isRollback := len(t.codeHashes) > 0 && t.drawChance(0.5)
	if deploy := request.GetDeploy(); isRollback {
		deploy.CompressedArtifact, deploy.CodeHash = nil, drawElement(t.random, t.codeHashes...)
	}
	t.sendRequest(drawElement(t.random, t.machines...), request, func(response *wire.Response) {
		t.require(response.Code != wire.Code_CODE_INVALID_REQUEST, "a compatible deployment was refused: %s", response.Message)
		if response.Code == wire.Code_CODE_OK && isRollback {
			t.counts[counterModuleRollback]++
		} else if response.Code == wire.Code_CODE_OK {
			t.codeHashes = append(t.codeHashes, response.CodeHash)
		}
	})
}

func (t *transferWorkload) recordTransferReceipt(request transferload.Request, response *wire.Response) {
	err := t.load.RecordReceipt(request, response.Rejection.GetCode())
	t.require(err == nil, "%v", err)
	t.receipts = append(t.receipts, transferReceipt{request, response.Rejection.GetCode(), t.GetElapsed()})
}

// forgetDiscardedReceipts keeps those that every rollback must have kept.
func (t *transferWorkload) forgetDiscardedReceipts() {
	t.load.ForgetReceipts()
	for _, receipt := range t.receipts {
		if !t.nemesis.mayBeDiscarded(receipt.time, 0) {
			_ = t.load.RecordReceipt(receipt.request, receipt.rejectionCode) // recordTransferReceipt has checked it.
		}
	}
}

func (t *transferWorkload) encodeTransferRequest(request transferload.Request) *wire.Command {
	return t.encodeCommand(t.module.examples[request.Module], request.Handler, request.JSON)
}

// verifyTransfers requires that no partition has halted. No status shows a
// send that is in a channel, so it repeats until the state is right, and once more later.
func (t *transferWorkload) verifyTransfers() {
	t.forgetDiscardedReceipts()
	// A node still retries a deployment whose client has timed out, so a faulty receiver could follow the correct one.
	t.waitUntil("the answers to all deployments", func() bool {
		return !slices.ContainsFunc(t.machines, func(m *machine) bool { return m.pendingDeploymentCount > 0 })
	})
	t.waitForSuccess(t.createDeploymentOf(t.module.examples[transferload.StatementsModule]))
	for deadline := t.GetElapsed() + recoveryTimeout; t.GetElapsed() < deadline && t.checkTransfers() != nil; {
		t.runFor(time.Second)
	}
	t.runFor(time.Second)
	err := t.checkTransfers()
	t.require(err == nil, "sends: %v", err)
	discardedCount := uint64(t.load.DiscardedEntryCount)
	t.require(discardedCount == 0 || t.counts[faultCounterPrefix+procedureSendsDiscard] > 0,
		"sends: %d were discarded without an operator", discardedCount)
	t.counts[counterSendDiscarded] += discardedCount
}

func (t *transferWorkload) checkTransfers() error {
	var executedCount uint64
	t.waitUntil("the delivery of all sends and timers", func() bool {
		var queues []*wire.SendQueueState
		executedCount, t.load.DiscardedEntryCount = 0, 0
		for partition := range t.cluster.Placement.GetPartitionCount() {
			queues = append(queues, t.getPartitionStatus(partition).GetSends())
			executedCount += queues[partition].GetExecutedCount()
			t.load.DiscardedEntryCount += int64(queues[partition].GetDiscardedCount())
		}
		return !slices.ContainsFunc(queues, func(queue *wire.SendQueueState) bool { return queue.GetQueuedCount() > 0 })
	})
	return t.load.Verify(func(request transferload.Request) ([]byte, error) {
		response := t.waitForSuccess(wrapQuery(t.encodeTransferRequest(request), false))
		if response.Rejection != nil {
			return nil, nil
		}
		return schema.DecodeToJSON(t.module.examples[request.Module].schema.GetHandler(request.Handler).Result, response.Result)
	}, executedCount-t.reference.countExecutedSends()-t.expiry.executedSendCount-t.jobs.executedSendCount)
}
