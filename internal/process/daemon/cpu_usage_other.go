//go:build !linux

package daemon

import "github.com/nivara-health/quorate/internal/protocol/topology"

// newIdleShareReader returns nil, so snapshots run at full speed.
func newIdleShareReader() func() float64 { return nil }

// newCPUUsageReader returns nil, so leaders are balanced by count.
func newCPUUsageReader() func() topology.CPUUsage { return nil }
