package client_test

import (
	"sync"
	"testing"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// startBenchmarkNode starts a node that answers at once, with a 64-partition
// session token that changes every 16 commands.
func startBenchmarkNode(b *testing.B) *client.Client {
	cluster := servertest.StartCluster(b, 1)
	node, hash := cluster.Nodes[0], schematest.GetCodeHash(0)
	var tokens [64][]byte
	for index := range tokens {
		var vector session.Vector
		for partition := range group.ID(64) {
			vector = append(vector, session.Position{Partition: partition, Epoch: servertest.Epoch + uint64(partition)<<30, Index: uint64(1e6 + index)})
		}
		tokens[index] = vector.Encode()
	}
	node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		logIndex := uint64(node.RequestCount.Load() / 16)
		respond(&wire.Response{
			Result: request.GetCommand().Payload, CodeHash: hash, SessionToken: tokens[logIndex%64], LeaderNode: 1,
			Receipt: &wire.Receipt{CommandId: request.GetCommand().Id, LogIndex: logIndex, AuditRoot: hash, CodeHash: hash},
		})
	})
	b.ReportAllocs()
	return newClient(b, cluster, client.Config{MaxInFlight: 2048})
}

// The benchmarks include the server's half of the stream.
func BenchmarkSubmitAsync(b *testing.B) {
	connection, command := startBenchmarkNode(b), sampleCommand
	command.Request = []byte(schematest.ClaimJSON)
	var unfinished sync.WaitGroup
	done := func(_ *client.Result, err error) {
		if err != nil {
			b.Error(err)
		}
		unfinished.Done()
	}
	unfinished.Add(b.N)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			connection.SubmitAsync(b.Context(), command, done)
		}
	})
	unfinished.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
}

func BenchmarkSubmit(b *testing.B) {
	connection := startBenchmarkNode(b)
	for b.Loop() {
		if _, err := connection.Submit(b.Context(), sampleCommand); err != nil {
			b.Fatal(err)
		}
	}
}
