//go:build !linux

package daemon

// newIdleShareReader returns nil, so snapshots run at full speed and no work moves by load.
func newIdleShareReader() func() float64 { return nil }
