package bench

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

func useOfflineState(t *testing.T, dataDirectory string, use func(*storage.State)) {
	device, err := osdisk.Open(dataDirectory, osdisk.Options{})
	require.NoError(t, err)
	defer device.Close()
	loops := systemloop.New()
	store, err := storage.Open(storage.Options{Disk: device, Runtime: loops})
	require.NoError(t, err)
	use(store.OpenOfflineState(0))
	loops.Stop()
	require.NoError(t, store.Close())
}

func TestOldRowsAreEqualOnAllReplicasAndKeepTheRealOnes(t *testing.T) {
	const realCount, copyCount = 100, 3000
	var hashes []uint64
	for _, copyCounts := range [][]int{{copyCount}, {2 * copyCount, copyCount}} {
		dataDirectory := t.TempDir()
		useOfflineState(t, dataDirectory, func(replica *storage.State) {
			for index := range realCount {
				key := fmt.Appendf(nil, "rmember:%d\x00claims\x00%d", index/2, index)
				replica.Set(key, state.AppendChecksummed(nil, key, fmt.Append(nil, index)))
			}
			replica.FinishEntry(storage.Position{Index: 5, Term: 1})
			replica.Flush(nil)
		})
		for _, count := range copyCounts {
			_, err := writeOldRows(dataDirectory, 1, count)
			require.NoError(t, err)
		}
		useOfflineState(t, dataDirectory, func(replica *storage.State) {
			checked, countsByIsCopy := state.ChecksumStore{Store: replica}, map[bool]int{}
			checked.Scan(nil, []byte{0xFF}, func(key, _ []byte) bool {
				countsByIsCopy[bytes.IndexByte(key, copySeparator) >= 0]++
				return true
			})
			require.Equal(t, map[bool]int{false: realCount, true: copyCount}, countsByIsCopy)
			require.Zero(t, checked.CorruptCount)
			require.EqualValues(t, 5, replica.GetApplied().Index)
			hash, err := replica.GetHash()
			require.NoError(t, err)
			hashes = append(hashes, hash)
		})
	}
	require.Equal(t, hashes[0], hashes[1])
}
