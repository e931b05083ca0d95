package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/library/handlerlog"
	"github.com/nivara-health/quorate/internal/process/console"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

type devCommand struct {
	DataDir string `required:"" placeholder:"DIR" help:"Directory of the cluster. An existing cluster is resumed."`
	sizeFlags
	regionFlags
	BasePort *int   `placeholder:"${base_port}" help:"Port of the first node. The gateway stub uses the port below it."`
	Module   string `type:"existingdir" placeholder:"DIR" help:"Module to deploy, and to redeploy on save. Its log messages are printed. A cluster without a module gets claims."`
	TLS      bool   `xor:"ach" help:"Give a new cluster certificates and https URLs."`
	ACH      bool   `xor:"ach" help:"From now on, the stub accepts each payout, settles or returns it later, and sends events."`
	gatewayFlags
}

func (c *devCommand) Run(ctx context.Context) error {
	catchBrokenPipe()
	if c.DataDir == "" {
		return newUsageError("--data-dir is empty, expected a directory")
	}
	options := localcluster.Options{
		Directory:         c.DataDir,
		DefaultBasePort:   defaultBasePort,
		UseACH:            c.ACH,
		UseTLS:            c.TLS,
		ModuleDirectory:   c.Module,
		LogHandlers:       c.Module != "",
		AddModuleGateways: c.Module != "",
		OnUnexpectedExit:  func(err error) { fmt.Fprintln(os.Stderr, err) },
	}
	if err := errors.Join(c.fillOptions(&options), c.fillRoundTrips(&options),
		c.fillGateway(&options.Gateway), copyPositive("base-port", c.BasePort, &options.BasePort)); err != nil {
		return err
	}
	fmt.Println("Starting the cluster in", c.DataDir)
	var watcher *modulebuild.Watcher
	if c.Module != "" {
		watcher = modulebuild.NewWatcher(ctx, c.Module)
	}
	start := time.Now()
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	processes := newTable("PROCESS", "URL", "PID", "LOG")
	for _, node := range cluster.Nodes {
		processes.addRow(node.Name, node.URL, node.GetPID(), node.LogPath)
	}
	processes.addRow(cluster.Gateway.Name, cluster.GetGatewayURL(), cluster.Gateway.GetPID(), cluster.Gateway.LogPath)
	_ = processes.Flush() // The cluster serves even if nobody reads the output.
	fmt.Printf("Console: %s%s (sign in with %s)\n", cluster.Nodes[0].URL, console.Path, cluster.GetClusterFilePath())
	fmt.Printf("All %d partitions serve. Press Ctrl-C to stop. In another terminal, try:\n  quorate status --cluster %s\n",
		cluster.PartitionCount, cluster.GetClusterFilePath())
	if cluster.Regions != nil {
		followRegions(ctx, cluster)
	}
	if watcher != nil {
		go printHandlerLogs(ctx, cluster, start)
		redeployOnSave(ctx, cluster, watcher)
	}
	<-ctx.Done()
	fmt.Println("Stopping the cluster")
	return cluster.Close()
}

func printHandlerLogs(ctx context.Context, cluster *localcluster.Cluster, start time.Time) {
	err := cluster.FollowHandlerLogs(ctx, start, func(record handlerlog.Record) {
		fmt.Printf("%s %s: %s\n", record.Time.Local().Format("15:04:05.000"), record.Handler, strings.Map(replaceControlCharacter, record.Message))
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, "Handler logs are no longer shown:", err)
	}
}

// redeployOnSave returns when ctx ends.
func redeployOnSave(ctx context.Context, cluster *localcluster.Cluster, watcher *modulebuild.Watcher) {
	fmt.Println("Watching the module's sources for changes")
	for watcher.WaitForChange(ctx) == nil {
		fmt.Println("Building the changed module")
		start := time.Now()
		if codeHash, err := cluster.RedeployModule(ctx); err == nil {
			fmt.Printf("Deployed version %s in %.1f s\n", codeHash, time.Since(start).Seconds())
		} else if ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "Not deployed: %v\n", err)
		}
	}
}
