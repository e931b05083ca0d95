package sdktest

import (
	"reflect"
	"time"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

const (
	minRetryDelay = time.Second
	maxRetryDelay = time.Hour
)

func (s *Send) isDue(now time.Time, receiver *guest.Program) bool {
	return !s.DueTime.After(now) && (s.failedReceiver != receiver || !s.retryTime.After(now))
}

// settleDelivery runs on the sender. It queues a failed send again, or the notice of a rejected one.
func (h *Harness) settleDelivery(delivery Delivery, receiver *guest.Program) {
	switch send := delivery.Send; GetRejectionCode(delivery.Err) {
	case "":
	case guest.CodeHandlerError, guest.CodeHandlerPanic:
		send.retryTime = h.now.Add(min(minRetryDelay<<min(send.FailureCount, 16), maxRetryDelay))
		// The timer has fired, so it can no longer be cancelled or replaced.
		send.FailureCount, send.failedReceiver, send.timer = send.FailureCount+1, receiver, rowAddress{}
		h.queueSends(send)
	default:
		for _, handler := range send.sender.Handlers {
			if handler.RejectedTarget == send.target.Name {
				h.queueSends(newRejectionNotice(send, &handler, guest.ConvertError(delivery.Err), h.now))
			}
		}
	}
}

// newRejectionNotice requires that the request of handler is an sdk.RejectedSend.
func newRejectionNotice(send Send, handler *guest.Handler, rejection *guest.Rejection, now time.Time) Send {
	request := reflect.New(handler.Request.Type)
	fields := request.Elem()
	send.target.Request.Decode([]byte(send.request), fields.FieldByName("Request").Addr().UnsafePointer())
	fields.FieldByName("Code").SetString(rejection.Code)
	fields.FieldByName("Message").SetString(rejection.Message)
	return newNotice(send.sender, send.caller, handler, request, now)
}

// newNotice returns the runtime's send to a handler of program. request points to its request.
func newNotice(program *guest.Program, caller *sdk.Caller, handler *guest.Handler, request reflect.Value, now time.Time) Send {
	return Send{
		Module: program.Name, Command: handler.Name, DueTime: now, sender: program, caller: caller,
		target:  guest.Target{Name: program.Name + "/" + handler.Name, Request: handler.Request},
		request: string(handler.Request.Append(nil, request.UnsafePointer())),
	}
}
