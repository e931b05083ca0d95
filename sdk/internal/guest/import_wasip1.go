package guest

import "unsafe"

// Flags in the answer of call_struct, below the length.
const (
	callDecodedFlag  = 1
	callRejectedFlag = 2
	callFlagBits     = 2
)

// CallImport relies on the name that DefineStruct has passed with the request. It usually finds the result decoded.
func (c *Call) CallImport(imported *Import, request, result unsafe.Pointer) *Rejection {
	answer := hostCallStruct(imported.Request.HostIndex, request, imported.Result.HostIndex, result, asString(c.free))
	length := int(answer >> callFlagBits)
	if answer&callDecodedFlag != 0 {
		c.free = c.free[length:]
		return nil
	}
	encoded := c.takeAnswer(c.free, length)
	if answer&callRejectedFlag != 0 {
		codeEnd := 1 + int(encoded[0])
		return &Rejection{asString(encoded[1:codeEnd]), asString(encoded[codeEnd:])}
	}
	imported.decodeResult(encoded, result)
	return nil
}

// hostCallStruct runs the import "module/handler" that names the request's struct. It returns four times the answer's
// length, and copies the answer to buffer if it fits. It adds 1 if decode_struct then completes, or 2 for a rejection:
// the code's length in one byte, the code and the message.
//
//go:wasmimport quorate call_struct
//go:noescape
func hostCallStruct(
	requestStruct uint32, request unsafe.Pointer, resultStruct uint32, result unsafe.Pointer, buffer string,
) uint32
