package state

import (
	"bytes"
	"unsafe"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// Locator maps entities to partitions. It is immutable.
type Locator struct {
	Partition group.ID
	Placement *placement.Table
}

// GetPartition returns the partition that holds entity.
func (l *Locator) GetPartition(entity string) group.ID {
	return l.Placement.GetPartition(entity)
}

// GetRowPartition is GetPartition of the entity in a row's key.
func (l *Locator) GetRowPartition(key []byte) group.ID {
	// GetPartition does not keep its argument.
	return l.GetPartition(unsafe.String(&key[1], bytes.IndexByte(key, 0)-1))
}

// IsLocal reports whether this partition holds entity.
func (l *Locator) IsLocal(entity string) bool { return l.GetPartition(entity) == l.Partition }

// AreAllLocal reports whether this partition holds every entity of accesses.
func (l *Locator) AreAllLocal(accesses []schema.Access) bool {
	for _, access := range accesses {
		if !l.IsLocal(access.Entity) {
			return false
		}
	}
	return true
}

// AreAllLocalWith is AreAllLocal, given a routing key that is local. Most requests have only one.
func (l *Locator) AreAllLocalWith(localKey string, accesses []schema.Access) bool {
	for index := range accesses {
		routingKey := l.Placement.GetRoutingKey(accesses[index].Entity)
		if routingKey != localKey && l.Placement.GetIDPartition(routingKey) != l.Partition {
			return false
		}
	}
	return true
}
