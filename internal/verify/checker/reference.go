package checker

// With the fault "reference", the module prices changes and reads its reference tables beside the claims.
// It is not among faultKinds, since it lasts for the whole run.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/referenceload"
)

const (
	faultReference = "reference"
	// CheckReference is the name of the check of the reference tables' versions.
	CheckReference = "reference"

	referenceOrderCount  = 64
	referenceReaderCount = 8
	maxReaderInterval    = 40 * time.Millisecond
	maxRaiseInterval     = 300 * time.Millisecond
	// One raise in largeRaiseInterval writes largeRaiseRowCount rows.
	largeRaiseInterval = 50
	largeRaiseRowCount = 20_000
)

type referenceRun struct {
	mutex  sync.Mutex
	load   *referenceload.Load
	random *rand.Rand
	// commands have a receipt.
	commands                []referenceCommand
	answerCount, raiseCount int
}

type referenceCommand struct {
	*referenceload.Request
	receipt client.Receipt
}

func (r *runner) setUpReferenceTables(ctx context.Context) error {
	if !slices.Contains(r.Faults, faultReference) {
		return nil
	}
	var orderIDs []string
	for index := range referenceOrderCount {
		orderIDs = append(orderIDs, fmt.Sprintf("r%02d/O", index))
	}
	r.reference = &referenceRun{load: referenceload.New(orderIDs), random: rand.New(rand.NewPCG(r.Seed, 1))}
	r.recorder.history.Header.HasReferenceTables = true
	artifact, err := modulebuild.BuildExample(ctx, referenceload.ModuleDirectory, 0)
	if err == nil {
		_, err = r.cluster.Client.Deploy(ctx, execution.CompressArtifact(artifact))
	}
	return err
}

// referenceClient is one session.
type referenceClient struct {
	*runner
	session client.Session
	seen    referenceload.Session
}

// sendRequest sends the result of createRequest, which runs under the mutex, and checks the answer.
func (c *referenceClient) sendRequest(ctx context.Context, createRequest func() *referenceload.Request) (err error) {
	run := c.reference
	run.mutex.Lock()
	request := createRequest()
	run.mutex.Unlock()
	var result *client.Result
	if request.Handler == referenceload.HandlerRead {
		query := client.Query{Module: referenceload.ModuleName, Name: request.Handler, Request: request.JSON}
		if query.Session = &c.session; request.IsSessionRead {
			query.Consistency = client.ConsistencySession
		}
		result, err = c.cluster.Client.Query(ctx, query)
	} else {
		result, err = c.cluster.Client.Submit(ctx, client.Command{
			Module: referenceload.ModuleName, Name: request.Handler, Request: request.JSON, Session: &c.session,
		})
	}
	if err != nil {
		return err
	}
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.answerCount++; request.Handler != referenceload.HandlerRead {
		run.commands = append(run.commands, referenceCommand{request, result.Receipt})
	}
	resultJSON, err := result.GetJSON() // A rejection is an error.
	if err == nil {
		err = run.load.RecordAnswer(request, &c.seen, resultJSON, "")
	}
	if err != nil {
		c.addFinding(CheckReference, err.Error())
	}
	return nil
}

func (c *referenceClient) createRaise() *referenceload.Request {
	if c.reference.raiseCount++; c.reference.raiseCount%largeRaiseInterval == 1 {
		return c.reference.load.CreateRaise(largeRaiseRowCount)
	}
	return c.reference.load.CreateRaise(0)
}

func (c *referenceClient) drawReader() *referenceload.Request {
	return c.reference.load.DrawReader(c.reference.random, &c.seen)
}

func (r *runner) sendReferenceLoad(ctx, loadContext context.Context) {
	if r.reference == nil {
		return
	}
	fault := &Fault{Name: faultReference, Start: r.recorder.getElapsed()}
	var clients sync.WaitGroup
	for index := range 1 + referenceReaderCount {
		sender := &referenceClient{runner: r}
		createRequest, maxInterval := sender.drawReader, maxReaderInterval
		if index == 0 {
			createRequest, maxInterval = sender.createRaise, maxRaiseInterval
		}
		clients.Go(func() {
			for delay.SleepFor(loadContext, rand.N(maxInterval)) {
				err := sender.sendRequest(ctx, createRequest)
				if code := client.GetCode(err); err != nil && code != client.CodeTooOld && !code.IsRetryable() {
					r.addFinding(CheckReference, err.Error())
				}
			}
		})
	}
	clients.Wait()
	fault.Detail = fmt.Sprintf("%d updates", r.reference.raiseCount)
	r.recordFault(fault)
}

// verifyReferenceTables makes one more update, reads it on every partition, and checks a sample of the leaves.
func (r *runner) verifyReferenceTables(ctx context.Context) error {
	if r.reference == nil {
		return nil
	}
	run, sender := r.reference, &referenceClient{runner: r}
	err := retryUntilRecovered(ctx, func() error { return sender.sendRequest(ctx, sender.createRaise) })
	for _, request := range run.load.ListFinalReads() {
		if err == nil {
			getRequest := func() *referenceload.Request { return request }
			err = retryUntilRecovered(ctx, func() error { return sender.sendRequest(ctx, getRequest) })
		}
	}
	for index := 0; index < len(run.commands) && err == nil; index += len(run.commands)/auditSampleCount + 1 {
		err = retryUntilRecovered(ctx, func() error { return r.verifyReferenceLeaf(ctx, run.commands[index]) })
	}
	r.recorder.history.Header.ReferenceAnswerCount = run.answerCount
	return err
}

func (r *runner) verifyReferenceLeaf(ctx context.Context, command referenceCommand) error {
	trustRoot, err := client.LoadTrustRoot(r.ClusterFile.TrustRoot)
	if err != nil {
		return err
	}
	proof, err := r.cluster.Client.GetProof(ctx, command.receipt)
	if err != nil {
		return err
	}
	if verified, err := trustRoot.Verify(proof); err != nil {
		r.addFinding(CheckReference, fmt.Sprintf("the proof of command %s: %v", command.receipt.CommandID, err))
	} else if verified.ReferenceVersion != uint64(command.Generation) {
		r.addFinding(CheckReference, fmt.Sprintf("the leaf of command %s names reference version %d, expected %d",
			command.receipt.CommandID, verified.ReferenceVersion, command.Generation))
	}
	return nil
}

// checkReferenceTables only counts: the live run checks each answer.
func (x *index) checkReferenceTables(result *CheckResult) {
	result.SubjectCount = x.Header.ReferenceAnswerCount
}
