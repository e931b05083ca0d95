// Package placement names entities and maps them to partitions.
package placement

import (
	"fmt"
	"hash/crc32"
	"strings"
	"unicode"
	"unicode/utf8"
	"unsafe"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/sdk/limits"
)

// MaxEntityIDBytes bounds an entity's ID.
const MaxEntityIDBytes = limits.MaxEntityIDBytes

// FormatEntity returns the name of an entity, "type:id".
func FormatEntity(entityType, id string) string { return entityType + ":" + id }

// ParseEntity reverses FormatEntity.
func ParseEntity(entity string) (entityType, id string) {
	entityType, id, _ = strings.Cut(entity, ":")
	return entityType, id
}

// ValidateEntityID returns an error that describes the fault of id without quoting it.
func ValidateEntityID(id string) error {
	if id == "" || len(id) > MaxEntityIDBytes {
		return ValidateEntityIDLength(len(id))
	}
	if !isPrintableASCII(id) && (!utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl)) {
		return fmt.Errorf("entity ID of %d bytes contains a control character or invalid UTF-8", len(id))
	}
	return nil
}

// ValidateEntityIDLength is ValidateEntityID for an ID of which only the length is known.
func ValidateEntityIDLength(byteCount int) error {
	if byteCount == 0 || byteCount > MaxEntityIDBytes {
		return fmt.Errorf("entity ID has %d bytes, expected 1 to %d", byteCount, MaxEntityIDBytes)
	}
	return nil
}

func isPrintableASCII(text string) bool {
	for index := range len(text) {
		if text[index]-' ' > '~'-' ' {
			return false
		}
	}
	return true
}

// Table maps entities to partitions. It is fixed when the cluster is created.
type Table struct {
	PartitionCount int `json:"partition_count"`
	// NamedGroups gives the partition of a placement group; other groups are hashed.
	NamedGroups map[string]group.ID `json:"named_groups"`
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// GetGroup returns the placement group of entity, which is its ID up to the first '/'.
func GetGroup(entity string) string {
	start := 0
	for start < len(entity) && entity[start] != ':' {
		start++
	}
	start = min(start+1, len(entity))
	end := start
	for end < len(entity) && entity[end] != '/' {
		end++
	}
	return entity[start:end]
}

// GetPartition returns the partition of entity. It does not keep its argument.
func (t *Table) GetPartition(entity string) group.ID { return t.GetGroupPartition(GetGroup(entity)) }

// GetGroupPartition returns the partition of the entities of placementGroup.
func (t *Table) GetGroupPartition(placementGroup string) group.ID {
	if partition, found := t.NamedGroups[placementGroup]; found {
		return partition
	}
	// CRC is linear, so the multiplication spreads similar names before the reduction.
	mixed := crc32.Checksum(unsafe.Slice(unsafe.StringData(placementGroup), len(placementGroup)), castagnoliTable) * 0x9E3779B1
	return group.ID(uint64(mixed) * uint64(t.PartitionCount) >> 32)
}
