package daemon

import (
	"errors"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker/markerfile"
)

// GetRestartMarkerPath returns the file of node's restart marker, given this process's user and environment.
func GetRestartMarkerPath(node *config.Node) string {
	return markerfile.GetPath(markerfile.GetDirectory(), node.Cluster.ID, node.ID)
}

// openRestartMarker leaves i.restartMarker nil if the machine cannot keep one, which costs availability only.
func (i *instance) openRestartMarker() (closeMarker func()) {
	var file *markerfile.File
	path := GetRestartMarkerPath(i.config)
	if err := markerfile.RecordPath(i.getStatePath()+".marker-path", path); err != nil {
		i.logger.Warn("cannot record the restart marker's path; keep its directory unchanged", "error", err)
	}
	err := errors.New("the boot has no ID")
	if bootID := readBootID(); bootID != "" {
		file, err = markerfile.Open(path, bootID, i.config.Cluster.GetTotalPartitionCount())
	}
	if err != nil {
		i.logger.Warn("running without a restart marker; the replicas will rejoin after a restart", "error", err)
		return func() {}
	}
	i.restartMarker = file.Marker
	return func() { _ = file.Close() } // The mapping is shared, so nothing is left to write.
}
