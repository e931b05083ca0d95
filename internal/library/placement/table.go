package placement

import (
	"hash/crc32"
	"unsafe"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// Table maps entities to partitions. Its exported fields are the root table, which is fixed when the cluster is
// created, and is all that JSON holds. ApplySplits returns later versions. A Table that is in use is immutable.
type Table struct {
	// RootPartitionCount is the number of partitions before any split. Loops over partitions use GetPartitionCount.
	RootPartitionCount int `json:"partition_count"`
	// NamedGroups gives the root partition of a placement group; other groups are hashed.
	NamedGroups map[string]group.ID `json:"named_groups"`

	// The remaining fields are zero in a root table.
	splits []Split
	units  *Units
	// unitPartitions is indexed by Unit.
	unitPartitions []group.ID
	// childParents has the parent of each partition from RootPartitionCount on.
	childParents    []group.ID
	hasDividedGroup bool
}

// GetPartitionCount returns the number of partitions, including closed parents. Their IDs are those below it.
// It rises with each split, so it is also the table's version.
func (t *Table) GetPartitionCount() int { return t.RootPartitionCount + len(t.childParents) }

// GetPartition returns the partition of entity. It does not keep its argument.
func (t *Table) GetPartition(entity string) group.ID { return t.GetIDPartition(getID(entity)) }

// GetRoutingKey returns the prefix of entity's ID that determines its partition.
func (t *Table) GetRoutingKey(entity string) string {
	if t.hasDividedGroup {
		return getSubgroup(getID(entity))
	}
	return getGroup(getID(entity))
}

// GetIDPartition returns the partition of the entities with the given ID or routing key.
func (t *Table) GetIDPartition(id string) group.ID {
	if t.units != nil {
		return t.unitPartitions[t.units.getIDUnit(id)]
	}
	placementGroup := getGroup(id)
	if partition, found := t.NamedGroups[placementGroup]; found {
		return partition
	}
	return group.ID(hashToRange(placementGroup, groupMultiplier, t.RootPartitionCount))
}

// getID is ParseEntity's id. For names this short, the loops here are faster than package strings.
func getID(entity string) string {
	start := 0
	for start < len(entity) && entity[start] != ':' {
		start++
	}
	return entity[min(start+1, len(entity)):]
}

func getGroup(id string) string { return id[:findSlash(id, 0)] }

func getSubgroup(id string) string { return id[:findSlash(id, min(findSlash(id, 0)+1, len(id)))] }

// findSlash returns the index of the first '/' from start on, or else the length of id.
func findSlash(id string, start int) int {
	for start < len(id) && id[start] != '/' {
		start++
	}
	return start
}

// Stored rows depend on these. They differ because an ID without a '/' is both its group and its subgroup.
const (
	groupMultiplier    = 0x9E3779B1
	subgroupMultiplier = 0x85EBCA6B
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// hashToRange returns a number below count. For any k, hashToRange(text, multiplier, k*count)/k is the same number.
func hashToRange(text string, multiplier uint32, count int) int {
	// CRC is linear, so the multiplication spreads similar names before the reduction.
	mixed := crc32.Checksum(unsafe.Slice(unsafe.StringData(text), len(text)), castagnoliTable) * multiplier
	return int(uint64(mixed) * uint64(count) >> 32)
}
