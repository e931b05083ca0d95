package node

import (
	"github.com/nivara-health/quorate/internal/protocol/partition/changefeed"
	"github.com/nivara-health/quorate/internal/protocol/replica"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

func (n *Node) createExportSource(state *storage.State, owner *replica.Replica) *changefeed.ExportSource {
	return &changefeed.ExportSource{
		Loop: n.exportLoop, CompareState: owner.CompareState,
		NewSnapshot: func() (changefeed.Snapshot, uint64, error) {
			snapshot, err := state.NewSnapshot()
			if err != nil {
				return nil, 0, err
			}
			return snapshot, snapshot.Position.Index, nil
		},
	}
}
