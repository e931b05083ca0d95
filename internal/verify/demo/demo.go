// Package demo settles claims on a temporary cluster, kills a leader
// part-way, and checks every answer.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/progress"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// MaxCommandCount bounds Options.CommandCount.
const MaxCommandCount = 1_000_000

const (
	minCommandCount = 100
	providerCount   = 200
	memberCount     = 2000
	concurrency     = 128
	// hotPartition holds the provider with the most claims.
	hotPartition = 0
	// runTimeout ends a demo whose cluster has stopped answering.
	runTimeout = 30 * time.Minute
)

// Options describe a demo.
type Options struct {
	// CommandCount is the number of claims, reversals and retries together.
	CommandCount int
	Seed         uint64
	Output       io.Writer
	// IsTerminal selects a progress bar instead of progress lines.
	IsTerminal bool
}

type demo struct {
	Options
	cluster *localcluster.Cluster
	run     *workload.Run
	// killedNode is the leader that was killed under load.
	killedNode *localcluster.Node
}

// Run runs the demo, and returns an error if a check fails. It leaves no process or file behind.
func Run(ctx context.Context, options Options) (err error) {
	if options.CommandCount < minCommandCount || options.CommandCount > MaxCommandCount {
		return fmt.Errorf("command count is %d, expected %d to %d", options.CommandCount, minCommandCount, MaxCommandCount)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(runTimeout, func() { cancel(fmt.Errorf("the demo did not finish within %s", runTimeout)) })
	defer timer.Stop()

	start := time.Now()
	d := &demo{Options: options}
	d.printLine("Starting %d nodes and the bank stub, and deploying the claims module", localcluster.DefaultNodeCount)
	// The load must end without a refusal on any machine.
	clusterOptions := localcluster.Options{OnUnexpectedExit: cancel, OverloadTimeout: client.DefaultRequestTimeout}
	if d.cluster, err = localcluster.Start(ctx, clusterOptions); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.CheckProcesses(), d.cluster.Close()) }()
	for _, step := range []func(context.Context) error{d.setUpWorkload, d.settleClaims, d.retryCommands} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	d.printLine("Checking results, balances, proofs, replica roots and the bank's call log")
	report, err := d.run.Verify(ctx, workload.VerifyOptions{CallLogPath: d.cluster.GetClusterFile().Gateway.CallLog})
	if err != nil {
		return fmt.Errorf("seed %d: %w", d.Seed, err)
	}
	if expected := d.cluster.PartitionCount * localcluster.DefaultReplicaCount; report.ReplicaCount != expected || report.TooOldCount+report.ExpiredRetryCount > 0 {
		return fmt.Errorf("%d replicas answered and %d commands were too old, expected %d and 0",
			report.ReplicaCount, report.TooOldCount+report.ExpiredRetryCount, expected)
	}
	d.printSummary(report, time.Since(start))
	return nil
}

func (d *demo) printLine(format string, arguments ...any) {
	fmt.Fprintf(d.Output, format+"\n", arguments...)
}

func (d *demo) setUpWorkload(ctx context.Context) (err error) {
	parameters := workload.GetStandardParameters(d.Seed)
	parameters.ProviderCount, parameters.MemberCount = providerCount, memberCount
	if d.run, err = workload.NewClusterRun(ctx, d.cluster.Client, parameters); err != nil {
		return err
	}
	d.printLine("Registering %d providers and enrolling %d members", providerCount, memberCount)
	return d.run.SetUp(ctx)
}

func (d *demo) settleClaims(ctx context.Context) error {
	d.printLine("Settling claims on %d partitions with %d replicas each", d.cluster.PartitionCount, localcluster.DefaultReplicaCount)
	var err error
	if d.killedNode, err = d.cluster.GetLeader(ctx, hotPartition); err != nil {
		return err
	}
	display := progress.NewDisplay(d.Output, d.IsTerminal, "receipts", d.CommandCount)
	shouldContinue := func(sentCount int) bool {
		if sentCount == d.CommandCount/2 {
			d.killedNode.Kill()
			display.PrintLine("killed %s, the leader of the busiest partition, with commands in flight", d.killedNode.Name)
		}
		return sentCount < d.CommandCount
	}
	return d.run.SendClosedLoop(ctx, concurrency, shouldContinue, func(completion workload.Completion) {
		if completion.Err == nil {
			display.IncrementCount()
		}
	})
}

func (d *demo) retryCommands(ctx context.Context) error {
	d.printLine("Restarting %s, and retrying every command under its original ID", d.killedNode.Name)
	if err := d.killedNode.Start(); err != nil {
		return err
	}
	if err := d.run.ResendCommands(ctx); err != nil {
		return err
	}
	return d.cluster.WaitUntilServing(ctx)
}

func (d *demo) printSummary(report workload.Report, elapsed time.Duration) {
	d.printLine("")
	d.printLine("Claims    %d settled (%d across partitions) and %d reversed; every result matches an independent model",
		report.ClaimCount, report.CrossPartitionClaimCount, report.ReversalCount)
	d.printLine("Retries   %d returned their original receipt", report.IdenticalRetryCount)
	d.printLine("Balances  %d provider ledgers and %d yearly member totals match to the cent", report.LedgerCount, report.MemberYearCount)
	d.printLine("Audit     %d proofs lead to a majority-signed checkpoint and the trust root; all %d replicas agree on their roots", report.ProofCount, report.ReplicaCount)
	d.printLine("Bank      %d payouts of $%d.%02d in total, each applied exactly once",
		report.AppliedPayoutCount, report.AppliedPayoutCents/100, report.AppliedPayoutCents%100)
	d.printLine("All checks passed in %.1f s (seed %d).", elapsed.Seconds(), d.Seed)
}
