package inplace

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// frequentFields are set more often than the others, since this package has code for them.
var frequentFields = []protoreflect.Name{
	"items", "command", "channel_batch", "start", "received", "prepare", "outcome", "fetched", "rows", "writes", "deciding_entry", "attempt",
}

// drawMessage finds the fields by reflection, so it covers any that is added later.
func drawMessage[M proto.Message](t *rapid.T, message M) M {
	fillMessage(t, message.ProtoReflect(), 4)
	return message
}

func fillMessage(t *rapid.T, message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field, percent := fields.Get(index), 50
		if slices.Contains(frequentFields, field.Name()) {
			percent = 70
		} else if field.Message() != nil || field.ContainingOneof() != nil {
			percent = 5
		}
		// The generator favors small numbers, and the product spreads them.
		if rapid.Uint32().Draw(t, "isSet")*2654435761>>8%100 < uint32(100-percent) || field.IsMap() || depth == 0 && field.Message() != nil {
			continue
		}
		if !field.IsList() {
			message.Set(field, drawValue(t, field, message.NewField(field), depth))
			continue
		}
		list := message.Mutable(field).List()
		for range rapid.IntRange(1, 5).Draw(t, "count") {
			list.Append(drawValue(t, field, list.NewElement(), depth))
		}
	}
}

func drawValue(t *rapid.T, field protoreflect.FieldDescriptor, zero protoreflect.Value, depth int) protoreflect.Value {
	bits := rapid.Uint64().Draw(t, "bits")
	text := string(slices.Repeat([]byte{'a' + byte(bits%26)}, int(bits%150)))
	switch zero.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(bits%2 == 1)
	case int32:
		return protoreflect.ValueOf(int32(bits))
	case int64:
		return protoreflect.ValueOf(int64(bits))
	case uint32:
		return protoreflect.ValueOf(uint32(bits))
	case uint64:
		return protoreflect.ValueOf(bits)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(bits % 200))
	case string:
		return protoreflect.ValueOf(text)
	case []byte:
		return protoreflect.ValueOf([]byte(text))
	}
	if field.Message() != nil {
		fillMessage(t, zero.Message(), depth-1)
	}
	return zero
}

type generatedMessage interface {
	proto.Message
	wire.Message
	UnmarshalVT(encoded []byte) error
}

// checkDecoder requires that decode agrees with the generated decoder: on one
// message, on two that are concatenated, which merges them, on an unknown field, and on a prefix.
func checkDecoder[M generatedMessage](t *testing.T, newMessage func() M, decode func(encoded []byte) (M, error)) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := wire.Marshal(drawMessage(t, newMessage())), wire.Marshal(drawMessage(t, newMessage()))
		prefix := first[:rapid.IntRange(0, len(first)).Draw(t, "prefixLength")]
		for _, encoded := range [][]byte{first, slices.Concat(first, second), slices.Concat(second, []byte("\xfa\x7f\x00")), prefix} {
			compareDecoders(t, newMessage(), decode, encoded)
		}
	})
}

// compareDecoders takes an empty message as expected.
func compareDecoders[M generatedMessage](t require.TestingT, expected M, decode func(encoded []byte) (M, error), encoded []byte) {
	expectedErr := expected.UnmarshalVT(encoded)
	decoded, err := decode(encoded)
	if require.Equal(t, expectedErr == nil, err == nil, "generated decoder: %v; this one: %v", expectedErr, err); err == nil {
		require.Equal(t, wire.Marshal(expected), wire.Marshal(decoded))
	}
}

// The seeds have commands with unknown fields that only the generated decoder's skipping accepts: a varint above 64 bits, and a group with another end tag.
func FuzzDecodersAgreeWithGeneratedCode(f *testing.F) {
	for _, unknown := range []string{"\xa0\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02", "\xa3\x01\xac\x01"} {
		command := &wire.Command{Module: "claims"}
		require.NoError(f, command.UnmarshalVT([]byte(unknown)))
		attempt := &corepb.Attempt{Route: []uint32{0, 1}, Command: command}
		f.Add(wire.Marshal(&corepb.Entry{Items: []*corepb.Item{{Operation: &corepb.Item_Command{Command: command}}}}))
		f.Add(AppendPrepare(nil, 0, attempt, attempt.SizeVT()))
		f.Add(EncodeHold(wire.Marshal(attempt), []string{"a"}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		compareDecoders(t, &corepb.Entry{}, new(EntryDecoder).DecodeEntry, encoded)
		compareDecoders(t, &corepb.ChannelMessage{}, new(MessageDecoder).DecodeMessage, encoded)
		compareDecoders(t, &corepb.Hold{}, new(HoldDecoder).DecodeHold, encoded)
	})
}

func TestReusedEntryDecoderAgreesWithGeneratedCode(t *testing.T) {
	checkDecoder(t, func() *corepb.Entry { return &corepb.Entry{} }, new(EntryDecoder).DecodeEntry)
}

func TestReusedMessageDecoderAgreesWithGeneratedCode(t *testing.T) {
	checkDecoder(t, func() *corepb.ChannelMessage { return &corepb.ChannelMessage{} }, new(MessageDecoder).DecodeMessage)
}

func TestHoldDecoderAgreesWithGeneratedCode(t *testing.T) {
	checkDecoder(t, func() *corepb.Hold { return &corepb.Hold{} },
		func(encoded []byte) (*corepb.Hold, error) { return new(HoldDecoder).DecodeHold(encoded) })
}

// The bytes enter the hashes of channels and the output digest, so they must equal those of earlier builds.
func TestEncodersWriteTheBytesOfGeneratedCode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		attempt, outcome := drawMessage(t, &corepb.Attempt{}), drawMessage(t, &corepb.Outcome{})
		referenceVersion := rapid.Uint64Range(0, 200).Draw(t, "referenceVersion")
		requireEncoding := func(expected wire.Message, actual []byte) { require.Equal(t, wire.Marshal(expected), actual) }
		requireEncoding(
			&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Prepare{Prepare: attempt}, ReferenceVersion: referenceVersion},
			AppendPrepare(nil, referenceVersion, attempt, attempt.SizeVT()))
		requireEncoding(
			&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Outcome{Outcome: outcome}, ReferenceVersion: referenceVersion},
			AppendOutcome([]byte{1}, referenceVersion, outcome)[1:])
		entry := drawMessage(t, &corepb.DecidingEntry{})
		requireEncoding(
			&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Outcome{Outcome: &corepb.Outcome{DecidingEntry: entry}}},
			AppendDecidingEntry(nil, entry))
		stored := drawMessage(t, &corepb.StoredMessage{})
		stored.Hash, stored.Message = append(stored.Hash, 0), append(stored.Message, 0)
		requireEncoding(stored, AppendStoredMessage(nil, stored.Hash, stored.Message, stored.SenderModule))

		entities, encoded := rapid.SliceOf(rapid.String()).Draw(t, "entities"), wire.Marshal(attempt)
		attempt.Fetched = nil
		requireEncoding(&corepb.Hold{Attempt: attempt, LockedEntities: entities}, EncodeHold(encoded, entities))
	})
}
