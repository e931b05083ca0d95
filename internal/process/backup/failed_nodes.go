package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// FailedNodes counts, across the attempts at one backup, how often each node has failed to store an object.
// The next attempt prefers the other replicas. It is safe for concurrent use, and a nil one counts nothing.
type FailedNodes struct {
	mutex       sync.Mutex
	countByNode map[uint32]int
}

// recordResult returns err. It ignores a failure that the end of ctx has caused.
func (f *FailedNodes) recordResult(ctx context.Context, node uint32, err error) error {
	if f == nil || err == nil || ctx.Err() != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.countByNode == nil {
		f.countByNode = map[uint32]int{}
	}
	f.countByNode[node]++
	return err
}

func (f *FailedNodes) clearCounts() {
	if f != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.countByNode = nil
	}
}

// sortFailedLast is stable.
func sortFailedLast[T any](f *FailedNodes, items []T, getNode func(T) uint32) {
	if f != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(f.countByNode[getNode(a)], f.countByNode[getNode(b)]) })
	}
}
