package guest

import (
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

// Target is a command that the module sends. Name, "module/handler", identifies it to the host.
type Target struct {
	Module, Handler, Name string
	Request               *codec.Plan
}

// Send encodes request and sends it to target.
func (c *Call) Send(target *Target, request unsafe.Pointer) {
	c.Host.Send(target.Name, encodeStruct(c.free, target.Request, request))
}

// SetTimer encodes request and stores it in the entity's timer with key.
func (c *Call) SetTimer(entityPrefix, id, key string, delayNanos int64, target *Target, request unsafe.Pointer) {
	entity, buffer := c.formatEntity(entityPrefix, id)
	c.Host.SetTimer(entity, key, target.Name, encodeStruct(buffer, target.Request, request), delayNanos)
}

// CancelTimer removes the entity's timer with key, and reports whether it was pending.
func (c *Call) CancelTimer(entityPrefix, id, key string) bool {
	entity, _ := c.formatEntity(entityPrefix, id)
	return c.Host.CancelTimer(entity, key)
}
