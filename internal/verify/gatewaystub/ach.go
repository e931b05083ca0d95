package gatewaystub

// With Settings.ACH, the bank accepts a payout and changes its status later. Each change is a line of the call log, and an Event.

import (
	"errors"
	"slices"
	"time"
)

// MethodEvent is the Call.Method of a change of status, which no call has caused.
const MethodEvent = "EVENT"

// achStatuses is indexed by storedAnswer.achIndex.
var achStatuses = []Outcome{"", OutcomeAccepted, OutcomeApplied, OutcomeDeclined, OutcomeReturned}

// ErrStatusConflict is the error of ChangeStatus for a payout that is unknown, or cannot get the status.
var ErrStatusConflict = errors.New("expected an accepted payout and the status applied, declined or returned, or an applied one and returned")

// Event reports the status of a payout.
type Event struct {
	Key    string  `json:"idempotency_key"`
	Status Outcome `json:"status"`
}

// waitingPayout has had its status since unixNanos.
type waitingPayout struct {
	hash      keyHash
	key       string
	unixNanos int64
}

// achState holds the payouts that change by themselves, oldest first, and the events that nobody has taken.
type achState struct {
	accepted, returning []waitingPayout
	events              []Event
}

// storeStatus applies a line of the log that has accepted a payout, or changed its status.
func (b *Bank) storeStatus(hash keyHash, call *Call, location Location) {
	answer := b.answers[hash]
	if answer.achIndex = uint8(slices.Index(achStatuses, call.Outcome)); call.Outcome == OutcomeAccepted {
		answer.unixNanos, answer.body, answer.status = call.Time.UnixNano(), location, uint16(call.Status)
		b.payments.addPayment(call, location)
		b.ach.accepted = append(b.ach.accepted, waitingPayout{hash, call.Key, answer.unixNanos})
	} else if call.Outcome != OutcomeApplied {
		b.payments.withdrawPayment(answer.unixNanos, answer.body)
	}
	b.answers[hash] = answer
}

// ChangeStatus settles, declines or returns the payout with key. Any other error than ErrStatusConflict is a failure to read the log.
func (b *Bank) ChangeStatus(keySpace, key string, status Outcome, now time.Time) error {
	return b.changeStatus(hashKey(keySpace+key), key, status, now)
}

func (b *Bank) changeStatus(hash keyHash, key string, status Outcome, now time.Time) error {
	answer := b.answers[hash]
	current := achStatuses[answer.achIndex]
	if (current != OutcomeAccepted || !slices.Contains(achStatuses[2:], status)) && (current != OutcomeApplied || status != OutcomeReturned) {
		return ErrStatusConflict
	}
	body, err := b.log.ReadBody(answer.body)
	if err != nil {
		return err
	}
	record := Call{Time: now, Key: key, Body: body, Outcome: status, Method: MethodEvent}
	b.storeStatus(hash, &record, b.log.AppendCall(&record))
	b.addEvent(Event{key, status})
	return nil
}

func (b *Bank) addEvent(event Event) {
	if !b.drawPercent(b.Settings.DropEventPercent) {
		b.ach.events = append(b.ach.events, event)
	}
	if b.drawPercent(b.Settings.DuplicateEventPercent) {
		b.ach.events = append(b.ach.events, event)
	}
}

// AdvancePayouts makes the changes that are due, and returns the events since its last call. An error is a failure to read the log.
func (b *Bank) AdvancePayouts(now time.Time) (events []Event, _ error) {
	isDue := func(queue []waitingPayout, milliseconds float64) bool {
		return len(queue) > 0 && float64(now.UnixNano()-queue[0].unixNanos) >= milliseconds*float64(time.Millisecond)
	}
	ach := &b.ach
	for ; b.Settings.SettleAfterMilliseconds > 0 && isDue(ach.accepted, b.Settings.SettleAfterMilliseconds); ach.accepted = ach.accepted[1:] {
		payout := ach.accepted[0]
		if err := b.changeStatus(payout.hash, payout.key, OutcomeApplied, now); err == nil && b.drawPercent(b.Settings.ReturnPercent) {
			ach.returning = append(ach.returning, waitingPayout{payout.hash, payout.key, now.UnixNano()})
		} else if err != nil && !errors.Is(err, ErrStatusConflict) {
			return nil, err
		}
	}
	for ; isDue(ach.returning, b.Settings.ReturnAfterMilliseconds); ach.returning = ach.returning[1:] {
		payout := ach.returning[0]
		if err := b.changeStatus(payout.hash, payout.key, OutcomeReturned, now); err != nil && !errors.Is(err, ErrStatusConflict) {
			return nil, err
		}
	}
	events, ach.events = ach.events, nil
	return events, nil
}
