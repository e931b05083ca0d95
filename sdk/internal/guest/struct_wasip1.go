package guest

// The sandbox encodes and decodes structs in the guest's memory. struct_native.go documents the functions.

import (
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

// Results of decode_struct.
const (
	decodeComplete     = 0
	decodePoolTooSmall = 1
)

// maxDecodeAttempts bounds the refills of list pools, after which the guest decodes the value itself.
const maxDecodeAttempts = 4

var (
	// definedPlans keeps the pools alive whose addresses the sandbox knows.
	definedPlans []*codec.Plan
	// decodedData exists for its write barrier. The sandbox stores pointers without one, so a
	// collection in progress must learn of their targets: the data from here, and list elements from their pool.
	decodedData *byte
)

// DefineStruct ignores the nil plan of an invalid type.
func DefineStruct(plan *codec.Plan, entityPrefix, name string) (hostIndex uint32) {
	if plan == nil {
		return 0
	}
	for index := range plan.Fields {
		DefineStruct(plan.Fields[index].Struct, "", "")
	}
	descriptor := plan.EncodeLayout(func(pool unsafe.Pointer) uint32 { return uint32(uintptr(pool)) })
	plan.HostIndex = hostDefineStruct(entityPrefix, name, asString(descriptor))
	definedPlans = append(definedPlans, plan)
	return plan.HostIndex
}

// Decode leaves unknown fields and malformed data to the guest's decoder.
func Decode(plan *codec.Plan, data []byte, value unsafe.Pointer) bool {
	for range maxDecodeAttempts {
		status := hostDecodeStruct(plan.HostIndex, value, asString(data))
		decodedData = unsafe.SliceData(data)
		if status == decodeComplete {
			return true
		}
		if status != decodePoolTooSmall {
			break
		}
		plan.ReserveLists()
	}
	return plan.Decode(data, value)
}

// Get usually finds the row decoded. Its strings then alias the arena, which is not in the heap.
func (c *Call) Get(table *Binding, id, key string, row unsafe.Pointer) bool {
	answer := int(hostGetStruct(table.hostIndex, id, key, row, asString(c.free)))
	if answer < 0 {
		return false
	}
	if answer&1 != 0 {
		c.free = c.free[answer>>1:]
	} else {
		table.DecodeRow(c.takeAnswer(c.free, answer>>1), row)
	}
	return true
}

// Put relies on the entity prefix and the table that DefineStruct has passed.
func (c *Call) Put(table *Binding, id, key string, row unsafe.Pointer) {
	hostPutStruct(table.hostIndex, id, key, row)
}

// Emit relies on the entity prefix and the effect that DefineStruct has passed.
func (c *Call) Emit(effect *Binding, id, businessKey string, payload unsafe.Pointer) {
	hostEmitStruct(effect.hostIndex, id, businessKey, payload)
}

// EncodeResult passes the result to the sandbox, and returns nothing.
func (c *Call) EncodeResult(plan *codec.Plan, result unsafe.Pointer) []byte {
	hostFinishStruct(plan.HostIndex, result)
	arena.isFinished = true
	return nil
}

func encodeStruct(buffer []byte, plan *codec.Plan, value unsafe.Pointer) string {
	length := int(hostEncodeStruct(plan.HostIndex, value, asString(buffer)))
	if length > len(buffer) {
		buffer = make([]byte, length)
		Host{}.ReadPending(buffer)
	}
	return asString(buffer[:length])
}

// hostDefineStruct returns the index of a struct type, during initialization only. entityPrefix ("type:") and name
// are those of the table or effect that uses the struct, or empty. structcodec.ParseLayout specifies descriptor.
//
//go:wasmimport quorate define_struct
//go:noescape
func hostDefineStruct(entityPrefix, name, descriptor string) uint32

// hostGetStruct returns -1 if the row is absent, else twice its length.
// It copies the row to buffer if it fits, and adds 1 if decode_struct then completes.
//
//go:wasmimport quorate get_struct
//go:noescape
func hostGetStruct(structIndex uint32, id, key string, row unsafe.Pointer, buffer string) int32

//go:wasmimport quorate put_struct
//go:noescape
func hostPutStruct(structIndex uint32, id, key string, row unsafe.Pointer)

//go:wasmimport quorate emit_struct
//go:noescape
func hostEmitStruct(structIndex uint32, id, businessKey string, payload unsafe.Pointer)

//go:wasmimport quorate finish_struct
//go:noescape
func hostFinishStruct(structIndex uint32, result unsafe.Pointer)

// hostEncodeStruct returns the length of the encoded value, and copies it to buffer if it fits.
//
//go:wasmimport quorate encode_struct
//go:noescape
func hostEncodeStruct(structIndex uint32, value unsafe.Pointer, buffer string) uint32

// hostDecodeStruct fills a zero struct, whose strings then alias data. It returns 0 if the struct is complete,
// 1 if a list's pool is too small, or 2 if data has unknown fields or is malformed; the SDK then decodes it itself.
//
//go:wasmimport quorate decode_struct
//go:noescape
func hostDecodeStruct(structIndex uint32, value unsafe.Pointer, data string) uint32
