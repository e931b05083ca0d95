//go:build !linux

package daemon

// newIdleShareReader returns nil, so snapshots run at full speed.
func newIdleShareReader() func() float64 { return nil }

// newCPUSharesReader returns nil, so no work moves by load.
func newCPUSharesReader() func() (busyShare, processShare float64) { return nil }
