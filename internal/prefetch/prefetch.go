// Package prefetch starts loads of memory early, so that their cache misses overlap.
package prefetch

import "unsafe"

// LoadLine starts to load the cache line at pointer, without waiting for it.
func LoadLine[T any](pointer *T) { loadLine(unsafe.Pointer(pointer)) }
