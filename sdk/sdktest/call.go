package sdktest

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/sdktest/recording"
)

// callState is the part of a transaction that its calls use. While a callee
// runs, the transaction has the callee's harness and kind.
type callState struct {
	input            *guest.Input
	depth, callCount int
	callees          []*Harness
}

func (t *transaction) Call(importName, request string) ([]byte, *guest.Rejection) {
	callee, handler := t.resolveCallee(importName)
	err := checkRepresentable(handler.Request, []byte(request))
	t.enforceRule(err == nil, "request for %s: %v", importName, err)
	t.enforceRule(len(request) <= limits.MaxRequestBytes, "the request for %s exceeds 1 MiB", importName)
	if !slices.Contains(t.calls.callees, callee) {
		t.calls.callees = append(t.calls.callees, callee)
	}
	t.enforceRule(len(t.calls.callees) <= limits.MaxCalleeModuleCount,
		"the handler calls more than %d modules", limits.MaxCalleeModuleCount)

	if err := authorizeInherited(handler, t.caller, []byte(request)); err != nil {
		t.enforceRule(t.caller != lostPaymentCaller, "call of %s without a caller: %v", importName, err)
		return nil, &guest.Rejection{Code: codeForbidden, Message: err.Error()}
	}
	writes, intents, sends, sendCount := maps.Clone(t.writes), t.intents, slices.Clone(t.sends), t.sendCount
	result, rejection := t.runCallee(callee, handler, []byte(request))
	// A rule that the callee has broken ends its callers too.
	t.enforceRule(t.violation == "", "")
	if rejection == nil && len(result) > limits.MaxResultBytes {
		rejection = &guest.Rejection{Code: guest.CodeHandlerError, Message: "the result exceeds 1 MiB"}
	}
	if rejection != nil {
		t.writes, t.intents, t.sends, t.sendCount = writes, intents, sends, sendCount
		return nil, rejection
	}
	err = checkRepresentable(handler.Result, result)
	t.enforceRule(err == nil, "result of %s: %v", importName, err)
	return result, nil
}

func (t *transaction) resolveCallee(importName string) (*Harness, *guest.Handler) {
	t.enforceRule(t.harness.findImport(importName) != nil, "import %s is missing from Module.Imports", importName)
	t.enforceRule(t.kind != guest.KindCallback, "a callback may not call another module; send it a command")
	t.enforceRule(!t.isReferenceWriter, "a command whose home is a reference table may not call another module")
	callee, handler := t.harness.findCallee(importName)
	t.enforceRule(handler != nil, "the module of %s is not linked; pass its harness to sdktest.Link", importName)
	t.enforceRule(t.kind != guest.KindQuery || handler.Kind == guest.KindQuery,
		"a query may not call the command %s", importName)
	t.enforceRule(t.calls.depth < limits.MaxCallDepth, "calls are nested deeper than %d", limits.MaxCallDepth)
	return callee, handler
}

func (t *transaction) runCallee(callee *Harness, handler *guest.Handler, request []byte) ([]byte, *guest.Rejection) {
	caller, callerKind, input := t.harness, t.kind, *t.calls.input
	t.calls.callCount++
	input.Seed = sha256.Sum256(binary.AppendUvarint(input.Seed[:], uint64(t.calls.callCount)))
	t.harness, t.kind, t.calls.depth = callee, handler.Kind, t.calls.depth+1
	defer func() { t.harness, t.kind, t.calls.depth = caller, callerKind, t.calls.depth-1 }()
	return callee.runHandler(handler, t, &input, request)
}

// commitCallees moves the changes of each callee from t to the callee's harness.
func (t *transaction) commitCallees() {
	for _, callee := range t.calls.callees {
		share := newTransaction(callee, t.kind, declarations{})
		for address, value := range t.writes {
			if entityType, _, _ := strings.Cut(address.entity, ":"); callee.hasEntityType(entityType) {
				share.writes[address] = value
				delete(t.writes, address)
			}
		}
		share.intents = extractElements(&t.intents, func(i Intent) bool { return callee.hasEntityType(i.EntityType) })
		share.sends = extractElements(&t.sends, func(send Send) bool { return send.sender == callee.program })
		if share.commit(); callee.now.Before(t.now) {
			callee.now = t.now
		}
	}
}

// extractElements removes the elements that satisfy isSelected from list, and returns them.
func extractElements[T any](list *[]T, isSelected func(T) bool) []T {
	selected := slices.DeleteFunc(slices.Clone(*list), func(element T) bool { return !isSelected(element) })
	*list = slices.DeleteFunc(*list, isSelected)
	return selected
}

func (r *recordingHost) Call(importName, request string) ([]byte, *guest.Rejection) {
	runCall := r.transaction.Call
	if r.isRepetition {
		runCall = r.takeEarlierAnswer
	}
	result, rejection := runCall(importName, request)
	answer := [][]byte{slices.Clone(result)}
	if rejection != nil {
		answer = [][]byte{[]byte(rejection.Code), []byte(rejection.Message)}
	}
	r.addCall("Call", answer, importName, request)
	return result, rejection
}

// takeEarlierAnswer rejects a call that the first run has not made, so the two runs then differ.
func (r *recordingHost) takeEarlierAnswer(importName, request string) ([]byte, *guest.Rejection) {
	index := slices.IndexFunc(r.earlierCalls, func(call recording.Call) bool {
		return call.Operation == "Call" && string(call.Arguments[0]) == importName && string(call.Arguments[1]) == request
	})
	if index < 0 {
		return nil, &guest.Rejection{Code: guest.CodeHandlerError, Message: "only the second run calls " + importName + " with this request"}
	}
	answer := r.earlierCalls[index].Answer
	if r.earlierCalls = slices.Delete(r.earlierCalls, index, index+1); len(answer) == 1 {
		return slices.Clone(answer[0]), nil
	}
	return nil, &guest.Rejection{Code: string(answer[0]), Message: string(answer[1])}
}
