package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
)

const bootstrapRetryInterval = 200 * time.Millisecond

var errNotWaiting = errors.New("does not wait for a first start")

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
				if err := c.requestBootstrap(ctx, clusterClient, node.URL); isNotFound(err) {
					failures[index] = fmt.Errorf("node %s %w", node.ID, errNotWaiting)
				} else if err != nil {
					failures[index] = fmt.Errorf("node %s: %w", node.ID, err)
				}
			})
		}
		requests.Wait()
		if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) == len(file.Nodes) {
			return errors.Join(failures...)
		}
		for _, failure := range failures {
			if !errors.Is(failure, errNotWaiting) { // Such a node has followed one that accepted.
				fmt.Println(failure)
			}
		}
		fmt.Printf("%d of %d nodes have accepted. They found the cluster once most nodes have reached the same archive.\n",
			len(file.Nodes)-len(failures), len(file.Nodes))
		return nil
	})
}

// requestBootstrap retries for c.Timeout, since a node opens its port only a second after its start. A repeated request is harmless.
func (c *clusterBootstrapCommand) requestBootstrap(ctx context.Context, clusterClient *client.Client, nodeURL string) error {
	for deadline := time.Now().Add(c.Timeout); ; {
		err := clusterClient.Bootstrap(ctx, nodeURL)
		if err == nil || !client.GetCode(err).IsRetryable() || time.Now().After(deadline) || !delay.SleepFor(ctx, bootstrapRetryInterval) {
			return err
		}
	}
}
