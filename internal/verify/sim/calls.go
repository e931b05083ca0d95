package sim

// The modules of internal/testmodules/calls run beside the claims, and are deployed and rolled back one by one.

import (
	"bytes"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/verify/callload"
)

const (
	firstCallSeed = 3000

	maxOrderInterval = 400 * time.Millisecond
	// calleeDeploymentShare of the operations deploy or roll back one of the three modules.
	calleeDeploymentShare = 0.05
	// maxProvedOrderCount bounds the signatures that an execution verifies for this workload.
	maxProvedOrderCount = 8

	counterCalleeReplaced = "outcome.callee_replaced"
)

// hasModuleCalls selects two seeds in three from firstCallSeed on.
func hasModuleCalls(seed uint64) bool { return seed >= firstCallSeed && seed%3 != 2 }

type callWorkload struct {
	*simulation
	load     callload.Load
	receipts []orderReceipt
	// codeHashes lists the versions whose deployment has been acknowledged, the initial ones first.
	codeHashes [][]byte
	// pinnedCodeHashes concatenates the callees' code hashes with which each attempt has left its home.
	pinnedCodeHashes map[attemptKey][]byte
	refunds          []*refund
}

type orderReceipt struct {
	*wire.Receipt
	request callload.Request
	answer  callload.Answer
	time    time.Duration
}

// startOrders follows the upgrade.
func (c *callWorkload) startOrders(seed uint64) {
	for _, name := range callload.ModuleNames {
		c.codeHashes = append(c.codeHashes, c.waitForSuccess(c.createDeploymentOf(c.module.examples[name])).CodeHash)
	}
	c.scheduleOperation()
	if hasRefunds(seed) {
		c.scheduleRefund()
	}
}

func (c *callWorkload) scheduleOperation() {
	c.Schedule(c.nemesis.drawLoadInterval(maxOrderInterval), func() {
		if c.workload.isStopped {
			return
		}
		if c.scheduleOperation(); c.drawChance(calleeDeploymentShare) {
			c.replaceVersion()
		} else {
			c.sendOrderRequest(c.load.DrawRequest(c.random))
		}
	})
}

func (c *callWorkload) replaceVersion() {
	request := c.createDeploymentOf(c.module.examples[drawElement(c.random, callload.ModuleNames...)])
	if deploy := request.GetDeploy(); c.drawChance(0.3) {
		deploy.CompressedArtifact, deploy.CodeHash = nil, drawElement(c.random, c.codeHashes...)
	}
	c.sendRequest(drawElement(c.random, c.machines...), request, func(response *wire.Response) {
		c.require(response.Code != wire.Code_CODE_INVALID_REQUEST, "calls: a deployment was refused: %s", response.Message)
		if response.Code == wire.Code_CODE_OK {
			c.codeHashes = append(c.codeHashes, response.CodeHash)
		}
	})
}

func (c *callWorkload) sendOrderRequest(request callload.Request) {
	c.sendRequest(drawElement(c.random, c.machines...), c.encodeRequest(request), func(response *wire.Response) {
		c.require(response.Code != wire.Code_CODE_INVALID_REQUEST && response.Code != wire.Code_CODE_NOT_FOUND,
			"calls: %s got the unexpected code %s: %s", request.Handler, response.Code, response.Message)
		if response.Code != wire.Code_CODE_OK {
			return
		}
		answer := c.decodeAnswer(request, response)
		err := c.load.RecordAnswer(request, answer)
		if c.require(err == nil, "calls: %v", err); !request.IsQuery() {
			c.receipts = append(c.receipts, orderReceipt{response.Receipt, request, answer, c.GetElapsed()})
		}
	})
}

func (c *callWorkload) encodeRequest(request callload.Request) *wire.Request {
	command := c.encodeCommand(c.module.examples[request.Module], request.Handler, request.JSON)
	if request.IsQuery() {
		return wrapQuery(command, false)
	}
	command.Id = c.generateID(0)
	return wrapCommand(command)
}

func (c *callWorkload) decodeAnswer(request callload.Request, response *wire.Response) callload.Answer {
	fields := c.module.examples[request.Module].schema.GetHandler(request.Handler).Result
	text, err := schema.DecodeToJSON(fields, response.Result)
	c.require(err == nil, "calls: decode the result of %s: %v", request.Handler, err)
	return callload.Answer{JSON: text, RejectionCode: response.Rejection.GetCode()}
}

// verifyOrders requires that no partition has halted.
func (c *callWorkload) verifyOrders() {
	if len(c.codeHashes) == 0 {
		return
	}
	c.load.ForgetReceipts()
	c.receipts = slices.DeleteFunc(c.receipts, func(r orderReceipt) bool { return c.nemesis.mayBeDiscarded(r.time, 0) })
	for _, receipt := range c.receipts {
		_ = c.load.RecordAnswer(receipt.request, receipt.answer) // sendOrderRequest has checked it.
	}
	err := c.load.Verify(func(request callload.Request) (callload.Answer, error) {
		return c.decodeAnswer(request, c.waitForSuccess(c.encodeRequest(request))), nil
	})
	c.require(err == nil, "calls: %v", err)
	c.verifyRefunds()
	for _, receipt := range c.receipts[max(len(c.receipts)-maxProvedOrderCount, 0):] {
		c.verifyCallees(c.verifier.fetchProof(receipt.Partition, receipt.LeafIndex, receipt.TreeSize))
	}
}

func (c *callWorkload) verifyCallees(proof *wire.Proof) {
	c.require(proof != nil, "P6: an order has no proof")
	_, err := c.keys.TrustRoot.Verify(proof)
	c.require(err == nil, "P6: the proof of an order: %v", err)
	var modules []string
	for _, callee := range proof.Callees {
		modules = append(modules, callee.Module)
		initialHashes := c.codeHashes[:len(callload.ModuleNames)]
		if !slices.ContainsFunc(initialHashes, func(hash []byte) bool { return slices.Equal(hash, callee.CodeHash) }) {
			c.counts[counterCalleeReplaced]++
		}
	}
	err = callload.CheckCallees(modules)
	c.require(err == nil, "P6: %v", err)
}

// verifyPinnedVersions requires that a decider runs only versions that the attempt's home has selected.
func (c *callWorkload) verifyPinnedVersions(sender uint32, message *corepb.ChannelMessage) {
	// After a rollback of disks, two attempts can have one number.
	if c.nemesis.rollback.restoreTime != 0 {
		return
	}
	if attempt := message.GetPrepare(); attempt != nil && attempt.Route[0] == sender {
		c.pinnedCodeHashes[attemptKey{sender, attempt.Number}] = bytes.Clone(attempt.CalleeCodeHashes)
	}
	outcome := message.GetOutcome()
	for codeHash := range slices.Chunk(outcome.GetCalleeCodeHashes(), len(execution.CodeHash{})) {
		c.require(bytes.Contains(c.pinnedCodeHashes[attemptKey{outcome.Home, outcome.Number}], codeHash),
			"calls: attempt %d of partition %d ran version %.6x, which its home has not selected",
			outcome.Number, outcome.Home, codeHash)
	}
}
