package partition

import (
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/wire"
)

// commandCounters counts the commands that this replica has answered.
type commandCounters struct {
	// latencyCounts belongs to the apply loop.
	latencyCounts [wire.LatencyBucketCount]uint64
	errorCount    atomic.Uint64
}

// countAnswer runs on the apply loop.
func (p *Partition) countAnswer(r *request, code wire.Code) {
	if code == wire.Code_CODE_OK && r.GetCommand() != nil {
		p.counters.latencyCounts[wire.GetLatencyBucket(p.loop.GetElapsed()-r.arrival)]++
	} else if code != wire.Code_CODE_OK && code != wire.Code_CODE_NOT_LEADER {
		p.countError(r.Request)
	}
}

// countError is safe for concurrent use.
func (p *Partition) countError(message *wire.Request) {
	if message.GetCommand() != nil {
		p.counters.errorCount.Add(1)
	}
}

func (p *Partition) describeActivity(machine *core.Machine) *wire.PartitionActivity {
	counters := &p.counters
	holders, holderCount := machine.ListLockHolders()
	return &wire.PartitionActivity{
		Node: uint32(p.config.NodeID), LatencyCounts: slices.Clone(counters.latencyCounts[:]), ErrorCount: counters.errorCount.Load(),
		LockHolders: holders, LockHolderCount: uint64(holderCount),
	}
}

func (p *Partition) serveEffectTrace(r *request, operation *wire.TraceEffectsRequest) {
	p.runWhenCurrent(r, func() {
		tree := p.machine.GetTree()
		if leafCount := p.outputs.committed.TreeSize; operation.LeafIndex >= leafCount {
			p.refuse(r, wire.Code_CODE_NOT_FOUND, "leaf_index is %d, but partition %d has %d leaves",
				operation.LeafIndex, p.config.ID, leafCount)
			return
		}
		trace := &wire.EffectTrace{Intents: p.machine.ListLeafIntents(operation.LeafIndex), TreeSize: tree.GetSize()}
		if !p.checkMachine() {
			return
		}
		p.answerFromTree(r, audit.NewArchived(), func() (*wire.Response, error) {
			isDone, err := tree.AdvanceEffectTrace(operation, trace)
			// A slow archive shortens the page, which would otherwise time out on every retry.
			if err != nil || !isDone && p.loop.GetElapsed()-r.arrival < requestTimeout/4 {
				return nil, err
			}
			return &wire.Response{Detail: &wire.Response_EffectTrace{EffectTrace: trace}}, nil
		})
	})
}
