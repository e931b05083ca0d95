package sdk

import (
	"errors"
	"reflect"
	"time"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

// Target is a command that handlers can send, of this module or of another.
type Target[Request any] struct {
	compiled guest.Target
	err      error
}

// AnyTarget is a [Target] with any request type.
type AnyTarget interface {
	compile() (guest.Target, error)
}

// NewTarget declares that the module sends command to module. Request is the
// sender's own declaration of the request: a deployment checks its fields against
// the receiver's. Assign the result to a package-level variable and list it in [Module.Targets].
func NewTarget[Request any](module, command string) *Target[Request] {
	plan, err := codec.NewPlan(reflect.TypeFor[Request]())
	guest.DefineStruct(plan, "", "")
	return &Target[Request]{guest.Target{Module: module, Handler: command, Name: module + "/" + command, Request: plan}, err}
}

func (t *Target[Request]) compile() (guest.Target, error) { return t.compiled, t.err }

// Send makes the command commit exactly once, in a transaction of its own, after this
// handler has committed. Sends run in no particular order. A run that ends in a panic, an
// exhausted limit or an error that is not from [Reject] is retried. See also [Target.OnRejection].
func (t *Target[Request]) Send(ctx *Context, request Request) {
	ctx.call.Send(&t.compiled, unsafe.Pointer(&request))
}

// RejectedSend is a sent command that its receiver has rejected with [Reject].
type RejectedSend[Request any] struct {
	Request Request `quorate:"1,request"`
	Code    string  `quorate:"2,code"`
	Message string  `quorate:"3,message"`
}

// OnRejection declares the command that runs once for each send or timer of this module that the
// target rejects. List it in [Module.Handlers]. Clients cannot call it. Its entities are declared
// as for [Command], with templates such as "{request.account_id}".
func (t *Target[Request]) OnRejection(
	name string, function func(*Context, RejectedSend[Request]) error, home EntityDeclaration, others ...EntityDeclaration,
) Handler {
	run := func(ctx *Context, rejected RejectedSend[Request]) (Empty, error) {
		return Empty{}, function(ctx, rejected)
	}
	handler := Command(name, run, home, others...).HideFromClients()
	handler.compiled.RejectedTarget = t.compiled.Name
	return handler
}

// Timer sends a command at a later time, unless it is cancelled first. Each
// entity can have any number of pending timers, under different keys.
type Timer[Request any] struct {
	entityPrefix, keyPrefix string
	target                  *Target[Request]
}

// NewTimer declares timers that belong to entities of entityType. The name is permanent.
func NewTimer[Request any](entityType *EntityType, name string, target *Target[Request]) *Timer[Request] {
	entityType.timers = append(entityType.timers, name)
	return &Timer[Request]{entityType.name + ":", name + ":", target}
}

// Set makes the entity's timer with key send request once log time reaches
// dueTime. It replaces a pending timer with that key.
func (t *Timer[Request]) Set(ctx *Context, entityID, key string, dueTime time.Time, request Request) {
	delay := dueTime.Sub(ctx.Now())
	ctx.call.SetTimer(t.entityPrefix, entityID, t.keyPrefix+key, int64(delay), &t.target.compiled, unsafe.Pointer(&request))
}

// Cancel removes the entity's timer with key, and reports whether it was
// pending. If so, its command never runs. A timer that has fired is not
// pending, although its command may not have run yet.
func (t *Timer[Request]) Cancel(ctx *Context, entityID, key string) bool {
	return ctx.call.CancelTimer(t.entityPrefix, entityID, t.keyPrefix+key)
}

// HideFromClients returns the command h such that only a module's send, timer or call can run it.
// It also applies to a query that is already exported.
func (h Handler) HideFromClients() Handler {
	if h.compiled.HiddenFromClients = true; h.compiled.Kind != guest.KindCommand && !h.compiled.Exported && h.err == nil {
		h.err = errors.New("HideFromClients applies only to a command, or to a query after Export")
	}
	return h
}

func (b *programBuilder) addTarget(target AnyTarget) error {
	compiled, err := target.compile()
	if err == nil {
		err = codec.ValidateName(compiled.Module)
	}
	if err == nil {
		err = b.reserveName("target "+compiled.Module, compiled.Handler)
	}
	if err == nil {
		err = b.checkRejectionHandlers(compiled.Name)
	}
	if err != nil {
		return wrapError("target", compiled.Name, err)
	}
	b.program.Targets = append(b.program.Targets, compiled)
	return nil
}

// checkRejectionHandlers requires that every handler has been added.
func (b *programBuilder) checkRejectionHandlers(targetName string) error {
	firstName := ""
	for _, handler := range b.program.Handlers {
		if handler.RejectedTarget != targetName {
			continue
		}
		if firstName != "" {
			return errors.New(`handlers "` + firstName + `" and "` + handler.Name + `" both receive its rejections`)
		}
		firstName = handler.Name
	}
	return nil
}
