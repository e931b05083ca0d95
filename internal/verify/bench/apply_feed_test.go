package bench

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// BenchmarkRecordChanges is BenchmarkApply with the change feed enabled. Run it with -benchtime 1x.
func BenchmarkRecordChanges(b *testing.B) {
	for _, partitionCount := range []int{8, 64} {
		b.Run(fmt.Sprintf("partitions=%d", partitionCount), func(b *testing.B) {
			table, loader := newApplyCluster(b, partitionCount)
			recorder := newLogRecorder(b, table, loader, modulebuild.ClaimsDirectory)
			recorder.enableFeed()
			measureFollower(b, table, loader, recorder)
		})
	}
}

func (r *logRecorder) enableFeed() {
	id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.getUnixMillis()<<16|0x7000), 0)
	operation := &wire.EffectOperation{OperationId: id, Action: wire.EffectAction_EFFECT_ACTION_ENABLE_FEED}
	for partition := range group.ID(len(r.leaders)) {
		r.addItem(partition, &corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: operation}})
	}
}
