package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

func TestReusedDecoderReturnsEachEntryUnchanged(t *testing.T) {
	unknownItem := &corepb.Item{}
	require.NoError(t, unknownItem.UnmarshalVT([]byte("\xfa\x07\x00")))
	items := rapid.SampledFrom([]*corepb.Item{
		{}, unknownItem,
		{Operation: &corepb.Item_Command{Command: &wire.Command{}}},
		{Operation: &corepb.Item_Command{Command: &wire.Command{Id: []byte("id"), Payload: make([]byte, 200), FieldPresence: []byte{1}}}},
		{Operation: &corepb.Item_Command{Command: &wire.Command{Module: "claims", Handler: "submit_claim", Home: "member:M1"}}},
		{Operation: &corepb.Item_EffectResult{EffectResult: &wire.EffectResult{Key: "key"}}},
		{Operation: &corepb.Item_EffectResult{EffectResult: &wire.EffectResult{Sequence: 1, ResponseBody: []byte("body")}}},
		{Operation: &corepb.Item_ChannelBatch{ChannelBatch: &corepb.ChannelBatch{Sender: 1}}},
		{Operation: &corepb.Item_ChannelBatch{ChannelBatch: &corepb.ChannelBatch{
			Start: &corepb.ChannelCursor{Sequence: 1}, Messages: [][]byte{{1}, {2}}, Mismatch: true,
		}}},
	})
	var decoder entryDecoder
	rapid.Check(t, func(t *rapid.T) {
		expected := &corepb.Entry{UnixNanos: rapid.Int64Range(0, 2).Draw(t, "time"), Seed: []byte("seed"), Items: rapid.SliceOf(items).Draw(t, "items")}
		encoded := wire.Marshal(expected)
		decoded, err := decoder.decodeEntry(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, wire.Marshal(decoded))
		_, err = decoder.decodeEntry(encoded[:len(encoded)-1])
		require.Error(t, err)
	})
}
