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

// Log writes a diagnostic message.
func (Host) Log(message string) { hostLog(message) }

// A string parameter is passed as a (pointer, length) pair.

//go:wasmimport quorate read_input
//go:noescape
func hostReadInput(destination unsafe.Pointer)

//go:wasmimport quorate scan
//go:noescape
func hostScan(entity, table, start, end string, limit uint32, buffer string) int32

//go:wasmimport quorate read_pending
//go:noescape
func hostReadPending(destination unsafe.Pointer)

//go:wasmimport quorate delete
//go:noescape
func hostDelete(entity, table, key string)

//go:wasmimport quorate log
//go:noescape
func hostLog(message string)

//go:wasmimport quorate finish
//go:noescape
func hostFinish(status uint32, code, data string)
