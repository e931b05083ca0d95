package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	environmentSampleCount = 200
	fsyncBlockBytes        = 4096
)

// Environment describes the machine and the cluster of a run.
type Environment struct {
	CPUModel string `json:"cpu_model"`
	// Build is the nodes' version, and whether they use cgo.
	Build string `json:"build"`
	// GeneratorCPUCount is the number of CPUs that this process may use.
	GeneratorCPUCount int `json:"generator_cpus"`
	// NodeCPUs is empty unless the run pinned the nodes.
	NodeCPUs       []int  `json:"node_cpus,omitempty"`
	Platform       string `json:"platform"`
	NodeCount      int    `json:"nodes"`
	PartitionCount int    `json:"partitions"`
	ReplicaCount   int    `json:"replicas"`
	// Fsync is the time to overwrite and sync one block beside the first node's
	// data directory, with one writer. Its count is 0 if that directory is not writable.
	Fsync Latency `json:"fsync"`
	// RoundTrip is the time of GET /healthz on an open connection.
	RoundTrip Latency `json:"round_trip"`

	// isDeliveryPaused is set if every partition's payouts were paused before the run.
	isDeliveryPaused bool
}

func (h *Harness) measureEnvironment(ctx context.Context) (Environment, error) {
	status, err := h.Client.GetStatus(ctx)
	if err != nil {
		return Environment{}, fmt.Errorf("get the cluster's status: %w", err)
	}
	environment := Environment{
		CPUModel:          cmp.Or(readCPUModel(), "unknown CPU"),
		GeneratorCPUCount: runtime.NumCPU(),
		NodeCPUs:          h.options.LocalCluster.NodeCPUs,
		Platform:          fmt.Sprintf("%s/%s, %s", runtime.GOOS, runtime.GOARCH, runtime.Version()),
		NodeCount:         len(status.Nodes),
		PartitionCount:    len(status.Partitions),
		ReplicaCount:      len(status.Partitions[0].Replicas),
	}
	environment.isDeliveryPaused = !slices.ContainsFunc(status.Partitions, func(partition client.PartitionStatus) bool {
		return !slices.ContainsFunc(partition.Outboxes, func(outbox client.Outbox) bool {
			return outbox.Gateway == localcluster.DefaultGatewayName && outbox.Paused
		})
	})
	if environment.Fsync, err = measureFsync(filepath.Dir(h.ClusterFile.Nodes[0].DataDirectory)); err != nil {
		h.options.ReportProgress("Cannot measure the fsync time: " + err.Error())
	}
	for _, node := range status.Nodes {
		if node.ID == status.Node {
			if environment.Build, err = h.describeBuild(ctx, node.URL); err != nil {
				return environment, err
			}
			environment.RoundTrip, err = measureLatency(func() error { return h.fetchDocument(ctx, node.URL+"/healthz", nil) })
			return environment, err
		}
	}
	return environment, nil
}

func measureFsync(directory string) (latency Latency, err error) {
	file, err := os.CreateTemp(directory, ".fsync-")
	if err != nil {
		return Latency{}, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	block := make([]byte, fsyncBlockBytes)
	return measureLatency(func() error {
		_, err := file.WriteAt(block, 0)
		return errors.Join(err, file.Sync())
	})
}

// measureLatency times action, apart from its first call.
func measureLatency(action func() error) (Latency, error) {
	histogram := newLatencyHistogram()
	for sample := range environmentSampleCount + 1 {
		start := time.Now()
		if err := action(); err != nil {
			return Latency{}, err
		}
		if sample > 0 {
			histogram.recordLatency(time.Since(start))
		}
	}
	return histogram.summarizeLatency(), nil
}
