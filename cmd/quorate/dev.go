package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/nivara-health/quorate/internal/localcluster"
)

type devCommand struct {
	DataDir string `required:"" placeholder:"DIR" help:"Directory of the cluster. An existing cluster is resumed."`
	sizeFlags
	BasePort *int   `placeholder:"${base_port}" help:"Port of the first node. The gateway stub uses the port below it."`
	Module   string `type:"existingdir" placeholder:"DIR" help:"Module to build and deploy. A cluster without a module gets claims."`
	TLS      bool   `help:"Give a new cluster certificates and https URLs."`
	gatewayFlags
}

func (c *devCommand) Run(ctx context.Context) error {
	catchBrokenPipe()
	if c.DataDir == "" {
		return newUsageError("--data-dir is empty, expected a directory")
	}
	options := localcluster.Options{
		Directory:        c.DataDir,
		DefaultBasePort:  defaultBasePort,
		UseTLS:           c.TLS,
		ModuleDirectory:  c.Module,
		OnUnexpectedExit: func(err error) { fmt.Fprintln(os.Stderr, err) },
	}
	if err := errors.Join(c.fillOptions(&options), c.fillGateway(&options.Gateway), copyPositive("base-port", c.BasePort, &options.BasePort)); err != nil {
		return err
	}
	fmt.Println("Starting the cluster in", c.DataDir)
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
	fmt.Printf("All %d partitions serve. Press Ctrl-C to stop. In another terminal, try:\n  quorate status --cluster %s\n",
		cluster.PartitionCount, cluster.GetClusterFilePath())
	<-ctx.Done()
	fmt.Println("Stopping the cluster")
	return cluster.Close()
}
