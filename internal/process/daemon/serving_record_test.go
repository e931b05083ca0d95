package daemon

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/successor"
)

func TestNewNodeOfARestoredClusterServesDuringAnArchiveOutage(t *testing.T) {
	location := blobtest.NewDirectory(t)
	nodes := createNodes(t, 3, func(node *config.Node) { node.Archive.BlobStore, node.Cluster.IsRestored = location, true })
	startNodes(nodes...)
	// Like an added node, this one has neither data nor the file of the record.
	added := nodes[2]
	added.stop()
	require.NoError(t, errors.Join(
		os.RemoveAll(added.DataDirectory), os.Remove(added.ConfigPath+successor.ServedSuffix), os.Rename(location.URL, location.URL+".hidden")))
	added.start()
	require.True(t, added.becomesReady(testTimeout))
	require.FileExists(t, added.ConfigPath+successor.ServedSuffix)
}
