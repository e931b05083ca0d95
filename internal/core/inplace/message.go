package inplace

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/protofield"
)

const (
	fetchedTag       = 7*number + bytesType
	decidingEntryTag = 230*number + bytesType
	// These are the frequent bodies of a ChannelMessage.
	prepareTag = 1*number + bytesType
	outcomeTag = 2*number + bytesType
)

// MessageDecoder holds one decoded channel message.
type MessageDecoder struct {
	message       corepb.ChannelMessage
	prepareBody   corepb.ChannelMessage_Prepare
	outcomeBody   corepb.ChannelMessage_Outcome
	outcome       corepb.Outcome
	decidingEntry corepb.DecidingEntry
	attempt       attemptDecoder
}

// DecodeMessage invalidates the previous message and its parts.
func (d *MessageDecoder) DecodeMessage(data []byte) (*corepb.ChannelMessage, error) {
	message := &d.message
	*message = corepb.ChannelMessage{}
	var err error
	for offset := 0; offset < len(data) && err == nil; {
		tag, value, end := protofield.Read(data, offset)
		switch {
		case tag == prepareTag && message.Body == nil:
			message.Body, d.prepareBody.Prepare = &d.prepareBody, &d.attempt.attempt
			err = d.attempt.decodeAttempt(protofield.GetBytes(data, value, end))
		case tag == outcomeTag && message.Body == nil:
			writes := d.outcome.Writes[:0]
			d.outcome = corepb.Outcome{}
			message.Body, d.outcomeBody.Outcome, d.outcome.Writes = &d.outcomeBody, &d.outcome, writes
			fallthrough
		case tag == outcomeTag && message.GetOutcome() == &d.outcome:
			err = d.mergeOutcome(protofield.GetBytes(data, value, end))
		default:
			end, err = mergeField(message, data, offset, end)
		}
		offset = end
	}
	return message, err
}

func (d *MessageDecoder) mergeOutcome(data []byte) (err error) {
	outcome := &d.outcome
	for offset := 0; offset < len(data) && err == nil; {
		tag, value, end := protofield.Read(data, offset)
		switch tag {
		case 1*number + varintType:
			outcome.Home = uint32(value)
		case 2*number + varintType:
			outcome.Number = value
		case 3*number + varintType:
			outcome.Status = corepb.OutcomeStatus(value)
		case 5*number + bytesType:
			outcome.Result = protofield.GetBytes(data, value, end)
		case 7*number + bytesType:
			err = decodeRow(ExtendList(&outcome.Writes), protofield.GetBytes(data, value, end))
		case 9*number + varintType:
			outcome.UnixNanos = int64(value)
		case 10*number + varintType:
			outcome.Decider = uint32(value)
		case 11*number + varintType:
			outcome.DeciderLeafIndex = value
		case 12*number + bytesType:
			outcome.DeciderLeafHash = protofield.GetBytes(data, value, end)
		case decidingEntryTag:
			if outcome.DecidingEntry == nil {
				d.decidingEntry, outcome.DecidingEntry = corepb.DecidingEntry{}, &d.decidingEntry
			}
			err = outcome.DecidingEntry.UnmarshalVTUnsafe(protofield.GetBytes(data, value, end))
		default:
			end, err = mergeField(outcome, data, offset, end)
		}
		offset = end
	}
	return err
}

func decodeRow(row *corepb.Row, data []byte) (err error) {
	*row = corepb.Row{}
	for offset := 0; offset < len(data) && err == nil; {
		tag, value, end := protofield.Read(data, offset)
		switch tag {
		case 1*number + bytesType:
			row.Key = protofield.GetBytes(data, value, end)
		case 2*number + bytesType:
			row.Value = protofield.GetBytes(data, value, end)
		default:
			end, err = mergeField(row, data, offset, end)
		}
		offset = end
	}
	return err
}

func decodeRead(read *corepb.Read, data []byte) (err error) {
	rows := read.Rows[:0]
	*read = corepb.Read{}
	read.Rows = rows
	for offset := 0; offset < len(data) && err == nil; {
		tag, value, end := protofield.Read(data, offset)
		switch tag {
		case 1*number + bytesType:
			read.Key = protofield.GetBytes(data, value, end)
		case 4*number + bytesType:
			err = decodeRow(ExtendList(&read.Rows), protofield.GetBytes(data, value, end))
		default:
			end, err = mergeField(read, data, offset, end)
		}
		offset = end
	}
	return err
}

// attemptDecoder holds one decoded attempt.
type attemptDecoder struct {
	attempt corepb.Attempt
	command wire.Command
	route   [4]uint32
	// reads owns the elements of attempt.Fetched, to which a caller may add its own.
	reads, fetched []*corepb.Read
}

func (d *attemptDecoder) decodeAttempt(data []byte) (err error) {
	attempt := &d.attempt
	*attempt, d.command, d.reads = corepb.Attempt{}, wire.Command{}, d.reads[:0]
	attempt.Route = d.route[:0]
	for offset := 0; offset < len(data) && err == nil; {
		tag, value, end := protofield.Read(data, offset)
		switch tag {
		case 1*number + bytesType:
			attempt.Route, err = appendVarints(attempt.Route, protofield.GetBytes(data, value, end))
		case 2*number + varintType:
			attempt.Number = value
		case 3*number + bytesType:
			attempt.Command, err = &d.command, decodeCommand(&d.command, protofield.GetBytes(data, value, end))
		case 4*number + bytesType:
			attempt.CodeHash = protofield.GetBytes(data, value, end)
		case 5*number + varintType:
			attempt.UnixNanos = int64(value)
		case fetchedTag:
			err = decodeRead(ExtendList(&d.reads), protofield.GetBytes(data, value, end))
		case 15*number + bytesType:
			attempt.Caller = protofield.GetBytes(data, value, end)
		case 200*number + bytesType:
			attempt.Priority = protofield.GetBytes(data, value, end)
		case 230*number + varintType:
			attempt.HomeSequence = value
		default:
			end, err = mergeField(attempt, data, offset, end)
		}
		offset = end
	}
	d.fetched = append(d.fetched[:0], d.reads...)
	attempt.Fetched = d.fetched
	return err
}

func appendVarints(values []uint32, packed []byte) ([]uint32, error) {
	for offset := 0; offset < len(packed); {
		var value uint64
		if value, offset = protofield.ReadVarint(packed, offset); offset < 0 {
			return nil, protofield.ErrMalformed
		}
		values = append(values, uint32(value))
	}
	return values, nil
}

// HoldDecoder holds one decoded hold. It is not reused.
type HoldDecoder struct {
	hold     corepb.Hold
	attempt  attemptDecoder
	entities [2]string
}

// DecodeHold requires a HoldDecoder that is new.
func (d *HoldDecoder) DecodeHold(data []byte) (*corepb.Hold, error) {
	hold := &d.hold
	hold.LockedEntities = d.entities[:0]
	var err error
	for offset := 0; offset < len(data) && err == nil; {
		tag, value, end := protofield.Read(data, offset)
		switch {
		case tag == 1*number+bytesType && hold.Attempt == nil:
			hold.Attempt, err = &d.attempt.attempt, d.attempt.decodeAttempt(protofield.GetBytes(data, value, end))
		case tag == 2*number+bytesType:
			hold.LockedEntities = append(hold.LockedEntities, protofield.GetString(data, value, end))
		default:
			end, err = mergeField(hold, data, offset, end)
		}
		offset = end
	}
	return hold, err
}
