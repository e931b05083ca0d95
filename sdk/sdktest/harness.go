// Package sdktest runs a module's handlers in ordinary Go tests, with in-memory
// rows, a fake clock and captured intents and sends.
//
// It uses the real codecs and enforces the runtime's rules and limits. Handlers
// run natively here. "quorate module build" repeats each invocation in the
// sandbox, and fails if one behaves differently there.
package sdktest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// Harness holds the state of one module. It is not safe for concurrent use.
type Harness struct {
	t       testing.TB
	program *guest.Program
	indexes []*rowindex.Index
	now     time.Time
	// caller is never nil, and never modified.
	caller *sdk.Caller
	// linked is the argument of Link.
	linked []*Harness

	invocationCount uint64
	recordedBytes   int
	// manifestHash is that of program, or nil until one of its invocations is recorded.
	manifestHash    []byte
	rows            map[rowAddress]string
	usedEffectKeys  map[string]bool
	pendingIntents  []Intent
	trackedIntents  []trackedIntent
	pendingSends    []Send
	undeclaredReads []string
	expiry          expiryState
	jobs            []*startedJob
}

// New returns a harness with no rows, whose clock reads 2030-01-01T00:00:00Z. It fails the test if module is invalid.
func New(t testing.TB, module *sdk.Module) *Harness {
	t.Helper()
	harness := &Harness{
		t:              t,
		caller:         &sdk.Caller{Subject: "test", Roles: []string{"admin"}},
		now:            time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC),
		rows:           map[rowAddress]string{},
		usedEffectKeys: map[string]bool{},
	}
	harness.Deploy(module)
	return harness
}

// Deploy replaces the module and keeps its rows and intents, to test an upgrade or a rollback.
func (h *Harness) Deploy(module *sdk.Module) {
	h.t.Helper()
	program, err := module.Compile()
	if err != nil {
		h.t.Fatalf("sdktest: %v", err)
	}
	if h.indexes, err = compileIndexes(program); err != nil {
		h.t.Fatalf("sdktest: module %q: %v", program.Name, err)
	}
	if h.expiry.floorUnixSeconds != 0 && len(program.Expiries) == 0 {
		h.t.Fatalf("sdktest: module %q has an expiry floor, and this version has no expiry handler", program.Name)
	}
	h.program, h.manifestHash = program, nil
	for _, handler := range program.Handlers {
		if handler.Kind == guest.KindCallback {
			continue
		}
		_, err := expandDeclarations(&handler, nil)
		if err = cmp.Or(err, h.checkCallDeclarations(&handler), checkTenantField(&handler)); err != nil {
			h.t.Fatalf("sdktest: module %q: handler %q: %v", program.Name, handler.Name, err)
		}
	}
	h.checkLinks()
}

// SetTime sets the time that handlers see.
func (h *Harness) SetTime(now time.Time) { h.now = now }

// AdvanceTime adds duration to the time that handlers see.
func (h *Harness) AdvanceTime(duration time.Duration) { h.now = h.now.Add(duration) }

// Call runs the named command or query. An error is an *sdk.Rejection, and
// then nothing has changed. As in the HTTP API, a request whose declared
// entity ID or row key is invalid has the code "invalid_request", and one
// that the caller may not submit has "forbidden".
// Call fails the test if the handler has another Request or Result type.
func Call[Result, Request any](h *Harness, name string, request Request) (result Result, err error) {
	h.t.Helper()
	handler := h.getHandler(name)
	if handler == nil || handler.Kind == guest.KindCallback {
		h.t.Fatalf("sdktest: module %q has no command or query %q", h.program.Name, name)
		return result, nil
	}
	if handler.HiddenFromClients {
		return result, sdk.Reject("not_found", "only a module can send command "+name)
	}
	requireType[Request](h, handler.Request)
	requireType[Result](h, handler.Result)
	encoded := handler.Request.Append(nil, unsafe.Pointer(&request))
	if len(encoded) > limits.MaxRequestBytes {
		return result, sdk.Reject("too_large", "the request exceeds 1 MiB")
	}
	if err := checkRepresentable(handler.Request, encoded); err != nil {
		return result, sdk.Reject("invalid_request", err.Error())
	}
	// Deploy has checked the templates.
	declared, _ := expandDeclarations(handler, unsafe.Pointer(&request))
	if err := declared.validate(); err != nil {
		return result, sdk.Reject("invalid_request", err.Error())
	}
	if err := authorizeClient(handler, h.caller, encoded); err != nil {
		return result, sdk.Reject(codeForbidden, err.Error())
	}
	encoded, err = h.invoke(handler, h.caller, declared, encoded)
	if err == nil {
		handler.Result.Decode(encoded, unsafe.Pointer(&result))
	}
	return result, err
}

