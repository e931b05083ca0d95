//go:build !linux

package daemon

// newIdleShareReader returns nil, so snapshots run at full speed.
func newIdleShareReader() func() float64 { return nil }
