package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResultBatchKeepsEveryField(t *testing.T) {
	full := &EffectResult{
		Gateway: "bank", Sequence: 1 << 40, Key: "key", Outcome: EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, Detail: "detail",
		ResponseBody: []byte("body"), ReviewReasons: []ReviewReason{ReviewReason_REVIEW_REASON_KEY_EXPIRED},
	}
	for index := range full.ProtoReflect().Descriptor().Fields().Len() {
		field := full.ProtoReflect().Descriptor().Fields().Get(index)
		require.True(t, full.ProtoReflect().Has(field), "the batch format may lack field %s", field.Name())
	}
	for number := range ReviewReason_name {
		require.Less(t, number, int32(256))
	}
	results := []*EffectResult{full, {Gateway: "bank", Sequence: full.Sequence + 1}}
	encoded, resultCount := EncodeResultBatch(results)
	require.Equal(t, []int{2, 2}, []int{resultCount, CountBatchResults(encoded)})
	var memory [MaxBatchResultCount]EffectResult
	decoded, err := DecodeResultBatch(encoded, &memory)
	require.NoError(t, err)
	for index := range results {
		require.Equal(t, Marshal(results[index]), Marshal(&decoded[index]))
	}
	for length := range encoded {
		_, err := DecodeResultBatch(encoded[:length], &memory)
		require.Error(t, err, "length %d", length)
	}
	_, err = DecodeResultBatch(append(encoded, 0), &memory)
	require.Error(t, err)
}

func TestResultBatchEndsAtAnotherGatewayARepeatOrItsLimits(t *testing.T) {
	countFirstBatch := func(change func(third *EffectResult)) int {
		var results []*EffectResult
		for index := range uint64(100) {
			results = append(results, &EffectResult{Gateway: "bank", Sequence: index + 1})
		}
		change(results[2])
		_, resultCount := EncodeResultBatch(results)
		return resultCount
	}
	require.Equal(t, MaxBatchResultCount, countFirstBatch(func(*EffectResult) {}))
	require.Equal(t, 2, countFirstBatch(func(third *EffectResult) { third.Gateway = "other" }))
	require.Equal(t, 2, countFirstBatch(func(third *EffectResult) { third.Sequence = 2 }))
	require.Equal(t, 3, countFirstBatch(func(third *EffectResult) { third.ResponseBody = make([]byte, maxBatchBodyBytes) }))
}
