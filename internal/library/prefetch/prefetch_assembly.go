//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func loadLine(pointer unsafe.Pointer)

//go:noescape
func loadLines(pointer unsafe.Pointer, byteCount uintptr)
