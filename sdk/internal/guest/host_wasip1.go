package guest

import "unsafe"

// Host calls the sandbox. It is a concrete type so that its methods inline and their arguments do not escape.
type Host struct{}

// Scan is documented on the native Host.
func (Host) Scan(entity, table, start, end string, limit int, buffer []byte) int {
	return int(hostScan(entity, table, start, end, uint32(limit), asString(buffer)))
}

// ReadPending copies the answer that did not fit to destination.
func (Host) ReadPending(destination []byte) {
	hostReadPending(unsafe.Pointer(unsafe.SliceData(destination)))
}

// Delete removes a row.
func (Host) Delete(entity, table, key string) { hostDelete(entity, table, key) }

// GetCaller is documented on the native Host.
func (Host) GetCaller(buffer []byte) int { return int(hostGetCaller(asString(buffer))) }

// Log writes a diagnostic message.
func (Host) Log(message string) { hostLog(message) }

// A string parameter is passed as a (pointer, length) pair. An entity is "type:id".
// A reference table is the table "_rows" of the entity "NAME:reference".

// hostReadInput writes the time in Unix nanoseconds (8 bytes, little-endian), the seed (32), the command ID (16)
// and the request. From protocol 2, a module with reference tables gets one more byte: 1 if all are empty, else 2.
//
//go:wasmimport quorate read_input
//go:noescape
func hostReadInput(destination unsafe.Pointer)

// hostScan copies the rows with keys in [start, end) to buffer if they fit, and returns their length.
// Each row is a key length and a value length (4 bytes each, little-endian), the key and the value.
//
//go:wasmimport quorate scan
//go:noescape
func hostScan(entity, table, start, end string, limit uint32, buffer string) int32

// hostReadPending writes the last answer that did not fit its buffer.
//
//go:wasmimport quorate read_pending
//go:noescape
func hostReadPending(destination unsafe.Pointer)

//go:wasmimport quorate delete
//go:noescape
func hostDelete(entity, table, key string)

// hostGetCaller copies the caller to buffer if it fits, and returns its length. It exists from protocol 4.
//
//go:wasmimport quorate get_caller
//go:noescape
func hostGetCaller(buffer string) int32

//go:wasmimport quorate log
//go:noescape
func hostLog(message string)

// hostFinish ends an invocation. Status 0: data is the result. Status 1: a rejection with code and the message data.
//
//go:wasmimport quorate finish
//go:noescape
func hostFinish(status uint32, code, data string)
