// Package placement names entities and maps them to partitions.
package placement

import (
	"fmt"
	"hash/crc32"
	"strings"
	"unicode"
	"unicode/utf8"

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
		return fmt.Errorf("entity ID has %d bytes, expected 1 to %d", len(id), MaxEntityIDBytes)
	}
	if !isPrintableASCII(id) && (!utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl)) {
		return fmt.Errorf("entity ID of %d bytes contains a control character or invalid UTF-8", len(id))
	}
	return nil
}

func isPrintableASCII(text string) bool {
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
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

// GetPartition returns the partition of entity, whose placement group is its ID up to the first '/'.
func (t *Table) GetPartition(entity string) group.ID {
	_, id := ParseEntity(entity)
	placementGroup, _, _ := strings.Cut(id, "/")
	if partition, found := t.NamedGroups[placementGroup]; found {
		return partition
	}
	// CRC is linear, so the multiplication spreads similar names before the reduction.
	mixed := crc32.Checksum([]byte(placementGroup), castagnoliTable) * 0x9E3779B1
	return group.ID(uint64(mixed) * uint64(t.PartitionCount) >> 32)
}
