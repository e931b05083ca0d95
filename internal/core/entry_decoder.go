package core

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/wire"
)

// The tags of Entry.items, Item.command and Item.effect_result.
const (
	itemTag    = 6<<3 | byte(protowire.BytesType)
	commandTag = 1<<3 | byte(protowire.BytesType)
	resultTag  = 4<<3 | byte(protowire.BytesType)
)

// entryDecoder decodes as Entry.UnmarshalVTUnsafe does, but reuses the memory of items and commands.
type entryDecoder struct {
	entry corepb.Entry
	slots []*itemSlot
}

type itemSlot struct {
	item            corepb.Item
	operation       corepb.Item_Command
	command         wire.Command
	resultOperation corepb.Item_EffectResult
	result          wire.EffectResult
}

// decodeEntry invalidates the previous entry, its items and their commands.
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
	*slot = itemSlot{}
	if len(encoded) > 0 && encoded[0] == commandTag {
		slot.item.Operation, slot.operation.Command = &slot.operation, &slot.command
	} else if len(encoded) > 0 && encoded[0] == resultTag {
		slot.item.Operation, slot.resultOperation.EffectResult = &slot.resultOperation, &slot.result
	}
	d.entry.Items = append(d.entry.Items, &slot.item)
	return slot.item.UnmarshalVTUnsafe(encoded)
}
