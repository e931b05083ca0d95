// Package rolling restarts a cluster's nodes one at a time, and completes upgrades.
package rolling

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/delay"
)

const (
	pollInterval = 100 * time.Millisecond
	// probeTimeout bounds one look at a node, retries included.
	probeTimeout = 2 * time.Second
)

// Restarter restarts nodes.
type Restarter struct {
	Client *client.Client
	// NodeTimeout bounds each wait: for a spare voter, and for a restarted node to be ready.
	NodeTimeout    time.Duration
	ReportProgress func(message string)
}

// RestartNode waits until every group of node has a spare voter, restarts it, and waits until it is ready.
func (r *Restarter) RestartNode(ctx context.Context, node client.NodeStatus) error {
	var previous *client.Process
	err := r.waitUntil(ctx, node.ID+" may restart", func(ctx context.Context) (err error) {
		if previous == nil {
			if previous, err = getProcess(ctx, r.Client, node); err != nil {
				return err
			}
		}
		// The node repeats this check. Asking first keeps refused attempts out of the audit trail.
		if err := r.Client.CheckRestart(ctx, node.URL); err != nil {
			return err
		}
		return r.Client.RestartProcess(ctx, node.URL, previous.ProcessID)
	})
	if err != nil {
		return err
	}
	start := time.Now()
	return r.waitUntil(ctx, "", func(ctx context.Context) error {
		current, err := getProcess(ctx, r.Client, node)
		if err != nil {
			return err
		}
		if current.ProcessID == previous.ProcessID || !current.Ready {
			return fmt.Errorf("%s is not ready after its restart", node.ID)
		}
		r.ReportProgress(fmt.Sprintf("Restarted %s in %s: build %s.", node.ID, time.Since(start).Round(pollInterval), current.Build))
		return nil
	})
}

func getProcess(ctx context.Context, clusterClient *client.Client, node client.NodeStatus) (*client.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	process, err := clusterClient.GetProcess(ctx, node.URL)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node.ID, err)
	}
	return process, nil
}

// waitUntil repeats attempt while its failure can pass. It reports the first failure unless condition is empty.
func (r *Restarter) waitUntil(ctx context.Context, condition string, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(r.NodeTimeout); ; condition = "" {
		err := attempt(ctx)
		if failure, isAnswer := errors.AsType[*client.Error](err); err == nil || isAnswer && !failure.Code.IsRetryable() {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %s: %w", r.NodeTimeout, err)
		}
		if condition != "" {
			r.ReportProgress(fmt.Sprintf("Waiting until %s: %v", condition, err))
		}
		if !delay.SleepFor(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
}

// FinalizeUpgrade moves the cluster to the newest protocol version that every node implements. All must answer.
func FinalizeUpgrade(ctx context.Context, clusterClient *client.Client) (previous, current uint32, err error) {
	status, err := clusterClient.GetStatus(ctx)
	if err != nil {
		return 0, 0, err
	}
	current = math.MaxUint32
	for _, node := range status.Nodes {
		process, err := getProcess(ctx, clusterClient, node)
		if err != nil {
			return 0, 0, fmt.Errorf("every node must answer, so start or remove it: %w", err)
		}
		previous, current = max(previous, process.ProtocolVersion), min(current, process.NewestProtocolVersion)
	}
	if current <= previous {
		return previous, previous, nil
	}
	return previous, current, clusterClient.RaiseProtocolVersion(ctx, current)
}
