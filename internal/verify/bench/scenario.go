package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	// fullPartitionCount is the default of the scenarios that compare affected with unaffected partitions.
	fullPartitionCount = 64
	// statusTimeout bounds a status request to one node.
	statusTimeout = 2 * time.Second
)

func requireLocalCluster(options *Options) error {
	if options.ClusterFile != nil {
		return errors.New("the scenario starts its own cluster, and cannot use an existing one")
	}
	// A resumed cluster would keep its placement, proxies' addresses and retention.
	if entries, _ := os.ReadDir(options.LocalCluster.Directory); len(entries) > 0 {
		return fmt.Errorf("the data directory %s has %d entries, expected a new or empty one", options.LocalCluster.Directory, len(entries))
	}
	return nil
}

// addNodeConfiguration applies configure to each node's config, after the edits that options already has.
func addNodeConfiguration(options *Options, configure func(*config.Node)) {
	previous := options.LocalCluster.ConfigureNode
	options.LocalCluster.ConfigureNode = func(node *config.Node) {
		if previous != nil {
			previous(node)
		}
		configure(node)
	}
}

func requirePositive[T int | time.Duration](name string, value T) error {
	if value <= 0 {
		return fmt.Errorf("%s is %v, expected a value above 0", name, value)
	}
	return nil
}

// sleepFor returns the cause of ctx if it ends first.
func sleepFor(ctx context.Context, duration time.Duration) error {
	delay.SleepFor(ctx, duration)
	return context.Cause(ctx)
}

// readReplicaStatus returns the partitions as the replicas on node see them, with or without a leader.
func (h *Harness) readReplicaStatus(ctx context.Context, node *localcluster.Node) ([]client.PartitionStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := h.Client.GetLocalStatus(ctx, node.URL)
	if err != nil {
		return nil, fmt.Errorf("get the status of %s: %w", node.Name, err)
	}
	return status.Partitions, nil
}

// waitUntilCurrent waits until every replica is up to date, so that one fault does not overlap the next.
func (h *Harness) waitUntilCurrent(ctx context.Context) error {
	for deadline := time.Now().Add(progressTimeout); time.Now().Before(deadline); time.Sleep(backlogPollInterval) {
		status, err := h.Client.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("get the cluster's status: %w", err)
		}
		isCurrent := true
		for _, partition := range status.Partitions {
			isCurrent = isCurrent && partition.Serving && len(partition.CurrentReplicas) == len(partition.Replicas)
		}
		if isCurrent {
			return nil
		}
	}
	return fmt.Errorf("a replica did not catch up within %s", progressTimeout)
}

func computeRatio(value, baseline float64) float64 {
	if baseline == 0 {
		return 0
	}
	return value / baseline
}
