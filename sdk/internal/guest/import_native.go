//go:build !wasip1

package guest

import "unsafe"

// CallImport encodes request, runs the callee, and decodes its result into the zero struct at result.
func (c *Call) CallImport(imported *Import, request, result unsafe.Pointer) *Rejection {
	encoded, rejection := c.Host.Call(imported.Name, encodeStruct(c.free, imported.Request, request))
	if rejection == nil {
		imported.decodeResult(encoded, result)
	}
	return rejection
}
