//go:build !linux

package daemon

// newIdleShareReader returns nil, so catch-up runs at full speed.
func newIdleShareReader() func() float64 { return nil }
