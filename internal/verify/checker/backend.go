package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// forwardedShare of the workload's attempts go to a random node instead of the leader.
	forwardedShare = 0.25
	pollInterval   = 50 * time.Millisecond
)

// recordingBackend is a workload.Backend that makes one attempt for each Send,
// over the streaming protocol, and records everything that it sees.
type recordingBackend struct {
	cluster  *localcluster.Cluster
	recorder *recorder
	// routingClient sends to leaders, and nodeClients[i] only to node i.
	routingClient *client.Client
	nodeClients   []*client.Client
	// replicas holds the nodes of each partition.
	replicas atomic.Pointer[[][]*localcluster.Node]
}

// connect creates the clients. Call close even if it fails.
func (b *recordingBackend) connect(ctx context.Context, config client.Config) (err error) {
	config.DisableRetries = true
	if b.routingClient, err = client.New(config); err != nil {
		return err
	}
	err = b.routingClient.Connect(ctx)
	for _, node := range b.cluster.Nodes {
		config.URLs, config.DisableDirectRouting = []string{node.URL}, true
		nodeClient, createErr := client.New(config)
		if createErr != nil {
			return createErr
		}
		b.nodeClients = append(b.nodeClients, nodeClient)
		err = errors.Join(err, nodeClient.Connect(ctx))
	}
	return err
}

func (b *recordingBackend) readReplicas(ctx context.Context) error {
	status, err := b.cluster.Client.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("get the cluster's status: %w", err)
	}
	replicas := make([][]*localcluster.Node, len(status.Partitions))
	for index, partition := range status.Partitions {
		if len(partition.Replicas) == 0 {
			return fmt.Errorf("the status lists no replica of partition %d: %s", index, partition.Error)
		}
		for _, name := range partition.Replicas {
			node := b.cluster.GetNode(name)
			if node == nil {
				return fmt.Errorf("partition %d has a replica on %s, which the cluster file does not list", index, name)
			}
			replicas[index] = append(replicas[index], node)
		}
	}
	b.replicas.Store(&replicas)
	return nil
}

func (b *recordingBackend) getReplicas() [][]*localcluster.Node { return *b.replicas.Load() }

func (b *recordingBackend) drawReplica(partition int) *localcluster.Node {
	nodes := b.getReplicas()[partition]
	return nodes[rand.IntN(len(nodes))]
}

func (b *recordingBackend) close() {
	for _, closed := range appendPresent(b.nodeClients, b.routingClient) {
		closed.Close()
	}
}

// GetPlacement implements workload.Backend.
func (b *recordingBackend) GetPlacement() workload.Placement {
	getPartition := func(entityID string) (int, error) {
		return b.routingClient.GetPartition(context.Background(), entityID)
	}
	return workload.Placement{PartitionCount: b.cluster.PartitionCount, GetPartition: getPartition}
}

// NewCommandID implements workload.Backend.
func (b *recordingBackend) NewCommandID() client.CommandID { return b.routingClient.NewCommandID() }

// Send implements workload.Backend.
func (b *recordingBackend) Send(ctx context.Context, request workload.Request, done func(workload.Answer, error)) {
	attempt := &Attempt{CommandID: request.ID, Handler: request.Handler, Request: request.Body, Start: b.recorder.getElapsed()}
	sender := b.routingClient
	if rand.Float64() < forwardedShare {
		nodeIndex := rand.IntN(len(b.nodeClients))
		sender, attempt.Node = b.nodeClients[nodeIndex], b.cluster.Nodes[nodeIndex].Name
	}
	handleResult := func(result *client.Result, err error) {
		answer, err := fillAttempt(attempt, result, err)
		b.recorder.finishAttempt(attempt)
		done(answer, err)
	}
	if attempt.isRead() {
		sender.QueryAsync(ctx, client.Query{Module: workload.ModuleName, Name: request.Handler, Request: request.Body}, handleResult)
	} else {
		sender.SubmitAsync(ctx, client.Command{ID: request.ID, Module: workload.ModuleName, Name: request.Handler, Request: request.Body}, handleResult)
	}
}

func fillAttempt(attempt *Attempt, result *client.Result, err error) (workload.Answer, error) {
	if err != nil {
		attempt.Code, attempt.Message = client.GetCode(err), err.Error()
		return workload.Answer{}, err
	}
	attempt.Receipt, attempt.IsReplayed = result.Receipt, result.Replayed
	if result.Rejection != nil {
		attempt.Rejection = result.Rejection.Code
	} else {
		attempt.Result, err = result.GetJSON()
	}
	return workload.Answer{Receipt: result.Receipt, HomeSequence: result.HomeSequence, Rejection: attempt.Rejection, Result: result}, err
}

// VerifyProof implements workload.Backend. It only records the proof; Check verifies it.
func (b *recordingBackend) VerifyProof(ctx context.Context, receipt client.Receipt) error {
	proof, err := b.cluster.Client.GetProof(ctx, receipt)
	if err != nil {
		return fmt.Errorf("get the proof of leaf %d on partition %d: %w", receipt.LeafIndex, receipt.Partition, err)
	}
	appendRecord(b.recorder, &b.recorder.history.Proofs, &ProofRecord{Receipt: receipt, Proof: *proof})
	return nil
}

// ReadRoots implements workload.Backend. Every replica must answer. A failure refreshes the list of replicas, since one may have moved.
func (b *recordingBackend) ReadRoots(ctx context.Context, partition int, treeSize uint64) (map[string]client.Hash, error) {
	roots, greatestSize := map[string]client.Hash{}, treeSize
	err := retryUntilRecovered(ctx, func() error {
		for _, node := range b.getReplicas()[partition] {
			if _, isRead := roots[node.Name]; isRead {
				continue
			}
			root, err := b.cluster.Client.GetRoot(ctx, node.URL, partition, treeSize)
			if err != nil {
				err = fmt.Errorf("read the root of partition %d at tree size %d on %s: %w", partition, treeSize, node.Name, err)
				return errors.Join(err, b.readReplicas(ctx))
			}
			appendRecord(b.recorder, &b.recorder.history.Roots, &RootRecord{Node: node.Name, Partition: partition, Root: root})
			roots[node.Name], greatestSize = root.AuditRoot, max(greatestSize, root.TreeSize)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if treeSize == 0 && greatestSize != 0 {
		return b.ReadRoots(ctx, partition, greatestSize)
	}
	return roots, nil
}

// retryUntilRecovered calls action until it succeeds, for at most recoveryTimeout.
func retryUntilRecovered(ctx context.Context, action func() error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		if err := action(); err == nil || time.Now().After(deadline) || !delay.SleepFor(ctx, pollInterval) {
			return err
		}
	}
}
