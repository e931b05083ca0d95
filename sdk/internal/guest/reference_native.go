//go:build !wasip1

package guest

import (
	"unsafe"

	"github.com/nivara-health/quorate/sdk/limits"
)

// GetReferenceRows answers an array of sdk.Lookup with zero rows, whose elements have lookupBytes each.
func (c *Call) GetReferenceRows(table *Binding, lookups unsafe.Pointer, lookupCount, lookupBytes int) {
	for index := range lookupCount {
		lookup := unsafe.Add(lookups, index*lookupBytes)
		header := (*lookupHeader)(lookup)
		header.found = len(header.key) <= limits.MaxKeyBytes &&
			c.Get(table, ReferenceEntityID, header.key, unsafe.Add(lookup, lookupRowOffset))
	}
}