// Run runs function as a command that declares no entity, to prepare or inspect rows.
func (h *Harness) Run(function func(ctx *sdk.Context) error) error {
	_, err := h.invoke(&guest.Handler{Kind: guest.KindCommand, Run: func(call *guest.Call, _ []byte) ([]byte, error) {
		return nil, function((*sdk.Context)(call.GetContextAddress()))
	}}, h.caller, declarations{}, nil)
	return err
}

// GetRejectionCode returns the code of an error from this package, or "" for nil.
func GetRejectionCode(err error) string {
	if err == nil {
		return ""
	}
	return guest.ConvertError(err).Code
}

// GetUndeclaredReads lists the reads of the last handler that were neither
// declared nor on its last entity. Across partitions, they cost another attempt.
func (h *Harness) GetUndeclaredReads() []string { return slices.Clone(h.undeclaredReads) }

// DumpRows returns every encoded row by a description of its address, to compare two states.
func (h *Harness) DumpRows() map[string]string {
	dump := make(map[string]string, len(h.rows))
	for address, value := range h.rows {
		dump[address.String()] = value
	}
	return dump
}

func (h *Harness) getHandler(name string) *guest.Handler {
	index := slices.IndexFunc(h.program.Handlers, func(handler guest.Handler) bool { return handler.Name == name })
	if index < 0 {
		return nil
	}
	return &h.program.Handlers[index]
}

func requireType[Value any](h *Harness, plan *codec.Plan) {
	h.t.Helper()
	if actual := reflect.TypeFor[Value](); actual != plan.Type {
		h.t.Fatalf("sdktest: got type %v, expected %v", actual, plan.Type)
	}
}

// invoke runs handler, and commits its writes and intents unless it is rejected.
func (h *Harness) invoke(handler *guest.Handler, caller *sdk.Caller, declared declarations, request []byte) ([]byte, error) {
	host, result, err := h.runTransaction(handler, caller, declared, request)
	if err == nil {
		host.commit()
	}
	return result, err
}

// runTransaction runs handler, and commits nothing.
func (h *Harness) runTransaction(handler *guest.Handler, caller *sdk.Caller, declared declarations, request []byte) (*transaction, []byte, error) {
	h.invocationCount++
	input := &guest.Input{UnixNanos: h.now.UnixNano(), Seed: sha256.Sum256(binary.AppendUvarint(nil, h.invocationCount))}
	binary.BigEndian.PutUint64(input.CommandID[:], uint64(h.now.UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(input.CommandID[8:], 1<<63|h.invocationCount)

	host := newTransaction(h, handler.Kind, h.addCalleeDeclarations(handler, declared, request))
	host.calls.input, host.caller = input, caller
	result, rejection := h.runHandler(handler, host, input, request)
	h.undeclaredReads = host.undeclaredReads
	switch {
	case host.violation != "":
		// In the sandbox, a handler cannot recover from a broken rule.
		return host, nil, sdk.Reject(cmp.Or(host.violationCode, guest.CodeHandlerError), host.violation)
	case rejection != nil:
		return host, nil, &sdk.Rejection{Code: rejection.Code, Message: rejection.Message}
	case len(result) > limits.MaxResultBytes:
		return host, nil, sdk.Reject(guest.CodeHandlerError, "the result exceeds 1 MiB")
	}
	if err := checkRepresentable(handler.Result, result); err != nil {
		return host, nil, sdk.Reject(guest.CodeHandlerError, "result: "+err.Error())
	}
	if err := host.checkReferenceSizes(); err != nil {
		return host, nil, sdk.Reject(guest.CodeHandlerError, err.Error())
	}
	return host, result, nil
}
