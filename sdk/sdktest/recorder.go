package sdktest

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/sdktest/recording"
)

// maxRecordedBytes bounds the recording of one test, and so the time that the build takes to repeat it.
const maxRecordedBytes = 64 << 20

// openRecording returns this process's file, or nil unless a build runs the tests.
var openRecording = sync.OnceValues(func() (*os.File, error) {
	directory := os.Getenv(recording.DirectoryVariable)
	if directory == "" {
		return nil, nil
	}
	return os.CreateTemp(directory, "*.jsonl")
})

// DisableReplay keeps the build from repeating this harness's later invocations in the sandbox.
// Use it in a test that replaces a part of the module, such as a package-level variable, with a fake.
func (h *Harness) DisableReplay() { h.recordedBytes = maxRecordedBytes }

// runHandler runs handler against host, and records the invocation if a build has asked for that.
func (h *Harness) runHandler(
	handler *guest.Handler, host *transaction, input *guest.Input, request []byte,
) ([]byte, *guest.Rejection) {
	file, err := openRecording()
	if err != nil {
		h.t.Fatalf("sdktest: %v", err)
	}
	// Harness.Run has no name, and no counterpart in the compiled module.
	if file == nil || handler.Name == "" || h.recordedBytes >= maxRecordedBytes {
		return handler.Invoke(h.newCall(host, input), request)
	}
	if h.manifestHash == nil {
		hash := sha256.Sum256(h.program.EncodeManifest())
		h.manifestHash = hash[:]
	}
	first, second := &recordingHost{transaction: host}, &recordingHost{transaction: host.cloneTransaction(), isRepetition: true}
	result, lines, rejection := h.recordRun(handler, first, input, request)
	// The sandbox begins each run with the initial package state. So it differs from a second run that depends on a write of the first.
	// Any other module of a test runs once, since a fake may count its calls or answer from a script.
	if lines != nil && hex.EncodeToString(h.manifestHash) == os.Getenv(recording.ManifestHashVariable) {
		second.earlierCalls = first.calls
		if _, line, _ := h.recordRun(handler, second, input, request); !bytes.Equal(line, lines) {
			lines = append(lines, line...)
		}
	}
	// One Write is atomic with respect to those of parallel tests.
	if _, err := file.Write(lines); err != nil {
		h.t.Fatalf("sdktest: record an invocation: %v", err)
	}
	h.recordedBytes += len(lines)
	return result, rejection
}

// recordRun runs handler, and returns its line of the recording, or nil if it has broken a rule.
func (h *Harness) recordRun(
	handler *guest.Handler, recorder *recordingHost, input *guest.Input, request []byte,
) (result, line []byte, rejection *guest.Rejection) {
	// The handler may change the byte slices of its request, which alias the encoding.
	result, rejection = handler.Invoke(h.newCall(recorder, input), slices.Clone(request))
	if recorder.violation != "" {
		// The host has ended the handler, so the last call has no answer to repeat.
		return result, nil, rejection
	}
	invocation := recording.Invocation{
		TestName: h.t.Name(), ManifestHash: h.manifestHash, HandlerName: handler.Name, Request: request,
		Seed: input.Seed[:], CommandID: input.CommandID[:], UnixNanos: input.UnixNanos, Calls: recorder.calls, Result: result,
		Caller:                 encodeCaller(recorder.caller),
		ExpiryFloorUnixSeconds: h.expiry.floorUnixSeconds,
	}
	if rejection != nil {
		invocation.RejectionCode, invocation.RejectionMessage = rejection.Code, rejection.Message
	}
	line, err := json.Marshal(invocation)
	if err != nil {
		h.t.Fatalf("sdktest: record an invocation: %v", err)
	}
	return result, append(line, '\n'), rejection
}

type recordingHost struct {
	*transaction
	calls []recording.Call
	// A repetition runs no callee. It takes their answers from earlierCalls, those of the first run.
	isRepetition bool
	earlierCalls []recording.Call
}

func (r *recordingHost) addCall(operation string, answer [][]byte, arguments ...string) {
	call := recording.Call{Operation: operation, Answer: answer}
	for _, argument := range arguments {
		call.Arguments = append(call.Arguments, []byte(argument))
	}
	r.calls = append(r.calls, call)
}

func (r *recordingHost) copyAnswer(buffer []byte, length int) []byte {
	if length > len(buffer) {
		return []byte(r.pendingAnswer)
	}
	return append([]byte{}, buffer[:length]...)
}

func (r *recordingHost) Get(entity, table, key string, buffer []byte) int {
	length := r.transaction.Get(entity, table, key, buffer)
	var answer [][]byte
	if length >= 0 {
		answer = append(answer, r.copyAnswer(buffer, length))
	}
	r.addCall("Get", answer, entity, table, key)
	return length
}

func (r *recordingHost) Scan(entity, table, start, end string, limit int, buffer []byte) int {
	length := r.transaction.Scan(entity, table, start, end, limit, buffer)
	r.addCall("Scan", r.splitRows(buffer, length), entity, table, start, end, strconv.Itoa(limit))
	return length
}

// splitRows returns the keys and values of a scan's answer in turn.
func (r *recordingHost) splitRows(buffer []byte, length int) (answer [][]byte) {
	for rows := r.copyAnswer(buffer, length); len(rows) > 0; {
		key, value, remaining := guest.CutRow(rows)
		answer, rows = append(answer, []byte(key), value), remaining
	}
	return answer
}

func (r *recordingHost) Put(entity, table, key, value string) {
	r.addCall("Put", nil, entity, table, key, value)
	r.transaction.Put(entity, table, key, value)
}

func (r *recordingHost) Delete(entity, table, key string) {
	r.addCall("Delete", nil, entity, table, key)
	r.transaction.Delete(entity, table, key)
}

func (r *recordingHost) Emit(entity, effect, businessKey, payload string) {
	r.addCall("Emit", nil, entity, effect, businessKey, payload)
	r.transaction.Emit(entity, effect, businessKey, payload)
}

func (r *recordingHost) Send(target, request string) {
	r.addCall("Send", nil, target, request)
	r.transaction.Send(target, request)
}

func (r *recordingHost) SetTimer(entity, key, target, request string, delayNanos int64) {
	r.addCall("SetTimer", nil, entity, key, target, request, strconv.FormatInt(delayNanos, 10))
	r.transaction.SetTimer(entity, key, target, request, delayNanos)
}

func (r *recordingHost) CancelTimer(entity, key string) bool {
	var answer [][]byte
	if r.transaction.CancelTimer(entity, key) {
		answer = [][]byte{{}}
	}
	r.addCall("CancelTimer", answer, entity, key)
	return answer != nil
}
