package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

func TestScratchStoreKeepsItsWritesFromTheState(t *testing.T) {
	scheduler := simloop.NewScheduler(1)
	store, err := storage.Open(storage.Options{Disk: simdisk.New(scheduler), Runtime: scheduler.NewProcess(), Limits: storage.GetSmallLimits()})
	require.NoError(t, err)
	state := store.OpenOfflineState(0)
	for _, key := range []string{"a", "b", "c", "d"} {
		state.Set([]byte(key), []byte("1"))
	}
	scratch := state.NewScratchStore()
	scratch.Set([]byte("a"), []byte("2"))
	scratch.Delete([]byte("b"))
	scratch.DeleteRange([]byte("c"), []byte("d"))
	for expected, source := range map[string]kv.Store{"a1b1c1d1": state, "a2d1": scratch} {
		rows := ""
		source.Scan([]byte("a"), []byte("z"), func(key, value []byte) bool {
			rows += string(key) + string(value)
			return true
		})
		require.Equal(t, expected, rows)
	}
}
