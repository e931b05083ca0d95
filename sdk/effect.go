package sdk

import (
	"errors"
	"reflect"
	"strconv"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
)

var errPayloadMismatch = errors.New("the intent's payload does not match the effect's payload type")

// Effect is a call to an external gateway, with a payload of type Payload.
type Effect[Payload any] struct{ binding }

// NewEffect declares an effect whose intents belong to entities of entityType.
// The name is permanent: it is part of every idempotency key. Assign the result
// to a package-level variable.
func NewEffect[Payload any](entityType *EntityType, name, gateway string) *Effect[Payload] {
	return &Effect[Payload]{entityType.addEffect(name, gateway, reflect.TypeFor[Payload]())}
}

// Emit records an intent, which is sent to the gateway after the command commits.
//
// Its idempotency key derives from the effect's name, the entity and
// businessKey. Build businessKey from business identifiers, so that it is the
// same if the command is ever resubmitted. Keys are remembered, unless [Module.ExpiringEffectKeys] lets them expire:
// emitting one twice rejects the command with "handler_error".
func (e *Effect[Payload]) Emit(ctx *Context, entityID, businessKey string, payload Payload) {
	ctx.call.Emit(&e.compiled, entityID, businessKey, unsafe.Pointer(&payload))
}

// EffectResult is a gateway's final answer to an intent.
type EffectResult[Payload any] struct {
	// EntityID identifies the intent's entity.
	EntityID string `quorate:"5,entity_id"`
	// Key is the idempotency key that the gateway received.
	Key     string  `quorate:"2,key"`
	Payload Payload `quorate:"1,payload"`
	// Applied is true if the gateway applied the intent, and false if it declined it.
	Applied bool   `quorate:"3,applied"`
	Detail  string `quorate:"4,detail"`
	// Body is the gateway's JSON answer to the send or the look-up that gave the result. It is empty
	// if an operator gave the result, if the answer exceeds 64 KiB, and under protocol version 1.
	Body []byte `quorate:"6,body"`
}

// Callback declares the handler that receives each result of the effect once.
// It may access only the intent's entity. If it fails, the result is kept and
// the callback is retried; after an error from [Reject], only by an operator.
func (e *Effect[Payload]) Callback(name string, function func(*Context, EffectResult[Payload]) error) Handler {
	// EffectResult has the field numbers of guest.CallbackRequest.
	requestPlan, err := codec.NewPlan(reflect.TypeFor[EffectResult[Payload]]())
	guest.DefineStruct(requestPlan, "", "")
	run := func(call *guest.Call, encoded []byte) ([]byte, error) {
		var result EffectResult[Payload]
		if !guest.Decode(requestPlan, encoded, unsafe.Pointer(&result)) {
			return nil, errPayloadMismatch
		}
		return nil, function((*Context)(call.GetContextAddress()), result)
	}
	return Handler{
		compiled:   guest.Handler{Name: name, Kind: guest.KindCallback, Run: run},
		effectName: e.compiled.Name, effectEntityType: e.entityType, err: err,
	}
}

// EffectKey joins parts into a business key, such as "7:r05/M172:C1" for
// "r05/M17" and "C1". Different lists of parts give different keys. The format
// is permanent, so the result can also serve as a row key.
func EffectKey(parts ...string) string {
	const maxPrefixBytes = len("999:")
	capacity := 0
	for _, part := range parts {
		capacity += maxPrefixBytes + len(part)
	}
	key := guest.AllocateBytes(capacity)[:0]
	for _, part := range parts {
		switch length := len(part); {
		case length < 10:
			key = append(key, '0'+byte(length), ':')
		case length < 100:
			key = append(key, '0'+byte(length/10), '0'+byte(length%10), ':')
		default:
			key = append(strconv.AppendInt(key, int64(length), 10), ':')
		}
		key = append(key, part...)
	}
	return unsafe.String(unsafe.SliceData(key), len(key))
}
