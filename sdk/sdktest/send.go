package sdktest

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
)

// timerTable holds a row, with the due time, for each pending timer.
const timerTable = "(timers)"

// maxDeliveryCount ends a DeliverSends whose commands keep sending.
const maxDeliveryCount = 100_000

// Send is a committed call of Target.Send or Timer.Set.
type Send struct {
	Module, Command string
	DueTime         time.Time
	// FailureCount counts the runs that ended in a panic or in an error that is not from sdk.Reject.
	FailureCount int

	// sender is the version that sent the command. failedReceiver is the one whose run failed last.
	sender, failedReceiver *guest.Program
	retryTime              time.Time

	target  guest.Target
	request string
	caller  *sdk.Caller
	// timer is the address of the timer's row, or zero.
	timer rowAddress
}

// Delivery is a Send that has run.
type Delivery struct {
	Send
	// Err is the receiver's rejection, or nil.
	Err error
}

// GetPendingSends returns the sends and timers that have neither committed nor been cancelled, by due time.
func (h *Harness) GetPendingSends() []Send { return slices.Clone(h.pendingSends) }

// GetRequest decodes the request of send. It fails the test if the target has another Request type.
func GetRequest[Request any](h *Harness, send Send) (request Request) {
	h.t.Helper()
	requireType[Request](h, send.target.Request)
	send.target.Request.Decode([]byte(send.request), unsafe.Pointer(&request))
	return request
}

// DeliverSends runs the due sends and timers of h and of others, and those that they
// cause, on whichever of these harnesses has the receiving module. The rest stay pending.
//
// As on a cluster, a send that fails stays pending too. It is due again after a backoff
// of 1 s that doubles up to 1 h, or once its receiver has been deployed again.
func (h *Harness) DeliverSends(others ...*Harness) (deliveries []Delivery) {
	h.t.Helper()
	harnesses := append([]*Harness{h}, others...)
	findReceiver := func(send Send) int {
		return slices.IndexFunc(harnesses, func(harness *Harness) bool { return harness.program.Name == send.Module })
	}
	for senderIndex := 0; senderIndex < len(harnesses); senderIndex++ {
		sender := harnesses[senderIndex]
		index := slices.IndexFunc(sender.pendingSends, func(send Send) bool {
			receiverIndex := findReceiver(send)
			return receiverIndex >= 0 && send.isDue(sender.now, harnesses[receiverIndex].program)
		})
		if index < 0 {
			continue
		}
		if len(deliveries) == maxDeliveryCount {
			h.t.Fatalf("sdktest: sends are still due after %d deliveries", maxDeliveryCount)
		}
		send := sender.pendingSends[index]
		sender.pendingSends = slices.Delete(sender.pendingSends, index, index+1)
		delete(sender.rows, send.timer)
		receiver := harnesses[findReceiver(send)]
		delivery := Delivery{send, receiver.runSend(send)}
		sender.settleDelivery(delivery, receiver.program)
		deliveries, senderIndex = append(deliveries, delivery), -1
	}
	return deliveries
}

func (h *Harness) runSend(send Send) error {
	h.t.Helper()
	handler := h.getHandler(send.Command)
	if handler == nil || handler.Kind != guest.KindCommand {
		h.t.Fatalf("sdktest: module %q has no command %q", h.program.Name, send.Command)
		return nil
	}
	if path := findMismatchedField(send.target.Request, handler.Request); path != "" {
		h.t.Fatalf("sdktest: target %s and its command disagree about field %s", send.target.Name, path)
	}
	if h.now.Before(send.DueTime) {
		h.now = send.DueTime
	}
	declared := expandSentRequest(handler, send.request)
	if err := cmp.Or(declared.validate(), authorizeInherited(handler, send.caller, []byte(send.request))); err != nil {
		// A cluster keeps such a send as blocked.
		return sdk.Reject(guest.CodeHandlerError, err.Error())
	}
	_, err := h.invoke(handler, send.caller, declared, []byte(send.request))
	return err
}

func expandSentRequest(handler *guest.Handler, encodedRequest string) declarations {
	request := reflect.New(handler.Request.Type).UnsafePointer()
	handler.Request.Decode([]byte(encodedRequest), request)
	declared, _ := expandDeclarations(handler, request)
	return declared
}

