package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/membership"
)

type clusterNodesCommand struct {
	JSON bool `help:"Print JSON."`
	clientFlags
}

func (c *clusterNodesCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		list, err := clusterClient.ListNodes(ctx)
		if err != nil {
			return err
		}
		if c.JSON {
			return printJSON(list)
		}
		nodes := newTable("NODE", "URL", "ZONE", "STATE", "REPLICAS", "LEADERS", "LIVENESS")
		for _, node := range list.Nodes {
			nodes.addRow(node.ID, node.URL, node.Zone, node.State, node.ReplicaCount,
				node.LeaderCount, cmp.Or(node.Liveness, client.LivenessUnknown))
		}
		err = nodes.Flush()
		for _, move := range list.Moves {
			fmt.Printf("Group %s is moving from %s to %s.\n", move.Group, move.From, move.To)
		}
		return err
	})
}

type clusterAddCommand struct {
	URL  string `arg:"" help:"URL of the new node, such as https://10.0.0.6:7100."`
	Zone string `placeholder:"NAME" help:"Its zone, if the other nodes have one."`
	clientFlags
}

func (c *clusterAddCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		node, err := membership.AddNode(ctx, clusterClient, c.Cluster, client.NodeAddress{URL: c.URL, Zone: c.Zone})
		if err == nil {
			fmt.Printf("Added %s. It receives replicas once it runs:\n  %s\n", node.ID, strings.Join(node.Command, " "))
		}
		return err
	})
}

type clusterSetURLCommand struct {
	Node string `arg:"" help:"The node, such as n1. Stop it first."`
	URL  string `arg:"" help:"Its new URL, such as https://10.0.0.6:7100."`
	clientFlags
}

func (c *clusterSetURLCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		err := membership.SetNodeURL(ctx, clusterClient, c.Cluster, c.Node, c.URL)
		if err == nil {
			fmt.Printf("%s has the URL %s. Copy its config and certificate to its machine, and start it.\n", c.Node, c.URL)
		}
		return err
	})
}

type evacuationFlags struct {
	Nodes  []string `arg:"" name:"node" help:"The nodes, such as n1."`
	NoWait bool     `help:"Return as soon as the control group has recorded the request."`
	clientFlags
}

// evacuateNodes calls begin for each node, and then finish, unless NoWait is set.
func (f *evacuationFlags) evacuateNodes(ctx context.Context, begin func(*client.Client, context.Context, string) error, finish func() error) error {
	return f.useClient(func(clusterClient *client.Client) error {
		for _, name := range f.Nodes {
			if err := begin(clusterClient, ctx, name); err != nil {
				return err
			}
		}
		if f.NoWait {
			fmt.Println("Follow the moves with 'quorate cluster nodes'.")
			return nil
		}
		if err := membership.WaitUntilEmpty(ctx, clusterClient, f.Nodes, func(count int) { fmt.Printf("%d replicas remain.\n", count) }); err != nil {
			return err
		}
		return finish()
	})
}

type clusterDrainCommand struct{ evacuationFlags }

func (c *clusterDrainCommand) Run(ctx context.Context) error {
	return c.evacuateNodes(ctx, (*client.Client).DrainNode, func() error {
		fmt.Printf("Drained %s.\n", strings.Join(c.Nodes, ", "))
		return nil
	})
}

type clusterRemoveCommand struct{ evacuationFlags }

func (c *clusterRemoveCommand) Run(ctx context.Context) error {
	return c.evacuateNodes(ctx, (*client.Client).RemoveNode, func() error {
		fmt.Printf("Removed %s. Stop each process that still runs.\n", strings.Join(c.Nodes, ", "))
		return membership.ForgetNodes(c.Cluster, c.Nodes)
	})
}

type clusterActivateCommand struct {
	Node string `arg:"" help:"The node, such as n1."`
	clientFlags
}

func (c *clusterActivateCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		err := clusterClient.ActivateNode(ctx, c.Node)
		if err == nil {
			fmt.Printf("%s receives replicas again.\n", c.Node)
		}
		return err
	})
}
