package modulebuild

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/sdk/sdktest/recording"
)

var errDivergence = errors.New("behaves differently in the sandbox")

// replayHost answers each call with an equal recorded one. It accepts any order, as a loop over a map has.
type replayHost struct{ remaining []recording.Call }

var _ execution.SendHost = (*replayHost)(nil)

func (h *replayHost) takeAnswer(operation string, arguments ...[]byte) ([][]byte, error) {
	index := slices.IndexFunc(h.remaining, func(call recording.Call) bool {
		return call.Operation == operation && slices.EqualFunc(call.Arguments, arguments, bytes.Equal)
	})
	if index < 0 {
		return nil, fmt.Errorf("%w: it calls %s on %.64q with arguments that it did not use in the test",
			errDivergence, operation, arguments[:2])
	}
	answer := h.remaining[index].Answer
	copy(h.remaining[1:], h.remaining[:index])
	h.remaining = h.remaining[1:]
	return answer, nil
}

func (h *replayHost) takeCall(operation string, arguments ...[]byte) error {
	_, err := h.takeAnswer(operation, arguments...)
	return err
}

func (h *replayHost) Get(entity, table, key []byte) ([]byte, bool, error) {
	answer, err := h.takeAnswer("Get", entity, table, key)
	return bytes.Join(answer, nil), len(answer) > 0, err
}

func (h *replayHost) Scan(entity, table, start, end []byte, limit int) (rows []execution.Row, err error) {
	answer, err := h.takeAnswer("Scan", entity, table, start, end, []byte(strconv.Itoa(limit)))
	return convertRows(answer), err
}

func (h *replayHost) ScanIndex(name, start, end, cursor []byte, limit int) (rows []execution.Row, nextCursor string, err error) {
	answer, err := h.takeAnswer("ScanIndex", name, start, end, cursor, []byte(strconv.Itoa(limit)))
	if rows = convertRows(answer); len(rows) == 0 {
		return nil, "", err
	}
	return rows[1:], rows[0].Key, err
}

func convertRows(answer [][]byte) (rows []execution.Row) {
	for ; len(answer) >= 2; answer = answer[2:] {
		rows = append(rows, execution.Row{Key: string(answer[0]), Value: answer[1]})
	}
	return rows
}

func (h *replayHost) Put(entity, table, key, value []byte) error {
	return h.takeCall("Put", entity, table, key, value)
}

func (h *replayHost) Delete(entity, table, key []byte) error {
	return h.takeCall("Delete", entity, table, key)
}

func (h *replayHost) Emit(entity, effect, businessKey, payload []byte) error {
	return h.takeCall("Emit", entity, effect, businessKey, payload)
}

func (h *replayHost) Send(target, request []byte) error { return h.takeCall("Send", target, request) }

func (h *replayHost) SetTimer(entity, key, target, request []byte, delayNanos int64) error {
	return h.takeCall("SetTimer", entity, key, target, request, strconv.AppendInt(nil, delayNanos, 10))
}

func (h *replayHost) CancelTimer(entity, key []byte) (bool, error) {
	answer, err := h.takeAnswer("CancelTimer", entity, key)
	return len(answer) > 0, err
}

// Call does not run the callee, whose own build repeats its invocations.
func (h *replayHost) Call(importName, request []byte, _ uint64) (execution.Outcome, error) {
	answer, err := h.takeAnswer("Call", importName, request)
	if len(answer) == 2 {
		return execution.Outcome{Rejection: &wire.Rejection{Code: string(answer[0]), Message: string(answer[1])}}, err
	}
	return execution.Outcome{Result: bytes.Join(answer, nil)}, err
}
