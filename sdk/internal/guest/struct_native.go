//go:build !wasip1

package guest

import (
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

// DefineStruct announces a plan during initialization. entityPrefix ("type:") and name are those
// of the table or effect that uses it, or empty. Only the sandbox needs it.
func DefineStruct(_ *codec.Plan, _, _ string) (hostIndex uint32) { return 0 }

// AllocateBytes returns memory for a string.
func AllocateBytes(length int) []byte { return make([]byte, length) }

// Decode is codec.Plan.Decode.
func Decode(plan *codec.Plan, data []byte, value unsafe.Pointer) bool {
	return plan.Decode(data, value)
}

// Get decodes a row into the zero struct at row, and reports whether it exists.
func (c *Call) Get(table *Binding, id, key string, row unsafe.Pointer) bool {
	entity, buffer := c.formatEntity(table.EntityPrefix, id)
	length := c.Host.Get(entity, table.Name, key, buffer)
	if length >= 0 {
		table.DecodeRow(c.takeAnswer(buffer, length), row)
	}
	return length >= 0
}

// Put encodes and writes a row.
func (c *Call) Put(table *Binding, id, key string, row unsafe.Pointer) {
	c.Host.Put(table.EntityPrefix+id, table.Name, key, encodeStruct(c.free, table.Plan, row))
}

// Emit encodes payload and adds an intent.
func (c *Call) Emit(effect *Binding, id, businessKey string, payload unsafe.Pointer) {
	c.Host.Emit(effect.EntityPrefix+id, effect.Name, businessKey, encodeStruct(c.free, effect.Plan, payload))
}

// EncodeResult encodes result, as the last step of a handler. The bytes are valid until the next use of c.
func (c *Call) EncodeResult(plan *codec.Plan, result unsafe.Pointer) []byte {
	return plan.Append(c.free[:0], result)
}

// encodeStruct uses buffer if the encoded value fits.
func encodeStruct(buffer []byte, plan *codec.Plan, value unsafe.Pointer) string {
	return asString(plan.Append(buffer[:0], value))
}
