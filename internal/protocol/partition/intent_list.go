package partition

import (
	"cmp"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
)

// listIntents returns up to limit intents of each selected gateway, in order of sequence.
// No gateway has an unlisted intent up to the last of them, so the next page starts after that sequence.
func listIntents(outboxes *core.OutboxTable, request *wire.ListEffectsRequest, limit int) (intents []*wire.Intent) {
	lastSequence := uint64(math.MaxUint64)
	for _, outbox := range outboxes.ListOutboxes() {
		if request.Gateway != "" && request.Gateway != outbox.Gateway {
			continue
		}
		intentCount, byteCount := 0, 0
		outboxes.ScanIntents(outbox.Gateway, request.Pending, request.FirstSequence, func(intent *wire.Intent) bool {
			outboxes.DescribeForOperator(intent)
			intents, intentCount, byteCount = append(intents, intent), intentCount+1, byteCount+intent.SizeVT()
			// The gateways share the size limit of the response.
			if intentCount >= limit || byteCount*len(outboxes.ListOutboxes()) >= maxListedEffectBytes {
				lastSequence = min(lastSequence, intent.Sequence)
			}
			return intent.Sequence < lastSequence
		})
	}
	slices.SortStableFunc(intents, func(a, b *wire.Intent) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return slices.DeleteFunc(intents, func(intent *wire.Intent) bool { return intent.Sequence > lastSequence })
}
