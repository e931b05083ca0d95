package guest

import (
	"runtime"
	"unsafe"

	"github.com/nivara-health/quorate/sdk/internal/codec"
)

// Input is what the log fixes for one invocation. Its layout is the header that read_input writes.
type Input struct {
	UnixNanos int64
	Seed      [32]byte
	CommandID [16]byte
}

// Call is the state of one invocation.
type Call struct {
	Host  Host
	Input *Input
	// Random is the SDK's generator, created on first use.
	Random any
	// ReferenceAccess is constant during the invocation.
	ReferenceAccess ReferenceAccess
	// ExpiryFloorUnixSeconds follows ReferenceAccess in the input. A host writes it only if it is not 0.
	ExpiryFloorUnixSeconds int64

	// free is the unused part of a bump allocator. Values that are read stay
	// allocated, since decoded strings alias them. Arguments for the host are
	// built in it without being allocated, which keeps the memory reset short.
	free []byte
	// context points to this Call.
	context *Call
	// unixNanos is 0 until ReadUnixNanos has moved the time here from Input.
	unixNanos int64
	// callerFields spares the first ReadCaller of a run its allocations. Later ones must not change its result.
	callerFields  [4]string
	hasReadCaller bool
}

// ReadUnixNanos returns the time of the invocation. In the sandbox it clears that in Input, which tells the host that the
// result may depend on it. A host function would do the same, but earlier releases could not load a module that imports it.
func (c *Call) ReadUnixNanos() int64 {
	if runtime.GOARCH != "wasm" {
		return c.Input.UnixNanos
	}
	if c.unixNanos == 0 {
		c.unixNanos, c.Input.UnixNanos = c.Input.UnixNanos, 0
	}
	return c.unixNanos
}

// GetContextAddress returns the address of an sdk.Context for c, without an allocation.
func (c *Call) GetContextAddress() unsafe.Pointer {
	c.context = c
	return unsafe.Pointer(&c.context)
}

// Binding ties a table or an effect to its entity type and codec.
type Binding struct {
	// EntityPrefix is "type:".
	EntityPrefix, Name string
	Plan               *codec.Plan
	// hostIndex is a copy of Plan.HostIndex, which saves a load on each use.
	hostIndex uint32
}

// NewBinding accepts the nil plan of an invalid type, whose module never runs.
func NewBinding(entityType, name string, plan *codec.Plan) Binding {
	return Binding{entityType + ":", name, plan, DefineStruct(plan, entityType+":", name)}
}

// DecodeRow decodes a row of the table, or ends the handler.
func (b *Binding) DecodeRow(value []byte, row unsafe.Pointer) {
	if !Decode(b.Plan, value, row) {
		Abort(`a stored row of table "` + b.Name + `" does not match the row type`)
	}
}

// Scan returns the encoded rows with keys in [start, end). CutRow splits them.
func (c *Call) Scan(entityPrefix, id, table, start, end string, limit int) []byte {
	entity, buffer := c.formatEntity(entityPrefix, id)
	return c.takeAnswer(buffer, c.Host.Scan(entity, table, start, end, limit, buffer))
}

// CutRow splits the first row from a non-empty result of Scan.
func CutRow(rows []byte) (key string, value, remaining []byte) {
	keyEnd := 8 + readUint32(rows)
	valueEnd := keyEnd + readUint32(rows[4:])
	return asString(rows[8:keyEnd]), rows[keyEnd:valueEnd], rows[valueEnd:]
}

// Delete removes a row.
func (c *Call) Delete(entityPrefix, id, table, key string) {
	entity, _ := c.formatEntity(entityPrefix, id)
	c.Host.Delete(entity, table, key)
}

// formatEntity builds "type:id" in the free space, and returns the space after it.
func (c *Call) formatEntity(entityPrefix, id string) (entity string, buffer []byte) {
	encoded := append(append(c.free[:0], entityPrefix...), id...)
	return asString(encoded), c.free[min(len(encoded), len(c.free)):]
}

// takeAnswer allocates the answer that the host copied to buffer, or fetches one that did not fit.
func (c *Call) takeAnswer(buffer []byte, length int) []byte {
	if length <= len(buffer) {
		c.free = buffer[length:]
		return buffer[:length:length]
	}
	answer := make([]byte, length)
	c.Host.ReadPending(answer)
	return answer
}

func readUint32(data []byte) int {
	return int(data[0]) | int(data[1])<<8 | int(data[2])<<16 | int(data[3])<<24
}

func asString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
