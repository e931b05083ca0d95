// Package inplace reads log entries and channel messages where they lie, and writes the records of a transaction.
//
// A decoded value aliases the encoded bytes, and lives in memory that the next one reuses. Each reader handles the
// frequent fields and passes any other to the generated decoder, which merges it, so a new field needs no change here.
// The results equal those of the generated code, and one reader thus serves every protocol version. A flat format
// would need a second one in every reader of the archive, for a gain that journal/apply-path.md bounds.
package inplace

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/protofield"
)

// The tag of field N is N*number plus its wire type.
const (
	number      = protofield.Number
	varintType  = protofield.Varint
	fixed64Type = protofield.Fixed64
	bytesType   = protofield.Bytes
)

// ExtendList adds an element to list, and reuses one beyond its length if there is one. The caller overwrites it.
func ExtendList[T any](list *[]*T) *T {
	*list = slices.Grow(*list, 1)[:len(*list)+1]
	last := &(*list)[len(*list)-1]
	if *last == nil {
		*last = new(T)
	}
	return *last
}

// EntryDecoder holds one decoded entry.
type EntryDecoder struct {
	entry    corepb.Entry
	commands []*commandItem
	batches  []*batchItem
	others   []*corepb.Item
}

type commandItem struct {
	item      corepb.Item
	operation corepb.Item_Command
	command   wire.Command
}

type batchItem struct {
	item            corepb.Item
	operation       corepb.Item_ChannelBatch
	batch           corepb.ChannelBatch
	start, received corepb.ChannelCursor
}

// DecodeEntry invalidates the previous entry, its items and their operations.
func (d *EntryDecoder) DecodeEntry(data []byte) (*corepb.Entry, error) {
	entry, items, callers := &d.entry, d.entry.Items[:0], d.entry.Callers[:0]
	*entry = corepb.Entry{}
	entry.Callers = callers
	entry.Items, d.commands, d.batches, d.others = items, d.commands[:0], d.batches[:0], d.others[:0]
	for offset := 0; offset < len(data); {
		tag, value, end := protofield.Read(data, offset)
		var err error
		switch tag {
		case 6*number + bytesType:
			err = d.decodeItem(protofield.GetBytes(data, value, end))
		case 1*number + varintType:
			entry.Version = uint32(value)
		case 2*number + varintType:
			entry.UnixNanos = int64(value)
		case 3*number + varintType:
			entry.ElapsedNanos = int64(value)
		case 4*number + varintType:
			entry.DedupRetentionNanos = int64(value)
		case 5*number + bytesType:
			entry.Seed = protofield.GetBytes(data, value, end)
		case 7*number + varintType:
			entry.Term = uint32(value)
		case 14*number + varintType:
			entry.RoundTripMillis = uint32(value)
		case 15*number + bytesType:
			entry.Callers = append(entry.Callers, protofield.GetBytes(data, value, end))
		default:
			end, err = mergeField(entry, data, offset, end)
		}
		if offset = end; err != nil {
			return nil, err
		}
	}
	return entry, nil
}

// mergeField takes the end that protofield.Read has returned for offset, and returns the offset of the next field.
// The generated decoder accepts some fields that Read does not, and alone decides whether data is malformed:
// what a leader has decoded and logged must be readable on every replica.
func mergeField(message interface{ UnmarshalVTUnsafe(encoded []byte) error }, data []byte, offset, end int) (int, error) {
	if end < 0 {
		end = len(data)
	}
	return end, message.UnmarshalVTUnsafe(data[offset:end])
}

func (d *EntryDecoder) decodeItem(data []byte) (err error) {
	var item *corepb.Item
	var callerNumber uint32
	tag, value, end := protofield.Read(data, 0)
	if tag == 14*number+varintType { // The generated encoder writes it before the operation.
		callerNumber, data = uint32(value), data[end:]
		tag, value, end = protofield.Read(data, 0)
	}
	switch tag {
	case 1*number + bytesType:
		slot := ExtendList(&d.commands)
		*slot = commandItem{}
		item, slot.item.Operation, slot.operation.Command = &slot.item, &slot.operation, &slot.command
		err = decodeCommand(&slot.command, protofield.GetBytes(data, value, end))
	case 3*number + bytesType:
		slot := ExtendList(&d.batches)
		messages := slot.batch.Messages[:0]
		*slot = batchItem{}
		item, slot.item.Operation, slot.operation.ChannelBatch = &slot.item, &slot.operation, &slot.batch
		slot.batch.Messages = messages
		err = slot.decodeBatch(protofield.GetBytes(data, value, end))
	default:
		item, end = ExtendList(&d.others), 0
		*item = corepb.Item{}
	}
	item.CallerNumber = callerNumber
	if d.entry.Items = append(d.entry.Items, item); err == nil && end < len(data) {
		err = item.UnmarshalVTUnsafe(data[end:])
	}
	return err
}

func decodeCommand(command *wire.Command, data []byte) error {
	for offset := 0; offset < len(data); {
		tag, value, end := protofield.Read(data, offset)
		switch tag {
		case 1*number + bytesType:
			command.Id = protofield.GetBytes(data, value, end)
		case 2*number + bytesType:
			command.Module = protofield.GetString(data, value, end)
		case 3*number + bytesType:
			command.Handler = protofield.GetString(data, value, end)
		case 4*number + bytesType:
			command.Payload = protofield.GetBytes(data, value, end)
		case 5*number + bytesType:
			command.Home = protofield.GetString(data, value, end)
		case 6*number + bytesType:
			command.FieldPresence = protofield.GetBytes(data, value, end)
		default:
			var err error
			if end, err = mergeField(command, data, offset, end); err != nil {
				return err
			}
		}
		offset = end
	}
	return nil
}

func (s *batchItem) decodeBatch(data []byte) (err error) {
	batch := &s.batch
	for offset := 0; offset < len(data) && err == nil; {
		tag, value, end := protofield.Read(data, offset)
		switch tag {
		case 1*number + varintType:
			batch.Sender = uint32(value)
		case 2*number + varintType:
			batch.SenderEpoch = value
		case 3*number + bytesType:
			batch.Start, err = &s.start, decodeCursor(&s.start, protofield.GetBytes(data, value, end))
		case 4*number + bytesType:
			batch.Messages = append(batch.Messages, protofield.GetBytes(data, value, end))
		case 5*number + varintType:
			batch.AcknowledgedSequence = value
		case 6*number + bytesType:
			batch.Received, err = &s.received, decodeCursor(&s.received, protofield.GetBytes(data, value, end))
		case 7*number + bytesType:
			batch.Positions = protofield.GetBytes(data, value, end)
		case 9*number + varintType:
			batch.LoggedReceiverEpoch = value
		case 11*number + varintType:
			batch.AllChannelsAgree = value != 0
		case 14*number + varintType:
			batch.SenderIndex = value
		case 15*number + fixed64Type:
			batch.SenderRootPrefix = value
		case 29*number + varintType:
			batch.DecidedReferenceVersion = value
		default:
			end, err = mergeField(batch, data, offset, end)
		}
		offset = end
	}
	return err
}

func decodeCursor(cursor *corepb.ChannelCursor, data []byte) (err error) {
	for offset := 0; offset < len(data) && err == nil; {
		tag, value, end := protofield.Read(data, offset)
		switch tag {
		case 1*number + varintType:
			cursor.Sequence = value
		case 2*number + bytesType:
			cursor.Hash = protofield.GetBytes(data, value, end)
		default:
			end, err = mergeField(cursor, data, offset, end)
		}
		offset = end
	}
	return err
}
