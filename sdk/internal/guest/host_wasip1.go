package guest

import "unsafe"

// Host calls the sandbox. It is a concrete type so that its methods inline and their arguments do not escape.
type Host struct{}

// Get is documented on the native Host.
func (Host) Get(entity, table, key string, buffer []byte) int {
	return int(hostGet(entity, table, key, asString(buffer)))
}

// Scan is documented on the native Host.
func (Host) Scan(entity, table, start, end string, limit int, buffer []byte) int {
	return int(hostScan(entity, table, start, end, uint32(limit), asString(buffer)))
}

// ReadPending copies the answer that did not fit to destination.
func (Host) ReadPending(destination []byte) {
	hostReadPending(unsafe.Pointer(unsafe.SliceData(destination)))
}

// Put writes a row.
func (Host) Put(entity, table, key, value string) { hostPut(entity, table, key, value) }

// Delete removes a row.
func (Host) Delete(entity, table, key string) { hostDelete(entity, table, key) }

// Emit adds an intent.
func (Host) Emit(entity, effect, businessKey, payload string) {
	hostEmit(entity, effect, businessKey, payload)
}

// Log writes a diagnostic message.
func (Host) Log(message string) { hostLog(message) }

// A string parameter is passed as a (pointer, length) pair.

//go:wasmimport quorate read_input
//go:noescape
func hostReadInput(destination unsafe.Pointer)

//go:wasmimport quorate get
//go:noescape
func hostGet(entity, table, key, buffer string) int32

//go:wasmimport quorate scan
//go:noescape
func hostScan(entity, table, start, end string, limit uint32, buffer string) int32

//go:wasmimport quorate read_pending
//go:noescape
func hostReadPending(destination unsafe.Pointer)

//go:wasmimport quorate put
//go:noescape
func hostPut(entity, table, key, value string)

//go:wasmimport quorate delete
//go:noescape
func hostDelete(entity, table, key string)

//go:wasmimport quorate emit
//go:noescape
func hostEmit(entity, effect, businessKey, payload string)

//go:wasmimport quorate log
//go:noescape
func hostLog(message string)

//go:wasmimport quorate finish
//go:noescape
func hostFinish(status uint32, code, data string)
