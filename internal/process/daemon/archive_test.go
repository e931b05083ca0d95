package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/bootstrap"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
)

func TestNewClusterRefusesAnArchiveInUse(t *testing.T) {
	location := blobtest.NewDirectory(t)
	startNodes(createNodes(t, 1, func(node *config.Node) { node.Archive.BlobStore = location })...)
	identityPath := filepath.Join(location.URL, "ledger", "identity")
	expectedIdentity, err := os.ReadFile(identityPath)
	require.NoError(t, err)
	for _, keyFile := range []string{location.KeyFile, blobtest.NewDirectory(t).KeyFile} {
		second := createNodes(t, 1, func(node *config.Node) { node.Archive.URL, node.Archive.KeyFile = location.URL, keyFile })
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		require.ErrorContains(t, second[0].run(ctx), "expected an empty location for a new cluster")
		cancel()
		identity, err := os.ReadFile(identityPath)
		require.NoError(t, err)
		require.Equal(t, expectedIdentity, identity)
	}
}

func TestOneEmptyMountPointDoesNotBecomeAnArchive(t *testing.T) {
	location, mountPath := blobtest.NewDirectory(t), filepath.Join(t.TempDir(), "mount")
	require.NoError(t, os.Mkdir(mountPath, 0o700))
	startNodes(createNodes(t, 3, func(node *config.Node) {
		if node.Archive.BlobStore = location; node.ID == 1 {
			node.Archive.URL = mountPath
		}
	})...)
	require.NoDirExists(t, filepath.Join(mountPath, "ledger"))

	// The node may create the directory again between the two calls.
	require.Eventually(t, func() bool {
		return errors.Join(os.RemoveAll(mountPath), os.Symlink(location.URL, mountPath)) == nil
	}, testTimeout, time.Millisecond)
	archive := ledger.NewArchiveAt(blobtest.Open(t, location))
	require.Eventually(t, func() bool { return archive.CheckBegun(t.Context(), 2) == nil }, testTimeout, pollInterval)
}

func TestFailedFirstStartKeepsItsBootstrapMarker(t *testing.T) {
	location := blobtest.NewDirectory(t)
	nodes := createNodes(t, 3, func(node *config.Node) {
		node.Archive.BlobStore = location
		node.Cluster.ControlReplicas, node.Cluster.PartitionReplicas = []group.NodeID{2}, [][]group.NodeID{{2}, {3}}
	})
	listener, err := net.Listen("tcp", strings.TrimPrefix(nodes[0].URL, "http://"))
	require.NoError(t, err)
	require.ErrorContains(t, nodes[0].run(t.Context()), "in use")
	require.NoError(t, listener.Close())
	startNodes(nodes[1:]...)
	archive := ledger.NewArchiveAt(blobtest.Open(t, location))
	require.Eventually(t, func() bool { return archive.CheckBegun(t.Context(), 2) == nil }, testTimeout, pollInterval)
	node, err := config.LoadNode(nodes[0].ConfigPath)
	require.NoError(t, err)
	require.NoError(t, bootstrap.RemoveRestoredMarker(t.Context(), nodes[0].ConfigPath, node, slog.Default()))
	require.FileExists(t, provision.GetBootstrapMarkerPath(nodes[0].ConfigPath))
}
