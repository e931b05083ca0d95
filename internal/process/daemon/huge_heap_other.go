//go:build !linux

package daemon

import "context"

func startHugeHeap(context.Context, func() bool) {}
