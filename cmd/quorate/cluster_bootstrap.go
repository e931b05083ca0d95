package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/client"
)

type clusterBootstrapCommand struct{ clientFlags }

// Run succeeds if one node accepts, since the others follow it.
func (c *clusterBootstrapCommand) Run(ctx context.Context) error {
	file, err := c.loadClusterFile()
	if err != nil {
		return err
	}
	return c.useClient(func(clusterClient *client.Client) error {
		failures := make([]error, len(file.Nodes))
		var requests sync.WaitGroup
		for index, node := range file.Nodes {
			requests.Go(func() {
				if err := clusterClient.Bootstrap(ctx, node.URL); isNotFound(err) {
					failures[index] = fmt.Errorf("node %s does not wait for a first start", node.ID)
				} else if err != nil {
					failures[index] = fmt.Errorf("node %s: %w", node.ID, err)
				}
			})
		}
		requests.Wait()
		if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) == len(file.Nodes) {
			return errors.Join(failures...)
		}
		fmt.Printf("%d of %d nodes have accepted. They found the cluster once most nodes have reached the same archive.\n",
			len(file.Nodes)-len(failures), len(file.Nodes))
		return nil
	})
}
