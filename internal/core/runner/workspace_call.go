package runner

// A callee runs in its caller's workspace, so they share the transaction's rows, locks and limits. While it runs,
// the workspace has its version and handler, which confines it to its own module's entities, effects and targets.
//
// A rejection returns the buffered changes to a savepoint. It keeps the entities, reads and counters: the caller may
// act on the rejection, so the command depends on what the callee has read. An error of the workspace, such as a
// lock, a missing row or a broken limit, ends the whole run as it does without calls.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/core/inplace"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/sdk/limits"
)

var (
	stepCallModule   = probe.NewStep("core.call_module")
	stepRollBackCall = probe.NewStep("core.roll_back_call")
)

var _ execution.CallHost = (*Workspace)(nil)

// callStack is the state of a run's calls. Modules are indexes into the run's linkage.
type callStack struct {
	// frames are the calls in progress.
	frames []*callFrame
	// callCount includes the calls that have returned.
	callCount uint64
	// calleeCodeHashes concatenates the code hash of each module that has been called, once.
	calleeCodeHashes []byte
	// overwrites lists the buffered writes that the calls in progress have replaced, oldest first.
	overwrites []overwrite
}

type callFrame struct {
	moduleIndex int
	invocation  execution.Invocation
}

type overwrite struct {
	writeIndex    int
	previousValue []byte
}

// savepoint holds the lengths of a workspace's lists.
type savepoint struct{ writeCount, overwriteCount, intentCount, sendCount int }

// reuseMemory returns an empty callStack.
func (s *callStack) reuseMemory() callStack {
	return callStack{frames: s.frames[:0], calleeCodeHashes: s.calleeCodeHashes[:0]}
}

func (s *callStack) getModuleIndex() int {
	if len(s.frames) == 0 {
		return 0
	}
	return s.frames[len(s.frames)-1].moduleIndex
}

func (s *callStack) isRunning(moduleIndex int) bool {
	return moduleIndex == 0 ||
		slices.ContainsFunc(s.frames, func(frame *callFrame) bool { return frame.moduleIndex == moduleIndex })
}

func containsCodeHash(codeHashes []byte, codeHash *execution.CodeHash) bool {
	for ; len(codeHashes) > 0; codeHashes = codeHashes[modules.CodeHashBytes:] {
		if bytes.HasPrefix(codeHashes, codeHash[:]) {
			return true
		}
	}
	return false
}

// getCalleeCodeHash returns the code hash of the running module, or nil if that has received the request itself.
func (w *Workspace) getCalleeCodeHash() []byte {
	if len(w.calls.frames) == 0 {
		return nil
	}
	return w.version.CodeHash[:]
}

// Call implements execution.CallHost.
func (w *Workspace) Call(importName, request []byte, fuelLimit uint64) (execution.Outcome, error) {
	callee, err := w.resolveCallee(importName)
	if err != nil {
		return execution.Outcome{}, err
	}
	if err := callee.Handler.ValidateRequest(request); err != nil {
		return execution.Outcome{}, NewRuleError("request for %s: %v", importName, err)
	}
	version := w.call.Linkage.Versions[callee.ModuleIndex]
	if codeHashes := w.calls.calleeCodeHashes; !containsCodeHash(codeHashes, &version.CodeHash) {
		if len(codeHashes) == limits.MaxCalleeModuleCount*modules.CodeHashBytes {
			return execution.Outcome{}, NewRuleError("handler called more than %d modules", limits.MaxCalleeModuleCount)
		}
		w.calls.calleeCodeHashes = append(w.calls.calleeCodeHashes, version.CodeHash[:]...)
	}
	if err := callee.Handler.AuthorizeInherited(w.call.Caller, request, w.runner.metadata.Version); err != nil {
		if !w.call.Caller.IsClient() { // A returned rejection would end this work for good, and no client can submit it again.
			return execution.Outcome{}, NewRuleError("call of %s without a caller: %v", importName, err)
		}
		return execution.Outcome{Rejection: &wire.Rejection{Code: execution.RejectionForbidden, Message: err.Error()}}, nil // The calling handler continues.
	}
	stepCallModule.Record()
	callerVersion, callerHandler := w.version, w.handler
	w.setHandler(version, callee.Handler)
	outcome, err := w.runCallee(w.pushFrame(callee, request, fuelLimit))
	w.popFrame()
	w.setHandler(callerVersion, callerHandler)
	return outcome, err
}

