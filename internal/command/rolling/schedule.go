package rolling

// A node checks that each of its groups has a spare voter, but two nodes of one group
// could count each other. So only nodes that share no group restart at the same time.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
)

// defaultConcurrencyDivisor keeps the silent nodes below the fifth that counts as a mass outage.
const defaultConcurrencyDivisor = 8

type restart struct {
	node client.NodeStatus
	// processID is that of the process to stop; empty until the node has answered.
	processID string
	// firstRefusalTime is zero until the node has refused to restart.
	firstRefusalTime time.Time
	// refusal is why the last attempt must be repeated, and err why it has failed permanently.
	refusal, err error
}

// RestartNodes restarts nodes. After a failure it begins no other restart, and waits for those in progress.
func (r *Restarter) RestartNodes(ctx context.Context, nodes []client.NodeStatus) (err error) {
	var pending []*restart
	for _, node := range nodes {
		pending = append(pending, &restart{node: node})
	}
	running, results := map[string]bool{}, make(chan *restart, len(nodes))
	var statusURL string // A node that has already restarted.
	for hasRestarted := false; ; {
		if err == nil && len(pending) > 0 && len(results) == 0 {
			// Each attempt uses the current placement, since a replica can move while a node waits.
			var status *client.Status
			if status, statusURL, err = r.getStatus(ctx, statusURL); err == nil {
				concurrency := cmp.Or(r.Concurrency, max(len(status.Nodes)/defaultConcurrencyDivisor, 1))
				if !hasRestarted {
					concurrency = 1 // A binary or a config that cannot start then stops only one node.
				}
				pending = startRestarts(status, pending, running, concurrency, func(next *restart) {
					go func() {
						r.attemptRestart(ctx, next)
						results <- next
					}()
				})
			}
		}
		if len(running) == 0 {
			return err
		}
		ended := <-results
		delete(running, ended.node.ID)
		switch {
		case ended.err != nil:
			err = errors.Join(err, fmt.Errorf("restart %s (no further restart has begun): %w", ended.node.ID, ended.err))
		case ended.refusal != nil:
			pending = slices.Insert(pending, 0, ended)
		default:
			hasRestarted, statusURL = true, cmp.Or(statusURL, ended.node.URL)
		}
	}
}

// startRestarts calls start for the restarts that may begin, adds their nodes to running, and returns the others.
func startRestarts(status *client.Status, pending []*restart, running map[string]bool, concurrency int, start func(*restart)) []*restart {
	groups := []client.GroupStatus{status.Control}
	for _, partition := range status.Partitions {
		groups = append(groups, client.GroupStatus{Leader: partition.Leader, Replicas: slices.Concat(partition.Replicas, partition.CurrentReplicas)})
	}
	// A node that has refused keeps its turn. Leaders go last, so that their successors have already restarted.
	ranks := map[string]int{}
	for _, group := range groups {
		ranks[group.Leader] = 1
	}
	for _, candidate := range pending {
		if candidate.refusal != nil {
			ranks[candidate.node.ID] = -1
		}
	}
	slices.SortStableFunc(pending, func(a, b *restart) int { return cmp.Compare(ranks[a.node.ID], ranks[b.node.ID]) })
	return slices.DeleteFunc(pending, func(candidate *restart) bool {
		isShared := func(group client.GroupStatus) bool {
			return slices.Contains(group.Replicas, candidate.node.ID) && slices.ContainsFunc(group.Replicas, func(id string) bool { return running[id] })
		}
		if len(running) >= concurrency || slices.ContainsFunc(groups, isShared) {
			return false
		}
		running[candidate.node.ID] = true
		start(candidate)
		return true
	})
}
