package osdisk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPebbleErrorsOmitKeys(t *testing.T) {
	file, err := vfs.NewMem().Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{Comparer: pebble.DefaultComparer})
	defer writer.Close()
	require.NoError(t, writer.Set([]byte("member:r01/M2"), nil))
	err = writer.Set([]byte("member:r01/M1"), nil)
	require.ErrorContains(t, err, "r01/M1")

	classified := classifyError(err)
	require.ErrorIs(t, classified, err)
	require.ErrorContains(t, classified, "increasing order")
	require.NotContains(t, classified.Error(), "r01")
}
