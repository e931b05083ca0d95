// Command quorate runs, operates and measures a Quorate cluster. This package
// holds only flags and output; docs/reference/cli.md is its manual.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/nivara-health/quorate/internal/process/daemon"
)

// Exit codes.
const (
	exitFailure = 1
	exitUsage   = 2
	// exitRejected means that a handler rejected a request, and nothing else failed.
	exitRejected = 3
	// exitOutcomeUnknown means that a command may still commit, and must be retried with its ID.
	exitOutcomeUnknown = 4
	exitInterrupted    = 130
)

type commandLine struct {
	Demo        demoCommand        `cmd:"" help:"Settle claims on a temporary cluster, kill a leader, and check every answer."`
	Dev         devCommand         `cmd:"" help:"Run a cluster and the gateway stub on this machine until interrupted."`
	Node        nodeCommand        `cmd:"" help:"Run one node."`
	Compiler    compilerCommand    `cmd:"" hidden:""`
	Cluster     clusterCommand     `cmd:"" help:"Create or recover a cluster."`
	Status      statusCommand      `cmd:"" help:"Show each partition's leader, replicas and backlog."`
	Partition   partitionCommand   `cmd:"" help:"Inspect the partitions."`
	Submit      submitCommand      `cmd:"" help:"Submit one command, or a JSON Lines file of them."`
	Query       queryCommand       `cmd:"" help:"Run one query, or a JSON Lines file of them."`
	Module      moduleCommand      `cmd:"" help:"Build, deploy and list modules."`
	Effects     effectsCommand     `cmd:"" help:"Inspect and operate the outbox."`
	Sends       sendsCommand       `cmd:"" help:"List and discard failed and blocked sends."`
	Jobs        jobsCommand        `cmd:"" help:"List, pause, resume and cancel the jobs that modules have started."`
	Feed        feedCommand        `cmd:"" help:"Read committed results and row changes, and export tables."`
	Expiry      expiryCommand      `cmd:"" help:"Set how long a module's rows are kept."`
	Token       tokenCommand       `cmd:"" help:"Create, list, rotate and revoke bearer tokens."`
	Backup      backupCommand      `cmd:"" help:"Back up a cluster, and restore it on new nodes."`
	Audit       auditCommand       `cmd:"" help:"Get and verify proofs, and replay history."`
	Archive     archiveCommand     `cmd:"" help:"Rotate the encryption keys of the audit archive."`
	Bench       benchCommand       `cmd:"" help:"Measure a cluster under an open-loop workload, and check every answer."`
	Check       checkCommand       `cmd:"" help:"Load a temporary cluster under faults, and check its history against the guarantees. docs/internals/testing.md lists what it does not cover."`
	GatewayStub gatewayStubCommand `cmd:"" help:"Run the stand-in bank."`
	Version     versionCommand     `cmd:"" help:"Print the build and the protocol versions that it implements."`
}

const lastLineTimeout = 2 * time.Second

// exitError is an error with its own exit code.
type exitError struct {
	error
	code int
}

// Only init is sure to run on the main thread, whose parent-death signal must survive the exec.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		daemon.ApplyStartEnvironment()
	}
}

func main() { os.Exit(runCommandLine(os.Args[1:])) }

func runCommandLine(arguments []string) (exitCode int) {
	ctx, stop := signal.NotifyContext(context.Background(), getStopSignals()...)
	defer stop()
	parser := kong.Must(selectGrammar(arguments),
		kong.Name("quorate"),
		kong.Description("Quorate runs Go modules as replicated deterministic state machines."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		decimalMapper, wrapPathMapper("existingfile"), wrapPathMapper("existingdir"),
		getDefaultVariables(),
		kong.Vars(getCheckVariables()),
	)
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	invocation, err := parser.Parse(arguments)
	if err == nil {
		err = errors.Join(checkFlags(invocation), resolvePathValues(invocation))
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "quorate: %v\nAdd --help for usage.\n", err)
		return exitUsage
	}
	if err = invocation.Run(); err == nil {
		return 0
	}
	exitCode = exitFailure
	if exit, found := errors.AsType[exitError](err); found {
		exitCode = exit.code
	}
	if ctx.Err() != nil && exitCode != exitOutcomeUnknown {
		exitCode = exitInterrupted
	}
	if invocation.Command() == "node" {
		// A stalled log reader must not keep a failed node from its restart.
		time.AfterFunc(lastLineTimeout, func() { os.Exit(exitCode) })
	}
	fmt.Fprintf(os.Stderr, "quorate: %v\n", err)
	return exitCode
}

func getStopSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) { // Under nohup.
		return []os.Signal{os.Interrupt, syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}
}

// catchBrokenPipe keeps a closed standard output or error from ending the process.
func catchBrokenPipe() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
