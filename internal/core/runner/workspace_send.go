package runner

import (
	"bytes"
	"errors"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/library/version"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/sdk/limits"
)

// TimerTable holds the pending timers of an entity, each a Send. No module can name it.
const TimerTable = "!"

var _ execution.SendHost = (*Workspace)(nil)

// Send implements execution.SendHost. The send is queued where the handler runs.
func (w *Workspace) Send(target, request []byte) error {
	send, err := w.buildSend(target, request, 0)
	if err != nil {
		return err
	}
	send.Entity = w.call.GetLastEntity()
	w.sends = append(w.sends, send)
	return w.countWrittenBytes(len(request))
}

// SetTimer implements execution.SendHost. The timer is a row of the entity, so
// setting, cancelling and firing it are ordered by the entity's lock.
func (w *Workspace) SetTimer(entityName, key, target, request []byte, delayNanos int64) error {
	if delayNanos > limits.MaxTimerDelayNanos {
		return NewRuleError("timer is due more than 100 years ahead")
	}
	send, err := w.buildSend(target, request, max(delayNanos, 0))
	if err != nil {
		return err
	}
	entity, err := w.openTimer(entityName, key)
	if err != nil {
		return err
	}
	reference := &corepb.Send{
		DueUnixNanos: send.DueUnixNanos, Command: &wire.Command{Id: send.Command.Id},
		Entity: entity.name, TimerRowKey: bytes.Clone(w.key),
	}
	if send.SenderModule != "" {
		reference.SenderModule, reference.ReceiverModule = send.SenderModule, send.Command.Module
	}
	w.sends = append(w.sends, reference)
	return w.writeKey(entity, append([]byte{state.RowFormat}, wire.Marshal(send)...))
}

// CancelTimer implements execution.SendHost. The queue keeps its reference to the row until that is due.
func (w *Workspace) CancelTimer(entityName, key []byte) (bool, error) {
	entity, err := w.openTimer(entityName, key)
	if err != nil {
		return false, err
	}
	stored, err := w.readKey(entity, false)
	if err != nil {
		return false, err
	}
	return len(stored) > 0, w.writeKey(entity, nil)
}

// openTimer admits the handler to a timer's row, and sets w.key.
func (w *Workspace) openTimer(entityName, key []byte) (*touchedEntity, error) {
	entity, err := w.openEntity(entityName)
	if err == nil && len(key) > limits.MaxKeyBytes {
		err = NewRuleError("timer name and key have %d bytes, limit is %d", len(key), limits.MaxKeyBytes)
	}
	w.key = kv.AppendRowKey(w.key[:0], entityName, []byte(TimerTable), key)
	return entity, err
}

func (w *Workspace) buildSend(targetName, request []byte, delayNanos int64) (*corepb.Send, error) {
	receiver := w.version
	target := receiver.GetTarget(string(targetName))
	switch {
	case w.isQuery():
		return nil, NewRuleError("a query may not send")
	case target == nil:
		return nil, NewRuleError("target is not in the module's manifest")
	case len(w.sends) == limits.MaxSendCount:
		return nil, NewRuleError("handler sent more than %d commands", limits.MaxSendCount)
	case len(request) > limits.MaxValueBytes:
		return nil, NewRuleError("sent request has %d bytes, limit is %d", len(request), limits.MaxValueBytes)
	}
	dueUnixNanos := w.invocation.UnixNanos + delayNanos
	random := w.runner.buffers.Digester.AddString("send").AddBytes(w.invocation.Seed[:]).
		AddUint64(uint64(len(w.sends))).Sum()
	send := &corepb.Send{DueUnixNanos: dueUnixNanos, Command: &wire.Command{
		Id: state.MakeSentID(random, dueUnixNanos), Module: target.Module, Handler: target.Handler,
		Payload: bytes.Clone(request), FieldPresence: target.Presence,
	}}
	if sender := w.version; version.SendSubqueues.AppliesAt(w.runner.metadata.Version) {
		send.SenderModule, send.RejectionNotice = sender.Manifest.Module, buildRejectionNotice(sender, targetName)
	}
	if target.ControlledJob != nil {
		control, err := w.buildJobControl(target.ControlledJob, request)
		send.JobControl = control
		return send, err
	}
	if target.Module != receiver.Manifest.Module {
		receiver = w.runner.modules.GetActiveVersion(target.Module)
	}
	// A request that can never run is refused now, while the sender's writes can still be discarded.
	if handler, err := FindReceivingHandler(send.Command, receiver); err == nil {
		if _, err = handler.Resolve(request); err == nil {
			err = handler.AuthorizeInherited(w.call.Caller, request, w.runner.metadata.Version)
		}
		if err != nil {
			return nil, NewRuleError("request for %s: %v", targetName, err)
		}
		send.AcceptingCodeHash = receiver.CodeHash[:]
	}
	return send, nil
}

// buildRejectionNotice returns nil unless sender has a command for the rejections of targetName.
func buildRejectionNotice(sender *modules.Version, targetName []byte) *corepb.Send {
	for _, handler := range sender.Manifest.Handlers {
		if handler.RejectedTarget == string(targetName) {
			return &corepb.Send{AcceptingCodeHash: sender.CodeHash[:], Command: &wire.Command{
				Module: sender.Manifest.Module, Handler: handler.Name,
				FieldPresence: schema.EncodeDeclaredPresence(handler.Request),
			}}
		}
	}
	return nil
}

// FindReceivingHandler returns the handler of receiver, which may be nil, that takes the fields of a sent command.
func FindReceivingHandler(command *wire.Command, receiver *modules.Version) (*schema.Handler, error) {
	if receiver == nil {
		return nil, errors.New("the module is not deployed")
	}
	handler := receiver.GetHandler(command.Handler)
	if handler == nil || handler.Kind != wire.HandlerKind_HANDLER_KIND_COMMAND || handler.IsJobVisit {
		return nil, errors.New("the active version has no such command")
	}
	return handler, handler.CheckPresence(command.FieldPresence)
}
