package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

func TestWriteOnlyNodeThatMissedARotationStoresNothing(t *testing.T) {
	c := startChainTest(t)
	c.isWriteOnly = true
	var askedNode group.NodeID
	var firstKeyIDs, otherKeyIDs []string
	firstNodeWriteCount, isFirstNodeSilent := 0, false
	c.backups.ListKeyIDs = func() ([]string, error) {
		if askedNode == 1 {
			return firstKeyIDs, nil
		}
		return otherKeyIDs, nil
	}
	c.beforeStep = func(node group.NodeID, request *backuppb.ExportRequest) error {
		askedNode = node
		if node == 1 && (request.Step == backuppb.ExportRequest_STEP_STORE_PART || request.Step == backuppb.ExportRequest_STEP_WRITE_OBJECT) {
			firstNodeWriteCount++
		} else if node == 1 && isFirstNodeSilent && request.Step == backuppb.ExportRequest_STEP_GET_CHAIN {
			return blobstore.ErrTimeout
		}
		return nil
	}
	for index, test := range []struct {
		first, others, expectedWriterKeyIDs []string
		isSilent, isBarred                  bool
	}{
		{first: []string{"a"}, others: []string{"b", "a"}, expectedWriterKeyIDs: []string{"a", "b"}},
		{first: []string{"a"}, others: []string{"b", "a"}, expectedWriterKeyIDs: []string{"a", "b"}},
		{first: []string{"a"}, others: []string{"b", "a"}, expectedWriterKeyIDs: []string{"b"}, isSilent: true},
		{first: []string{"a"}, others: []string{"b"}, expectedWriterKeyIDs: []string{"b"}, isBarred: true},
		{first: []string{"a"}, others: []string{"b"}, expectedWriterKeyIDs: []string{"b"}, isSilent: true, isBarred: true},
		{first: []string{"a", "b"}, others: []string{"b"}, expectedWriterKeyIDs: []string{"a", "b"}},
		// Old disks remember no later key.
		{first: []string{"c"}, others: []string{"c"}, expectedWriterKeyIDs: []string{"c"}},
	} {
		firstKeyIDs, otherKeyIDs, isFirstNodeSilent, firstNodeWriteCount = test.first, test.others, test.isSilent, 0
		require.Equal(t, test.expectedWriterKeyIDs, c.requireBackup(backup.CreateOptions{}).WriterKeyIds, index)
		if test.isBarred || !test.isSilent {
			require.Equal(t, test.isBarred, firstNodeWriteCount == 0, index)
		}
	}
	firstKeyIDs, otherKeyIDs = []string{"a"}, []string{"b", "a"}
	_, err := c.tryBackup(backup.CreateOptions{})
	require.ErrorIs(t, err, blobstore.ErrOutdatedKeyFile)
}
