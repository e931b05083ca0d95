package core

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// The tags of Entry.items and of the frequent operations of Item.
const (
	itemTag    = 6<<3 | byte(protowire.BytesType)
	commandTag = 1<<3 | byte(protowire.BytesType)
	batchTag   = 3<<3 | byte(protowire.BytesType)
	resultTag  = 4<<3 | byte(protowire.BytesType)
)

// entryDecoder decodes as Entry.UnmarshalVTUnsafe does, but reuses the memory of items and their frequent operations.
type entryDecoder struct {
	entry corepb.Entry
	slots []*itemSlot
}

type itemSlot struct {
	item             corepb.Item
	commandOperation corepb.Item_Command
	command          wire.Command
	resultOperation  corepb.Item_EffectResult
	result           wire.EffectResult
	batchOperation   corepb.Item_ChannelBatch
	batch            corepb.ChannelBatch
}

// decodeEntry invalidates the previous entry, its items and their operations.
func (d *entryDecoder) decodeEntry(data []byte) (*corepb.Entry, error) {
	d.entry, d.slots = corepb.Entry{Items: d.entry.Items[:0]}, d.slots[:0]
	for len(data) > 0 {
		_, _, length := protowire.ConsumeField(data)
		var err error
		switch {
		case length < 0:
			err = protowire.ParseError(length)
		case data[0] == itemTag:
			encoded, _ := protowire.ConsumeBytes(data[1:])
			err = d.decodeItem(encoded)
		default:
			err = d.entry.UnmarshalVTUnsafe(data[:length])
		}
		if err != nil {
			return nil, err
		}
		data = data[length:]
	}
	return &d.entry, nil
}

func (d *entryDecoder) decodeItem(encoded []byte) error {
	slot := extendList(&d.slots)
	if slot.item = (corepb.Item{}); len(encoded) > 0 {
		slot.presetOperation(encoded[0])
	}
	d.entry.Items = append(d.entry.Items, &slot.item)
	return slot.item.UnmarshalVTUnsafe(encoded)
}

// presetOperation gives the item an empty operation for tag, into which UnmarshalVTUnsafe then merges.
func (s *itemSlot) presetOperation(tag byte) {
	switch tag {
	case commandTag:
		s.command = wire.Command{}
		s.item.Operation, s.commandOperation.Command = &s.commandOperation, &s.command
	case resultTag:
		s.result = wire.EffectResult{}
		s.item.Operation, s.resultOperation.EffectResult = &s.resultOperation, &s.result
	case batchTag:
		s.batch = corepb.ChannelBatch{Messages: s.batch.Messages[:0]}
		s.item.Operation, s.batchOperation.ChannelBatch = &s.batchOperation, &s.batch
	}
}
