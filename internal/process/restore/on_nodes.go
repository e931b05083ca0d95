package restore

// With Options.OnNodes, each new node runs ServeNode and restores its own replicas. This command keeps nothing
// between two attempts: the nodes keep what they have loaded and committed, and the cut follows from the same inputs.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/restore/link"
)

const (
	workerRetryDelay  = 250 * time.Millisecond
	workerLogInterval = 10 * time.Second
)

// newNode is the worker of one node of the new cluster.
type newNode struct {
	backup.Target
	address string
	client  *link.Client
}

// newNodes is indexed by node ID, from 1.
type newNodes []*newNode

func listNewNodes(cluster *config.Cluster, backups *blobstore.Store) (nodes newNodes) {
	for _, peer := range cluster.Nodes {
		client := link.NewClient(peer.GetAddress(), backups)
		nodes = append(nodes, &newNode{backup.Target{Name: peer.ID.String(), Worker: client, Groups: cluster.ListHostedGroups(peer.ID)}, peer.GetAddress(), client})
	}
	return nodes
}

func (nodes newNodes) listTargets() (targets []*backup.Target) {
	for _, node := range nodes {
		targets = append(targets, &node.Target)
	}
	return targets
}

// runAttempts repeats attempt until it ends for another reason than a worker that has stopped. Success stops the workers.
func (nodes newNodes) runAttempts(ctx context.Context, attempt func() error) error {
	for _, node := range nodes {
		defer node.client.Close()
	}
	for {
		err := nodes.forEachNode(ctx, (*newNode).waitForWorker)
		if err == nil {
			err = attempt()
		}
		if err == nil {
			return nodes.forEachNode(ctx, (*newNode).stopWorker)
		}
		if !errors.Is(err, link.ErrUnreachable) || !delay.SleepFor(ctx, workerRetryDelay) {
			return err
		}
		slog.Warn("a node has stopped answering; the restore continues once it is back", "error", err)
	}
}

func (nodes newNodes) forEachNode(ctx context.Context, action func(*newNode, context.Context) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		tasks.Go(func() error { return action(node, ctx) })
	}
	return tasks.Wait()
}

func (n *newNode) waitForWorker(ctx context.Context) error {
	for nextLogTime := time.Now(); ; {
		err := n.client.BeginSession(ctx)
		if err == nil {
			return nil
		}
		if !errors.Is(err, link.ErrUnreachable) || !delay.SleepFor(ctx, workerRetryDelay) {
			return fmt.Errorf("node %s: %w", n.Name, err)
		}
		if time.Now().After(nextLogTime) {
			nextLogTime = time.Now().Add(workerLogInterval)
			slog.Warn("waiting for a node", "node", n.Name, "address", n.address, "error", err)
		}
	}
}

// stopWorker cannot fail the restore, which is complete.
func (n *newNode) stopWorker(ctx context.Context) error {
	if err := n.client.StopWorker(ctx); err != nil {
		slog.Warn("stop this node's 'quorate backup restore-node' yourself", "node", n.Name, "error", err)
	}
	return nil
}

// finishNode completes the data directory of node.
func (nodes newNodes) finishNode(ctx context.Context, node *config.Node, cut *backup.Cut, step *backuppb.FinishStep) error {
	target := &nodes[node.ID-1].Target
	if hosted := node.Cluster.ListHostedGroups(node.ID); !slices.Equal(hosted, target.Groups) {
		return fmt.Errorf("its config hosts the groups %v, expected %v", hosted, target.Groups)
	}
	return cut.FinishTarget(ctx, target, step)
}
