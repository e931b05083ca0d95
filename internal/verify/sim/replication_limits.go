package sim

// From firstCombinedSeed on, seeds vary the two limits of replication that the small entries of a simulation would never reach.

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

const (
	// smallChunkBytes splits a snapshot into many messages. largeChunkBytes gives an append the limit that it has in production.
	smallChunkBytes, largeChunkBytes = 4 << 10, 256 << 10

	counterLargeAppend = "outcome.append_above_4_kib"
)

type replicationLimits struct {
	// chunkBytes bounds a message of a snapshot, and an append of several entries.
	chunkBytes int
	// fullMemoryRate is the probability that a replica finds no memory to execute an entry before its commit.
	fullMemoryRate float64
}

func getReplicationLimits(seed uint64) replicationLimits {
	if seed < firstCombinedSeed {
		return replicationLimits{chunkBytes: smallChunkBytes}
	}
	random := rand.New(rand.NewPCG(seed, largeChunkBytes))
	return replicationLimits{drawElement(random, smallChunkBytes, largeChunkBytes), drawElement(random, 0, 0.02, 0.25, 0.9)}
}

func (m *machine) isEntryMemoryFull() bool {
	return m.simulation.drawChance(m.simulation.replicationLimits.fullMemoryRate)
}

func (m *machine) countLargeAppend(message network.Message) {
	if message.Kind != network.KindReplica || len(message.Payload) <= 2*smallChunkBytes {
		return
	}
	envelope := &replicapb.Envelope{}
	if envelope.UnmarshalVTUnsafe(message.Payload) == nil && raftpb.MessageType(envelope.Raft.GetType()) == raftpb.MsgApp && len(envelope.Raft.GetEntries()) > 1 {
		m.simulation.counts[counterLargeAppend]++
	}
}
