// Package prefetch starts loads of memory early, so that their cache misses overlap.
package prefetch

import "unsafe"

const lineBytes = 64

// LoadLine starts to load the cache line at pointer, without waiting for it.
func LoadLine[T any](pointer *T) { loadLine(unsafe.Pointer(pointer)) }

// LoadValue starts to load the value at pointer, which must not be nil.
func LoadValue[T any](pointer *T) { loadLines(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// LoadSlice starts to load the elements of values.
func LoadSlice[T any](values []T) {
	loadLines(unsafe.Pointer(unsafe.SliceData(values)), uintptr(len(values))*unsafe.Sizeof(values[0]))
}

// LoadLines starts to load lineCount cache lines from pointer. They may extend past its allocation.
func LoadLines[T any](pointer *T, lineCount uintptr) {
	loadLines(unsafe.Pointer(pointer), lineCount*lineBytes)
}
