//go:build !wasip1

package guest

import (
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

// DefineStruct announces a plan during initialization. entityPrefix ("type:") and name are those
// of the table or effect that uses it, or empty. Only the sandbox needs it.
func DefineStruct(_ *codec.Plan, _, _ string) {}

// Decode is codec.Plan.Decode.
func Decode(plan *codec.Plan, data []byte, value unsafe.Pointer) bool {
	return plan.Decode(data, value)
}

// Get decodes a row into the zero struct at row, and reports whether it exists.
func (c *Call) Get(entityPrefix, id, table, key string, plan *codec.Plan, row unsafe.Pointer) bool {
	entity, buffer := c.formatEntity(entityPrefix, id)
	length := c.Host.Get(entity, table, key, buffer)
	if length >= 0 {
		DecodeRow(table, plan, c.takeAnswer(buffer, length), row)
	}
	return length >= 0
}

// Put encodes and writes a row.
func (c *Call) Put(entityPrefix, id, table, key string, plan *codec.Plan, row unsafe.Pointer) {
	c.Host.Put(entityPrefix+id, table, key, encodeStruct(c.free, plan, row))
}

// Emit encodes payload and adds an intent.
func (c *Call) Emit(entityPrefix, id, effect, businessKey string, plan *codec.Plan, payload unsafe.Pointer) {
	c.Host.Emit(entityPrefix+id, effect, businessKey, encodeStruct(c.free, plan, payload))
}

// EncodeResult encodes result, as the last step of a handler. The bytes are valid until the next use of c.
func (c *Call) EncodeResult(plan *codec.Plan, result unsafe.Pointer) []byte {
	return plan.Append(c.free[:0], result)
}

// encodeStruct uses buffer if the encoded value fits.
func encodeStruct(buffer []byte, plan *codec.Plan, value unsafe.Pointer) string {
	return asString(plan.Append(buffer[:0], value))
}
