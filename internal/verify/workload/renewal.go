package workload

// The generator chooses its command IDs, so that it can repeat them. It lets the client renew one that has never
// run, as the client does its own. A cold start would otherwise end every command of the outage as too_old.

import (
	"errors"

	"github.com/nivara-health/quorate/client"
)

var errIDRepeated = errors.New("a repetition of the command has been sent under its ID")

// recordIDStore is the client.IDStore of the record at index.
type recordIDStore struct {
	records *recordTable
	index   int
}

// ReplaceID implements client.IDStore.
func (s recordIDStore) ReplaceID(renewed client.CommandID) error {
	record, mutex := s.records.lockRecord(s.index)
	defer mutex.Unlock()
	if record.isRepeated {
		return errIDRepeated
	}
	record.commandID = renewed
	return nil
}

// prepareResend returns the request that follows the retryable err.
func prepareResend(request Request, err error) Request {
	if failure, found := errors.AsType[*client.Error](err); found && !failure.CommandID.IsZero() {
		request.ID = failure.CommandID
	}
	if client.GetCode(err) == client.CodeOutcomeUnknown || errors.Is(err, errIDRepeated) {
		request.IDStore = nil
	}
	return request
}

func (r *Run) getCommandID(index int) client.CommandID {
	record, mutex := r.records.lockRecord(index)
	defer mutex.Unlock()
	return record.commandID
}
