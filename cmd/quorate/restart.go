package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/rolling"
	"github.com/nivara-health/quorate/internal/library/version"
)

type versionCommand struct {
	JSON bool `help:"Print JSON."`
}

func (c *versionCommand) Run() error {
	build := version.GetBuild()
	if c.JSON {
		return printJSON(build)
	}
	fmt.Printf("quorate %s, protocol versions %s\n", build.Version, build.ProtocolVersions)
	return nil
}

type clusterRestartCommand struct {
	Node        []string      `placeholder:"NAME" help:"Nodes to restart, such as n1; by default all."`
	Skip        []string      `placeholder:"NAME" help:"Nodes to leave out, such as one that is down."`
	NodeTimeout time.Duration `default:"15m" help:"Time limit of the wait for a spare voter, and for a restarted node to be ready."`
	Concurrency uint16        `placeholder:"N" help:"Most nodes that restart at once; by default an eighth of the cluster. They never share a group."`
	clientFlags
}

func (c *clusterRestartCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		members, err := rolling.ListMembers(ctx, clusterClient)
		if err != nil {
			return err
		}
		for _, name := range slices.Concat(c.Node, c.Skip) {
			if !slices.ContainsFunc(members, func(node client.NodeStatus) bool { return node.ID == name }) {
				return newUsageError("node is %q, expected a node of the cluster, such as n1", name)
			}
		}
		restarter := rolling.Restarter{
			Client: clusterClient, NodeTimeout: c.NodeTimeout, Concurrency: int(c.Concurrency), ReportProgress: func(message string) { fmt.Println(message) },
		}
		return restarter.RestartNodes(ctx, slices.DeleteFunc(members, func(node client.NodeStatus) bool {
			return slices.Contains(c.Skip, node.ID) || len(c.Node) > 0 && !slices.Contains(c.Node, node.ID)
		}))
	})
}

type clusterFinalizeUpgradeCommand struct{ clientFlags }

func (c *clusterFinalizeUpgradeCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		previous, current, err := rolling.FinalizeUpgrade(ctx, clusterClient)
		if err != nil {
			return err
		}
		if current == previous {
			fmt.Printf("The cluster stays at protocol version %d, the newest that every node implements.\n", current)
		} else {
			fmt.Printf("Raised the protocol version from %d to %d. Builds without it can no longer run in this cluster.\n", previous, current)
		}
		return nil
	})
}
