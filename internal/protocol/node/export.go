package node

import (
	"encoding/json"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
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
		FindRecorder: func(id group.ID) *export.Recorder {
			if hosted := n.findHosted(id); hosted != nil {
				return hosted.recorder
			}
			return nil
		},
		Describe: func() (*backuppb.ExportResponse, error) {
			cluster := *n.config.Cluster
			cluster.DedupRetention = max(cluster.DedupRetention, config.Duration(n.gossiper.getPeerRetention()))
			clusterConfig, err := json.Marshal(&cluster)
			return &backuppb.ExportResponse{ClusterConfig: clusterConfig, ClusterDescription: wire.Marshal(n.Describe())}, err
		},
	})
}

// attachRecorder requires that the replica has not started.
func (h *hostedGroup) attachRecorder(applyLoop loop.Loop, state *storage.State) {
	recorderConfig := export.RecorderConfig{Loop: applyLoop, State: state, Replica: h.replica}
	if h.partition != nil {
		recorderConfig.GetPartitionStatus = h.partition.GetMachineStatus
	}
	h.recorder = export.NewRecorder(recorderConfig)
	h.replica.SetObserver(h.recorder)
}
