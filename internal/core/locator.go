package core

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// locator maps entities to partitions. It is immutable.
type locator struct {
	partition group.ID
	placement *placement.Table
}

func (l *locator) getPartition(entity string) group.ID {
	return l.placement.GetPartition(entity)
}

// getRowPartition is getPartition of the entity in a row's key.
func (l *locator) getRowPartition(key []byte) group.ID {
	// GetPartition does not keep its argument.
	return l.getPartition(unsafe.String(&key[1], bytes.IndexByte(key, 0)-1))
}

func (l *locator) isLocal(entity string) bool { return l.getPartition(entity) == l.partition }

func (l *locator) areAllLocal(accesses []schema.Access) bool {
	for _, access := range accesses {
		if !l.isLocal(access.Entity) {
			return false
		}
	}
	return true
}

// planRoute returns the home, the other partitions in order of their first use, and the decider. attempt may be nil.
func (l *locator) planRoute(c *call, attempt *corepb.Attempt) []uint32 {
	decider, discovered := uint32(l.getPartition(c.getLastEntity())), attempt.GetDiscovered()
	route := append(make([]uint32, 0, 2), uint32(l.partition))
	addEntity := func(entity string) {
		if partition := uint32(l.getPartition(entity)); partition != decider && !slices.Contains(route, partition) {
			route = append(route, partition)
		}
	}
	for _, access := range c.declared {
		addEntity(access.Entity)
	}
	for _, read := range discovered {
		addEntity(getRowEntity(read.Key))
	}
	return append(route, decider)
}
