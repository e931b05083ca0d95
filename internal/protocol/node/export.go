package node

import (
	"encoding/json"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// Export performs one step of a backup on this node's own replica. It calls
// respond once, from any goroutine, unless the process stops.
func (n *Node) Export(request *backuppb.ExportRequest, respond func(*backuppb.ExportResponse)) {
	n.exports.Handle(request, respond)
}

func (n *Node) createExportService() *export.Service {
	n.exportLoop = n.config.Runtime.NewLoop("export")
	return export.NewService(export.Config{
		Loop: n.exportLoop, BlockBytes: n.config.SnapshotChunkBytes,
		GetProtocolVersion: n.GetProtocolVersion, Store: n.config.Store, Location: n.config.Backups,
		FindRecorder: func(id group.ID) *export.Recorder {
			if hosted := n.directory.FindHosted(id); hosted != nil {
				return hosted.Recorder
			}
			return nil
		},
		Describe: func() (*backuppb.ExportResponse, error) {
			cluster := *n.config.Cluster
			cluster.DedupRetention = max(cluster.DedupRetention, config.Duration(n.gossiper.GetPeerRetention()))
			clusterConfig, err := json.Marshal(&cluster)
			return &backuppb.ExportResponse{ClusterConfig: clusterConfig, ClusterDescription: wire.Marshal(n.Describe())}, err
		},
	})
}

// attachRecorder requires that the replica has not started.
func attachRecorder(h *directory.Hosted, applyLoop loop.Loop, state *storage.State) {
	recorderConfig := export.RecorderConfig{Loop: applyLoop, State: state, Replica: h.Replica}
	if h.Partition != nil {
		recorderConfig.GetPartitionStatus = h.Partition.GetMachineStatus
	}
	h.Recorder = export.NewRecorder(recorderConfig)
	h.Replica.SetObserver(h.Recorder)
}
