package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	// catchUpTimeout bounds the wait for a replica to reach a tree size.
	catchUpTimeout  = 2 * time.Minute
	catchUpInterval = 50 * time.Millisecond
	// livenessTimeout is the time after which a node that gives no status counts as not running.
	livenessTimeout = 10 * time.Second
)

// clusterBackend is the Backend of a real cluster.
type clusterBackend struct {
	client *client.Client
	// topology is the status at creation; only its number of partitions is used.
	topology *client.Status
	// runningNodeURLs gives the URL of each node that answered when the roots of partition 0 were last read.
	runningNodeURLs map[string]string
	// placement is the status at that time, because replicas move.
	placement *client.Status
}

// NewClusterRun prepares a run that sends through clusterClient.
func NewClusterRun(ctx context.Context, clusterClient *client.Client, parameters Parameters) (*Run, error) {
	backend, err := NewClusterBackend(ctx, clusterClient)
	if err != nil {
		return nil, err
	}
	return NewRun(backend, parameters)
}

// NewClusterBackend connects clusterClient, and returns a Backend that sends through it.
func NewClusterBackend(ctx context.Context, clusterClient *client.Client) (Backend, error) {
	if err := clusterClient.Connect(ctx); err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	status, err := clusterClient.GetStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the cluster's status: %w", err)
	}
	return &clusterBackend{client: clusterClient, topology: status}, nil
}

// GetPlacement implements Backend.
func (b *clusterBackend) GetPlacement() Placement {
	return Placement{
		PartitionCount: len(b.topology.Partitions),
		// The client is connected, so this does not wait.
		GetPartition: func(entityID string) (int, error) { return b.client.GetPartition(context.Background(), entityID) },
	}
}

// NewCommandID implements Backend.
func (b *clusterBackend) NewCommandID() client.CommandID { return b.client.NewCommandID() }

// Send implements Backend.
func (b *clusterBackend) Send(ctx context.Context, request Request, done func(Answer, error)) {
	SendToModule(ctx, b.client, ModuleName, request, done)
}

// SendToModule is Backend.Send for a handler of module.
func SendToModule(ctx context.Context, sender *client.Client, module string, request Request, done func(Answer, error)) {
	convertResult := func(result *client.Result, err error) {
		if err != nil {
			done(Answer{}, err)
			return
		}
		answer := Answer{Receipt: result.Receipt, HomeSequence: result.HomeSequence, Result: result}
		if result.Rejection != nil {
			answer.Rejection = result.Rejection.Code
		}
		done(answer, nil)
	}
	if request.ID.IsZero() {
		sender.QueryAsync(ctx, client.Query{Module: module, Name: request.Handler, Request: request.Body}, convertResult)
		return
	}
	command := client.Command{ID: request.ID, Module: module, Name: request.Handler, Request: request.Body, IDStore: request.IDStore}
	command.BatchPriority = ctx.Value(batchPriorityKey{}) != nil
	sender.SubmitAsync(ctx, command, convertResult)
}

type batchPriorityKey struct{}

// WithBatchPriority returns a context under which a cluster's Backend sends commands with batch priority.
func WithBatchPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, batchPriorityKey{}, true)
}

// VerifyProof implements Backend.
func (b *clusterBackend) VerifyProof(ctx context.Context, receipt client.Receipt) error {
	return b.client.VerifyReceipt(ctx, receipt)
}

// ReadRoots implements Backend. It is not safe for concurrent use.
func (b *clusterBackend) ReadRoots(ctx context.Context, partition int, treeSize uint64) (map[string]client.Hash, error) {
	if b.runningNodeURLs == nil || (partition == 0 && treeSize == 0) {
		if err := b.findRunningNodes(ctx); err != nil {
			return nil, err
		}
	}
	replicas := slices.DeleteFunc(slices.Clone(b.placement.Partitions[partition].Replicas),
		func(node string) bool { return b.runningNodeURLs[node] == "" })
	if treeSize == 0 {
		for _, node := range replicas {
			root, err := b.waitForRoot(ctx, node, partition, 0)
			if err != nil {
				return nil, err
			}
			treeSize = max(treeSize, root.TreeSize)
		}
	}
	roots := map[string]client.Hash{}
	for _, node := range replicas {
		root, err := b.waitForRoot(ctx, node, partition, treeSize)
		if err != nil {
			return nil, err
		}
		roots[node] = root.AuditRoot
	}
	return roots, nil
}

func (b *clusterBackend) findRunningNodes(ctx context.Context) (err error) {
	if b.placement, err = b.client.GetStatus(ctx); err != nil {
		return fmt.Errorf("get the cluster's status: %w", err)
	}
	b.runningNodeURLs = map[string]string{}
	for _, node := range b.placement.Nodes {
		nodeContext, cancel := context.WithTimeout(ctx, livenessTimeout)
		if _, err := b.client.GetLocalStatus(nodeContext, node.URL); err == nil {
			b.runningNodeURLs[node.ID] = node.URL
		}
		cancel()
	}
	return nil
}

func (b *clusterBackend) waitForRoot(ctx context.Context, node string, partition int, treeSize uint64) (client.Root, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for {
		root, err := b.client.GetRoot(ctx, b.runningNodeURLs[node], partition, treeSize)
		if err == nil {
			return root, nil
		}
		if !delay.SleepFor(ctx, catchUpInterval) {
			return root, fmt.Errorf("read the root of partition %d at tree size %d on %s: %w", partition, treeSize, node, err)
		}
	}
}
