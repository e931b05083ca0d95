package checker

// With the fault "deploy", the modules of internal/testmodules/calls also run
// beside the claims, so that every fault meets calls between modules.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/callload"
)

const (
	// CheckCalls is the name of the check of calls between modules.
	CheckCalls = "calls"

	orderClientCount = 4
	maxOrderInterval = 400 * time.Millisecond
)

type callRun struct {
	modules         []*deployedModule
	deploymentCount int

	mutex    sync.Mutex
	load     callload.Load
	random   *rand.Rand
	receipts []client.Receipt
}

func (r *runner) setUpOrders(ctx context.Context) error {
	if r.transfers == nil {
		return nil
	}
	r.recorder.history.Header.HasModuleCalls = true
	r.calls = &callRun{random: rand.New(rand.NewPCG(r.Seed, 1))}
	for _, name := range callload.ModuleNames {
		module := &deployedModule{name: name, directory: path.Join(callload.Directory, name)}
		if err := r.deployRevision(ctx, module); err != nil {
			return err
		}
		r.calls.modules = append(r.calls.modules, module)
	}
	return nil
}

// switchCallModule takes the modules in turn, and activates the other of two revisions.
func (i *injection) switchCallModule(ctx context.Context) error {
	module := i.calls.modules[i.calls.deploymentCount%len(i.calls.modules)]
	i.calls.deploymentCount++
	module.activeIndex = 1 - module.activeIndex
	if i.addDetail("%s to revision %d", module.name, module.activeIndex); len(module.codeHashes) == 1 {
		return i.deployRevision(ctx, module)
	}
	return i.cluster.Client.RollBack(ctx, module.name, module.codeHashes[module.activeIndex])
}

func (r *runner) sendOrderRequest(ctx context.Context, request callload.Request) (answer callload.Answer, err error) {
	var result *client.Result
	module, name := request.Module, request.Handler
	if request.IsQuery() {
		result, err = r.cluster.Client.Query(ctx, client.Query{Module: module, Name: name, Request: request.JSON})
	} else {
		result, err = r.cluster.Client.Submit(ctx, client.Command{Module: module, Name: name, Request: request.JSON})
	}
	if err != nil {
		return answer, err
	}
	if !request.IsQuery() {
		r.calls.mutex.Lock()
		r.calls.receipts = append(r.calls.receipts, result.Receipt)
		r.calls.mutex.Unlock()
	}
	if result.Rejection != nil {
		return callload.Answer{RejectionCode: result.Rejection.Code}, nil
	}
	answer.JSON, err = result.GetJSON()
	return answer, err
}

func (r *runner) sendOrders(ctx, loadContext context.Context) {
	var clients sync.WaitGroup
	for range orderClientCount {
		clients.Go(func() {
			for r.calls != nil && delay.SleepFor(loadContext, rand.N(maxOrderInterval)) {
				r.sendNextOrderRequest(ctx)
			}
		})
	}
	clients.Wait()
}

func (r *runner) sendNextOrderRequest(ctx context.Context) {
	r.calls.mutex.Lock()
	request := r.calls.load.DrawRequest(r.calls.random)
	r.calls.mutex.Unlock()
	answer, err := r.sendOrderRequest(ctx, request)
	if code := client.GetCode(err); err != nil && (code == client.CodeTooOld || code.IsRetryable()) {
		return
	}
	if err == nil {
		r.calls.mutex.Lock()
		err = r.calls.load.RecordAnswer(request, answer)
		r.calls.mutex.Unlock()
	}
	if err != nil {
		r.addFinding(CheckCalls, fmt.Sprintf("%s: %v", request.Handler, err))
	}
}

func (r *runner) verifyOrders(ctx context.Context) error {
	if r.calls == nil {
		return nil
	}
	r.recorder.history.Header.OrderCount = len(r.calls.receipts)
	err := r.calls.load.Verify(func(request callload.Request) (callload.Answer, error) {
		return r.sendOrderRequest(ctx, request)
	})
	if err == nil {
		err = r.verifyOrderProofs(ctx)
	}
	if err != nil && ctx.Err() == nil {
		r.addFinding(CheckCalls, err.Error())
	}
	return ctx.Err()
}

func (r *runner) verifyOrderProofs(ctx context.Context) error {
	trustRoot, err := client.LoadTrustRoot(r.ClusterFile.TrustRoot)
	receipts := r.calls.receipts
	for index := 0; index < len(receipts) && err == nil; index += len(receipts)/auditSampleCount + 1 {
		err = r.verifyOrderProof(ctx, trustRoot, receipts[index])
	}
	return err
}

func (r *runner) verifyOrderProof(ctx context.Context, trustRoot *client.TrustRoot, receipt client.Receipt) error {
	proof, err := r.cluster.Client.GetProof(ctx, receipt)
	if err == nil {
		err = trustRoot.VerifyReceipt(proof, receipt)
	}
	if err != nil {
		return fmt.Errorf("the proof of order %s: %w", receipt.CommandID, err)
	}
	var modules []string
	for _, callee := range proof.Callees {
		modules = append(modules, callee.Module)
	}
	return callload.CheckCallees(modules)
}

// checkModuleCalls only counts: the live run makes the comparison.
func (x *index) checkModuleCalls(result *CheckResult) { result.SubjectCount = x.Header.OrderCount }
