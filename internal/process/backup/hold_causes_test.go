package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestCutInheritsTheHoldOfAColdStartUnderAnEarlierProtocol(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Third, version.Fourth} {
		cluster := &config.Cluster{Placement: coretest.NewPlacement(1, 0), ProtocolVersion: protocolVersion}
		machine, err := core.Open(core.Config{Placement: &cluster.Placement, Store: kvtest.NewStore(), Loader: coretest.Loader{}}, 0)
		require.NoError(t, err)
		encodeEntry := func(entryVersion uint32) []byte {
			return wire.Marshal(&corepb.Entry{Version: entryVersion, UnixNanos: int64(time.Hour), DedupRetentionNanos: int64(time.Hour), Seed: make([]byte, 32)})
		}
		for offset, entry := range []group.Entry{
			{Epoch: &group.Epoch{ID: 1, FirstIndex: 1, Genesis: true}}, {Data: encodeEntry(protocolVersion)},
			{Epoch: &group.Epoch{ID: 2, FirstIndex: 3, UnixNanos: int64(time.Hour)}}, {Data: encodeEntry(version.Fourth)},
		} {
			entry.Index, entry.Term = uint64(offset+1), uint64(offset/2+1)
			_, err = machine.Apply(entry)
			require.NoError(t, err)
		}
		builder := &cutBuilder{CutOptions: CutOptions{Manifest: &Manifest{Cluster: cluster}}, partitions: []*restoredPartition{{machine: machine}}}
		causes, err := builder.listHoldCauses(t.Context(), nil)
		require.NoError(t, err)
		if protocolVersion == version.Third {
			require.Contains(t, causes, config.HoldCauseEarlierProtocol)
		} else {
			require.NotContains(t, causes, config.HoldCauseEarlierProtocol)
		}
	}
}
