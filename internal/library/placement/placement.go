// Package placement names entities and maps them to partitions.
//
// # Groups
//
// An entity's placement group is its ID up to the first '/', and its subgroup is its ID up to the second. The root
// table, which is fixed when a cluster is created, assigns some groups by name and hashes the others.
//
// # Units
//
// Two features must agree on what can never be separated. A split moves entities to new partitions, and a stripe of
// a hot entity must stay on the partition of the entities whose commands update it. Both therefore use the same
// division of all IDs into units, which depends on the root table alone:
//
//	slot   = a named group, or a range of the hash of the other groups within one root partition
//	bucket = one of BucketCount ranges of the hash of the subgroup
//	unit   = slot × bucket
//
// A split assigns each unit of its parent to one child. If it keeps the buckets of each slot together, every group
// stays on one partition. Otherwise it divides groups, and only subgroups stay together.
//
// A stripe's ID is the prefix of a unit, followed by the ID of its owner. That prefix is a subgroup which hashes to
// the unit, so routing has no case for stripes, neither here nor in any client.
//
// # Invariants
//
//   - An entity's unit never changes, and each unit is on exactly one partition of a table.
//   - A table without splits routes every string as all releases have, and has their digest.
//   - Children take the next partition IDs, so the partition count identifies a table among those of its cluster.
//   - No ID that passes ValidateEntityID is a stripe's.
//
// One stripe for each partition would be fewer to add up, but a split would then separate a stripe from most of
// its members, or have to divide its rows. journal/placement-unit.md has the alternatives.
package placement

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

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