func (w *Workspace) resolveCallee(importName []byte) (*schema.Callee, error) {
	importIndex, found := w.version.GetImportIndex(string(importName))
	if !found {
		return nil, NewRuleError("import is not in the module's manifest")
	}
	if w.kind == wire.HandlerKind_HANDLER_KIND_CALLBACK {
		return nil, NewRuleError("a callback may not call another module; send it a command")
	}
	if w.references.isWriter {
		return nil, NewRuleError("a command whose home is a reference table may not call another module")
	}
	callee := &w.call.Linkage.Callees[w.calls.getModuleIndex()][importIndex]
	switch {
	case callee.Err != nil:
		return nil, NewRuleError("call of %s: %v", importName, callee.Err)
	case w.isQuery() && callee.Handler.Kind != wire.HandlerKind_HANDLER_KIND_QUERY:
		return nil, NewRuleError("a query may not call the command %s", importName)
	case w.calls.isRunning(callee.ModuleIndex):
		return nil, NewRuleError("call of %s would reenter its module", importName)
	case len(w.calls.frames) == limits.MaxCallDepth:
		return nil, NewRuleError("calls are nested deeper than %d", limits.MaxCallDepth)
	}
	return callee, nil
}

// pushFrame gives each call a seed of its own, so that two calls never generate the same IDs.
func (w *Workspace) pushFrame(callee *schema.Callee, request []byte, fuelLimit uint64) *execution.Invocation {
	w.calls.callCount++
	frame := inplace.ExtendList(&w.calls.frames)
	*frame = callFrame{callee.ModuleIndex, w.invocation}
	invocation := &frame.invocation
	invocation.HandlerIndex, invocation.Request = callee.Handler.Index, request
	invocation.FuelLimit, invocation.IsCall, invocation.ResultBuffer = fuelLimit, true, nil
	digester := &w.runner.buffers.Digester
	invocation.Seed = digester.AddBytes(w.invocation.Seed[:]).AddUint64(callSeedDomain | w.calls.callCount).Sum()
	return invocation
}

// callSeedDomain separates the seeds of calls from a change digest, which also hashes a seed and a
// count. A label would do the same, but would take a second block of SHA-256.
const callSeedDomain = 1 << 63

func (w *Workspace) popFrame() {
	depth := len(w.calls.frames) - 1
	w.calls.frames[depth].invocation.Request = nil
	if w.calls.frames = w.calls.frames[:depth]; depth == 0 {
		w.calls.overwrites = w.calls.overwrites[:0]
	}
}

func (w *Workspace) runCallee(invocation *execution.Invocation) (execution.Outcome, error) {
	program, err := w.runner.loadProgram(w.version)
	if err == nil {
		err = w.setExpiryFloor(invocation)
	}
	if err != nil {
		return execution.Outcome{}, err
	}
	saved := savepoint{len(w.writes), len(w.calls.overwrites), len(w.intents), len(w.sends)}
	outcome, err := program.Invoke(invocation, w)
	w.hasReadTime = w.hasReadTime || outcome.HasReadTime
	switch {
	case err != nil:
	case outcome.Rejection != nil:
		w.rollBackChanges(saved)
	default:
		err = w.checkRepresentable(outcome.Result, w.intents[saved.intentCount:])
	}
	return outcome, err
}

// replaceWrite changes the value of a buffered write.
func (w *Workspace) replaceWrite(index int, stored []byte) {
	if len(w.calls.frames) > 0 {
		w.calls.overwrites = append(w.calls.overwrites, overwrite{index, w.writes[index].Value})
	}
	w.writes[index].Value = stored
}

// rollBackChanges also frees effect keys and restores timers, since both are rows.
func (w *Workspace) rollBackChanges(saved savepoint) {
	stepRollBackCall.Record()
	for _, replaced := range slices.Backward(w.calls.overwrites[saved.overwriteCount:]) {
		w.writes[replaced.writeIndex].Value = replaced.previousValue
	}
	for _, write := range w.writes[saved.writeCount:] {
		delete(w.writeIndexes, string(write.Key))
	}
	w.writes, w.calls.overwrites = w.writes[:saved.writeCount], w.calls.overwrites[:saved.overwriteCount]
	w.intents, w.sends = w.intents[:saved.intentCount], w.sends[:saved.sendCount]
}
