package sim

// The modules of examples/transfers run beside the claims, for their sends and timers.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/transferload"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	maxTransferInterval = 300 * time.Millisecond
	// exampleDeploymentShare of the operations deploy or roll back one of the two modules.
	exampleDeploymentShare = 0.03

	counterBlockedSend    = "outcome.blocked_send"
	counterModuleRollback = "outcome.module_rollback"
)

type transferWorkload struct {
	load *transferload.Load
	// codeHashes lists the versions whose deployment has been acknowledged.
	codeHashes [][]byte
}

// startTransfers leaves the receiver undeployed in some executions, so that its sends must wait.
func (s *simulation) startTransfers() {
	s.transfers.load = transferload.New([]string{"a0", "a1", "a2", "a3", "a4", "a5"})
	s.waitForSuccess(s.createDeploymentOf(s.module.examples[transferload.TransfersModule]))
	if s.drawChance(0.7) {
		s.waitForSuccess(s.createDeploymentOf(s.drawExampleVersion(transferload.StatementsModule)))
	}
	for _, request := range s.transfers.load.ListSetupCommands() {
		command := s.encodeTransferRequest(request)
		command.Id = s.generateID(0)
		s.recordTransferReceipt(request, s.waitForSuccess(wrapCommand(command)))
	}
	for partition := range s.cluster.Placement.PartitionCount {
		s.counts[counterBlockedSend] += s.getPartitionStatus(partition).GetSends().GetBlockedCount()
	}
	s.scheduleTransferOperation()
}

func (s *simulation) scheduleTransferOperation() {
	s.Schedule(s.drawDuration(maxTransferInterval), func() {
		if s.workload.isStopped {
			return
		}
		if s.scheduleTransferOperation(); s.drawChance(exampleDeploymentShare) {
			s.deployExample()
			return
		}
		request := s.transfers.load.DrawCommand(s.random)
		command := s.encodeTransferRequest(request)
		command.Id = s.generateID(0)
		s.sendRequest(drawElement(s, s.machines...), wrapCommand(command), func(response *wire.Response) {
			if response.Code == wire.Code_CODE_OK {
				s.recordTransferReceipt(request, response)
			}
			s.require(response.Code != wire.Code_CODE_INVALID_REQUEST && response.Code != wire.Code_CODE_NOT_FOUND,
				"%s got the unexpected code %s: %s", request.Handler, response.Code, response.Message)
		})
	})
}

func (s *simulation) deployExample() {
	name := drawElement(s, transferload.TransfersModule, transferload.StatementsModule)
	request := s.createDeploymentOf(s.drawExampleVersion(name))
	isRollback := len(s.transfers.codeHashes) > 0 && s.drawChance(0.5)
	if deploy := request.GetDeploy(); isRollback {
		deploy.CompressedArtifact, deploy.CodeHash = nil, drawElement(s, s.transfers.codeHashes...)
	}
	s.sendRequest(drawElement(s, s.machines...), request, func(response *wire.Response) {
		s.require(response.Code != wire.Code_CODE_INVALID_REQUEST, "a compatible deployment was refused: %s", response.Message)
		if response.Code == wire.Code_CODE_OK && isRollback {
			s.counts[counterModuleRollback]++
		} else if response.Code == wire.Code_CODE_OK {
			s.transfers.codeHashes = append(s.transfers.codeHashes, response.CodeHash)
		}
	})
}

func (s *simulation) recordTransferReceipt(request transferload.Request, response *wire.Response) {
	err := s.transfers.load.RecordReceipt(request, response.Rejection.GetCode())
	s.require(err == nil, "%v", err)
}

func (s *simulation) encodeTransferRequest(request transferload.Request) *wire.Command {
	return s.encodeCommand(s.module.examples[request.Module], request.Handler, request.JSON)
}

// verifyTransfers requires that no partition has halted. No status shows a
// send that is in a channel, so it repeats until the state is right, and once more later.
func (s *simulation) verifyTransfers() {
	if s.mode != ModeMinority {
		s.transfers.load.ForgetReceipts()
	}
	s.waitForSuccess(s.createDeploymentOf(s.module.examples[transferload.StatementsModule]))
	for deadline := s.GetElapsed() + recoveryTimeout; s.GetElapsed() < deadline && s.checkTransfers() != nil; {
		s.runFor(time.Second)
	}
	s.runFor(time.Second)
	err := s.checkTransfers()
	s.require(err == nil, "sends: %v", err)
}

func (s *simulation) checkTransfers() error {
	var executedCount uint64
	s.waitUntil("the delivery of all sends and timers", func() bool {
		var queues []*wire.SendQueueState
		executedCount = 0
		for partition := range s.cluster.Placement.PartitionCount {
			queues = append(queues, s.getPartitionStatus(partition).GetSends())
			executedCount += queues[partition].GetExecutedCount()
		}
		return !slices.ContainsFunc(queues, func(queue *wire.SendQueueState) bool { return queue.GetQueuedCount() > 0 })
	})
	return s.transfers.load.Verify(func(request transferload.Request) ([]byte, error) {
		response := s.waitForSuccess(wrapQuery(s.encodeTransferRequest(request), false))
		if response.Rejection != nil {
			return nil, nil
		}
		return schema.DecodeToJSON(s.module.examples[request.Module].schema.GetHandler(request.Handler).Result, response.Result)
	}, executedCount)
}