// checkSentRequest refuses a request that can never run, as a cluster does. It knows the receivers that are h or linked with it.
func (h *Harness) checkSentRequest(target guest.Target, caller *sdk.Caller, request string) error {
	for _, receiver := range append([]*Harness{h}, h.linked...) {
		handler := receiver.getHandler(target.Handler)
		if receiver.program.Name == target.Module && handler != nil && handler.Kind == guest.KindCommand &&
			findMismatchedField(target.Request, handler.Request) == "" {
			return cmp.Or(expandSentRequest(handler, request).validate(), authorizeInherited(handler, caller, []byte(request)))
		}
	}
	return nil
}

func (t *transaction) Send(target, request string) { t.addSend(rowAddress{}, target, request, 0) }

func (t *transaction) SetTimer(entity, key, target, request string, delayNanos int64) {
	t.enforceRule(delayNanos <= limits.MaxTimerDelayNanos, "a timer is due more than 100 years ahead")
	address := t.removeTimer(entity, key)
	t.addSend(address, target, request, time.Duration(max(delayNanos, 0)))
	t.writes[address] = new(t.sends[len(t.sends)-1].DueTime.String())
}

func (t *transaction) CancelTimer(entity, key string) bool {
	address := rowAddress{entity, timerTable, key}
	if _, isWritten := t.writes[address]; !isWritten {
		t.recordUndeclaredRead(entity, address.String())
	}
	_, isPending := t.readRow(address)
	t.removeTimer(entity, key)
	return isPending
}

func (t *transaction) removeTimer(entity, key string) rowAddress {
	t.checkWrite(key, "")
	address := rowAddress{t.checkEntity(entity), timerTable, strings.Clone(key)}
	t.writes[address] = nil
	t.sends = slices.DeleteFunc(t.sends, func(send Send) bool { return send.timer == address })
	return address
}

func (t *transaction) addSend(timer rowAddress, targetName, request string, delay time.Duration) {
	t.checkWrite("", request)
	targets := t.harness.program.Targets
	index := slices.IndexFunc(targets, func(target guest.Target) bool { return target.Name == targetName })
	t.enforceRule(index >= 0, "target %s is missing from Module.Targets", targetName)
	t.sendCount++
	t.enforceRule(t.sendCount <= limits.MaxSendCount, "the handler sends more than %d commands", limits.MaxSendCount)
	target := targets[index]
	err := cmp.Or(checkRepresentable(target.Request, []byte(request)), t.harness.checkSentRequest(target, t.caller, request))
	if control := decodeJobControl(target, request); control != nil {
		err = cmp.Or(t.checkJobControl(control), err)
	}
	t.enforceRule(err == nil, "request for %s: %v", targetName, err)
	t.sends = append(t.sends, Send{
		Module: target.Module, Command: target.Handler, DueTime: t.now.Add(delay),
		sender: t.harness.program, target: target, request: strings.Clone(request), timer: timer, caller: t.caller,
	})
}

func (t *transaction) commitSends() {
	pending := slices.DeleteFunc(t.harness.pendingSends, func(send Send) bool {
		_, isReplaced := t.writes[send.timer]
		return isReplaced
	})
	t.harness.pendingSends = pending
	t.harness.queueSends(slices.DeleteFunc(t.sends, t.harness.tryApplyJobControl)...)
}

func (h *Harness) queueSends(sends ...Send) {
	h.pendingSends = slices.Concat(h.pendingSends, sends)
	slices.SortStableFunc(h.pendingSends, func(a, b Send) int { return a.DueTime.Compare(b.DueTime) })
}

// findMismatchedField returns the path of a field that receiver does not have as sender declares it, or requires and sender lacks.
func findMismatchedField(sender, receiver *codec.Plan) string {
	for _, field := range receiver.Fields {
		if !field.Optional && sender.GetField(field.Name) == nil {
			return field.Name
		}
	}
	for _, field := range sender.Fields {
		other := receiver.GetField(field.Name)
		if !areFieldsEqual(&field, other) {
			return field.Name
		}
		if field.Kind == codec.KindStruct {
			if path := findMismatchedField(field.Struct, other.Struct); path != "" {
				return field.Name + "." + path
			}
		}
	}
	return ""
}
