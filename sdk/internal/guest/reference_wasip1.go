package guest

import "unsafe"

// lookupCursor is the row argument of get_struct for a reference table and an empty ID. The sandbox answers
// the look-ups in order, and returns -1. At a row that it cannot decode, it stops and returns the row's length.
type lookupCursor struct {
	lookups     unsafe.Pointer
	lookupCount int
	// The sandbox sets these. The completed rows alias the first usedBytes of the buffer.
	completedCount, usedBytes int
}

// GetReferenceRows usually makes one host call. reference_native.go documents it.
func (c *Call) GetReferenceRows(table *Binding, lookups unsafe.Pointer, lookupCount, lookupBytes int) {
	for index := 0; index < lookupCount; index++ {
		cursor := lookupCursor{lookups: unsafe.Add(lookups, index*lookupBytes), lookupCount: lookupCount - index}
		length := int(hostGetStruct(table.hostIndex, "", "", unsafe.Pointer(&cursor), asString(c.getFreeBytes())))
		if c.skipBytes(cursor.usedBytes); length < 0 {
			return
		}
		index += cursor.completedCount
		table.DecodeRow(c.takeAnswer(c.getFreeBytes(), length), unsafe.Add(lookups, index*lookupBytes+lookupRowOffset))
	}
}
