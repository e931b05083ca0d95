// Package rolling restarts a cluster's nodes while it serves, and completes upgrades.
package rolling

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	pollInterval = 100 * time.Millisecond
	// probeTimeout bounds one look at a node, retries included.
	probeTimeout = 2 * time.Second
)

// Client is the part of client.Client that a restart uses.
type Client interface {
	GetStatus(ctx context.Context) (*client.Status, error)
	GetStatusFromNode(ctx context.Context, nodeURL string) (*client.Status, error)
	GetProcess(ctx context.Context, nodeURL string) (*client.Process, error)
	CheckRestart(ctx context.Context, nodeURL string) error
	RestartProcess(ctx context.Context, nodeURL, processID string) error
}

// Restarter restarts nodes.
type Restarter struct {
	Client Client
	// NodeTimeout bounds each wait: for a spare voter, and for a restarted node to be ready.
	NodeTimeout time.Duration
	// Concurrency bounds the nodes that restart at once. 0 selects an eighth of the cluster, and at least 1.
	Concurrency int
	// ReportProgress is called concurrently.
	ReportProgress func(message string)
}

// attemptRestart restarts a node if each of its groups has a spare voter, and waits until it is ready.
func (r *Restarter) attemptRestart(ctx context.Context, attempt *restart) {
	if attempt.refusal = r.checkRestart(ctx, attempt); attempt.refusal == nil {
		attempt.err = r.restartProcess(ctx, attempt.node, attempt.processID)
		return
	}
	if attempt.firstRefusalTime.IsZero() && isRetryable(attempt.refusal) {
		attempt.firstRefusalTime = time.Now()
		r.ReportProgress(fmt.Sprintf("Waiting until %s may restart: %v", attempt.node.ID, attempt.refusal))
	}
	attempt.err = r.waitForRetry(ctx, attempt.firstRefusalTime, attempt.refusal)
}

// checkRestart precedes the node's own check, to keep refused attempts out of the audit trail.
func (r *Restarter) checkRestart(ctx context.Context, attempt *restart) error {
	if attempt.processID == "" {
		process, err := getProcess(ctx, r.Client, attempt.node)
		if err != nil {
			return err
		}
		attempt.processID = process.ProcessID
	}
	return r.Client.CheckRestart(ctx, attempt.node.URL)
}

func (r *Restarter) restartProcess(ctx context.Context, node client.NodeStatus, processID string) error {
	// A request without an answer may have stopped the node, so its groups stay reserved while it is repeated.
	if err := r.waitUntil(ctx, func() error { return r.Client.RestartProcess(ctx, node.URL, processID) }); err != nil {
		return err
	}
	start := time.Now()
	return r.waitUntil(ctx, func() error {
		current, err := getProcess(ctx, r.Client, node)
		if err != nil {
			return err
		}
		if current.ProcessID == processID || !current.Ready {
			return fmt.Errorf("%s is not ready after its restart", node.ID)
		}
		r.ReportProgress(fmt.Sprintf("Restarted %s in %s: build %s.", node.ID, time.Since(start).Round(pollInterval), current.Build))
		return nil
	})
}

// getStatus prefers the node at nodeURL, which may be empty. Each other node would cost every leader two TLS handshakes.
func (r *Restarter) getStatus(ctx context.Context, nodeURL string) (status *client.Status, usedURL string, err error) {
	if nodeURL != "" {
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		if status, err = r.Client.GetStatusFromNode(probeCtx, nodeURL); err == nil {
			return status, nodeURL, nil
		}
	}
	status, err = r.Client.GetStatus(ctx)
	return status, "", err
}

func getProcess(ctx context.Context, clusterClient Client, node client.NodeStatus) (*client.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	process, err := clusterClient.GetProcess(ctx, node.URL)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node.ID, err)
	}
	return process, nil
}

func isRetryable(err error) bool {
	failure, isAnswer := errors.AsType[*client.Error](err)
	return !isAnswer || failure.Code.IsRetryable()
}

// waitUntil repeats attempt while its failure can pass.
func (r *Restarter) waitUntil(ctx context.Context, attempt func() error) error {
	for start := time.Now(); ; {
		err := attempt()
		if err == nil {
			return nil
		}
		if err := r.waitForRetry(ctx, start, err); err != nil {
			return err
		}
	}
}

// waitForRetry returns nil once an attempt that has failed since start, last with cause, should be repeated.
func (r *Restarter) waitForRetry(ctx context.Context, start time.Time, cause error) error {
	switch {
	case !isRetryable(cause):
		return cause
	case time.Since(start) > r.NodeTimeout:
		return fmt.Errorf("timeout after %s: %w", r.NodeTimeout, cause)
	}
	delay.SleepFor(ctx, pollInterval)
	return context.Cause(ctx)
}

// ListMembers returns the nodes that have not been removed, as the control group confirms them.
func ListMembers(ctx context.Context, clusterClient *client.Client) (members []client.NodeStatus, err error) {
	list, err := clusterClient.ListConfirmedNodes(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range list.Nodes {
		if node.State != client.NodeRemoved {
			members = append(members, client.NodeStatus{ID: node.ID, URL: node.URL, Liveness: node.Liveness})
		}
	}
	return members, nil
}

// FinalizeUpgrade moves the cluster to the newest protocol version that every node implements. All must answer.
func FinalizeUpgrade(ctx context.Context, clusterClient *client.Client) (previous, current uint32, err error) {
	members, err := ListMembers(ctx, clusterClient)
	if err != nil {
		return 0, 0, err
	}
	current = math.MaxUint32
	for _, node := range members {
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
