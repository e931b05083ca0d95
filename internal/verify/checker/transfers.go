package checker

// With the fault "deploy", the modules of examples/transfers run beside the
// claims, so that every fault also meets deployments, sends and timers.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/transferload"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	faultDeploy = "deploy"
	// CheckSends is the name of the check of sends, timers and active versions.
	CheckSends = "sends"

	transferAccountCount = 64
	transferClientCount  = 8
	// operationsPerTransfer relates the transfers' rate to Options.Rate.
	operationsPerTransfer = 20
	maxRevisionCount      = 3
)

// deployedModule is a module that the run deploys and rolls back.
type deployedModule struct {
	name, directory string
	// codeHashes is indexed by revision.
	codeHashes  []client.Hash
	activeIndex int
}

type transferRun struct {
	modules         []*deployedModule
	deploymentCount int

	mutex  sync.Mutex
	load   *transferload.Load
	random *rand.Rand
}

func (r *runner) setUpTransfers(ctx context.Context) error {
	if !slices.Contains(r.Faults, faultDeploy) {
		return nil
	}
	r.recorder.history.Header.HasSends = true
	accountIDs := make([]string, transferAccountCount)
	for index := range accountIDs {
		accountIDs[index] = fmt.Sprintf("r%02d/A", index)
	}
	r.transfers = &transferRun{load: transferload.New(accountIDs), random: rand.New(rand.NewPCG(r.Seed, 0)), modules: []*deployedModule{
		{name: workload.ModuleName, directory: modulebuild.ClaimsDirectory},
		{name: transferload.TransfersModule, directory: transferload.TransfersDirectory},
		{name: transferload.StatementsModule, directory: transferload.StatementsDirectory},
	}}
	for _, module := range r.transfers.modules {
		if err := r.deployRevision(ctx, module); err != nil {
			return err
		}
	}
	for _, request := range r.transfers.load.ListSetupCommands() {
		if err := r.submitTransfer(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) deployRevision(ctx context.Context, module *deployedModule) error {
	artifact, err := modulebuild.BuildExample(ctx, module.directory, len(module.codeHashes))
	if err != nil {
		return err
	}
	codeHash, err := r.cluster.Client.Deploy(ctx, execution.CompressArtifact(artifact))
	if err != nil {
		return fmt.Errorf("deploy module %s: %w", module.name, err)
	}
	module.codeHashes, module.activeIndex = append(module.codeHashes, codeHash), len(module.codeHashes)
	return nil
}

// deployFaultModule follows setUpTransfers. The fault "deploy" then changes the version of module too.
func (r *runner) deployFaultModule(ctx context.Context, module *deployedModule) error {
	if r.transfers != nil {
		r.transfers.modules = append(r.transfers.modules, module)
	}
	return r.deployRevision(ctx, module)
}

// submitCommand reports a rejection, and each error that no fault explains, as a violation of check.
func (r *runner) submitCommand(ctx context.Context, check string, command client.Command) error {
	result, err := r.cluster.Client.Submit(ctx, command)
	if err == nil {
		_, err = result.GetJSON() // A rejection is an error.
	}
	if code := client.GetCode(err); err != nil && ctx.Err() == nil && code != client.CodeTooOld && !code.IsRetryable() {
		r.addFinding(check, fmt.Sprintf("%s failed: %v", command.Name, err))
	}
	return err
}

// deployModules takes the modules in turn, and deploys a new revision or rolls back to another.
func (i *injection) deployModules(ctx context.Context) error {
	module := i.transfers.modules[i.transfers.deploymentCount%len(i.transfers.modules)]
	i.transfers.deploymentCount++
	if len(module.codeHashes) < maxRevisionCount {
		i.addDetail("%s revision %d", module.name, len(module.codeHashes))
		if err := i.deployRevision(ctx, module); err != nil {
			return err
		}
		i.holdFault(ctx)
	}
	module.activeIndex = (module.activeIndex + 1 + i.random.IntN(len(module.codeHashes)-1)) % len(module.codeHashes)
	i.addDetail("%s back to revision %d", module.name, module.activeIndex)
	if err := i.cluster.Client.RollBack(ctx, module.name, module.codeHashes[module.activeIndex]); err != nil {
		return err
	}
	return i.switchCallModule(ctx)
}

func (r *runner) submitTransfer(ctx context.Context, request transferload.Request) error {
	result, err := r.cluster.Client.Submit(ctx, client.Command{Module: request.Module, Name: request.Handler, Request: request.JSON})
	if err != nil {
		return err
	}
	r.transfers.mutex.Lock()
	defer r.transfers.mutex.Unlock()
	rejectionCode := ""
	if result.Rejection != nil {
		rejectionCode = result.Rejection.Code
	}
	if err := r.transfers.load.RecordReceipt(request, rejectionCode); err != nil {
		r.addFinding(CheckSends, err.Error())
	}
	return nil
}

func (r *runner) sendTransfers(ctx, loadContext context.Context) {
	if r.transfers == nil {
		return
	}
	interval := min(time.Second*transferClientCount*operationsPerTransfer/time.Duration(r.Rate), 400*time.Millisecond)
	var clients sync.WaitGroup
	for range transferClientCount {
		clients.Go(func() {
			for delay.SleepFor(loadContext, rand.N(2*interval)) {
				r.transfers.mutex.Lock()
				request := r.transfers.load.DrawCommand(r.transfers.random)
				r.transfers.mutex.Unlock()
				err := r.submitTransfer(ctx, request)
				if code := client.GetCode(err); err != nil && code != client.CodeTooOld && !code.IsRetryable() {
					r.addFinding(CheckSends, fmt.Sprintf("%s failed: %v", request.Handler, err))
				}
			}
		})
	}
	clients.Wait()
}

// verifyTransfers repeats its comparison, because no status shows a send that is in a channel.
func (r *runner) verifyTransfers(ctx context.Context) error {
	if r.transfers == nil {
		return nil
	}
	compareState := func() error { return r.compareTransferState(ctx) }
	err := retryUntilRecovered(ctx, compareState)
	if err == nil && delay.SleepFor(ctx, time.Second) {
		err = compareState()
	}
	if err != nil && ctx.Err() == nil {
		r.addFinding(CheckSends, err.Error())
	}
	return ctx.Err()
}

func (r *runner) compareTransferState(ctx context.Context) error {
	var status *client.Status
	if err := retryUntilRecovered(ctx, func() (err error) {
		status, err = r.cluster.Client.GetStatus(ctx)
		if err == nil && slices.ContainsFunc(status.Partitions, func(partition client.PartitionStatus) bool { return !partition.Serving }) {
			return errors.New("a partition does not serve")
		}
		return err
	}); err != nil {
		return err
	}
	var executedCount uint64
	for _, partition := range status.Partitions {
		if executedCount += partition.Sends.ExecutedCount; partition.Sends.QueuedCount > 0 {
			return fmt.Errorf("partition %d still has sends: %+v", partition.ID, partition.Sends)
		}
		for _, module := range r.transfers.modules {
			if actual, expected := partition.ActiveCodeHashes[module.name], module.codeHashes[module.activeIndex]; actual != expected {
				return fmt.Errorf("partition %d runs version %s of module %s, expected %s", partition.ID, actual, module.name, expected)
			}
		}
	}
	if r.reference != nil {
		executedCount -= r.reference.load.CountSends()
	}
	if r.jobs != nil {
		executedCount -= r.jobs.sendCount
	}
	r.recorder.history.Header.SentCommandCount = int(executedCount)
	return r.transfers.load.Verify(func(request transferload.Request) ([]byte, error) {
		result, err := r.cluster.Client.Query(ctx, client.Query{Module: request.Module, Name: request.Handler, Request: request.JSON})
		if err != nil || result.Rejection != nil {
			return nil, err
		}
		return result.GetJSON()
	}, executedCount)
}

// checkSends only counts: the live run makes the comparison.
func (x *index) checkSends(result *CheckResult) { result.SubjectCount = x.Header.SentCommandCount }
