package placement

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// Stripes' IDs and logged splits depend on these constants, so they never change.
const (
	// BucketCount is the number of units in a slot, and thus the most partitions that one group can use.
	BucketCount = 8
	// minHashedSlotCount lets any cluster grow to this many partitions without dividing a hashed group.
	minHashedSlotCount = 128
	// minSlotsPerRoot lets each root partition be split once without dividing a hashed group.
	minSlotsPerRoot = 2
)

// Unit numbers a set of IDs that no split separates. It is its slot times BucketCount, plus its bucket.
type Unit uint32

func (u Unit) getSlot() int { return int(u / BucketCount) }

// Units divides all IDs into the units of one root table. It is immutable.
type Units struct {
	// The hashed slots come first, slotsPerRoot for each root partition. The named ones follow in order of name.
	hashedSlotCount int
	slotsPerRoot    int
	namedSlots      map[string]int
	// namedRoots has the root partition of each named slot.
	namedRoots []group.ID
	// stripePrefixes has, for each unit, a subgroup of it that contains stripeMarker, followed by '/'.
	stripePrefixes []string
}

// NewUnits returns the units of table, which are those of every other version of it. Keep the result: this
// searches for a name in each unit.
func NewUnits(table *Table) *Units {
	if table.units != nil {
		return table.units
	}
	rootCount := table.RootPartitionCount
	u := &Units{slotsPerRoot: max(minSlotsPerRoot, (minHashedSlotCount+rootCount-1)/rootCount), namedSlots: map[string]int{}}
	u.hashedSlotCount = u.slotsPerRoot * rootCount
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(table.NamedGroups)), func(name string) bool { return !isPossibleGroup(name) })
	for index, name := range names {
		u.namedSlots[name] = u.hashedSlotCount + index
		u.namedRoots = append(u.namedRoots, table.NamedGroups[name])
	}
	for _, placementGroup := range append(u.findHashedGroups(), names...) {
		u.stripePrefixes = append(u.stripePrefixes, findStripePrefixes(placementGroup)...)
	}
	return u
}

// isPossibleGroup reports whether name is the group of a valid ID. A config can name others, which stay empty.
func isPossibleGroup(name string) bool {
	return name == "" || ValidateEntityID(name) == nil && !strings.Contains(name, "/")
}

// findHashedGroups returns, for each hashed slot, the first of the groups "h0", "h1", ... that is in it.
func (u *Units) findHashedGroups() []string {
	return findRepresentatives("h", u.hashedSlotCount, u.getGroupSlot)
}

// findStripePrefixes returns the stripe prefix of each bucket of placementGroup.
func findStripePrefixes(placementGroup string) []string {
	prefixes := findRepresentatives(placementGroup+"/"+stripeMarker, BucketCount, getBucket)
	for bucket := range prefixes {
		prefixes[bucket] += "/"
	}
	return prefixes
}

// findRepresentatives returns, for each class below classCount, stem followed by the least number that gives a
// name of that class.
func findRepresentatives(stem string, classCount int, getClass func(name string) int) []string {
	names := make([]string, classCount)
	for number, missingCount := 0, classCount; missingCount > 0; number++ {
		name := stem + strconv.Itoa(number)
		if class := getClass(name); class < classCount && names[class] == "" {
			names[class] = name
			missingCount--
		}
	}
	return names
}

// GetCount returns the number of units. They are the numbers below it.
func (u *Units) GetCount() int { return len(u.stripePrefixes) }

// GetUnit returns the unit of entity. It does not keep its argument.
func (u *Units) GetUnit(entity string) Unit { return u.getIDUnit(getID(entity)) }

func (u *Units) getIDUnit(id string) Unit {
	return Unit(u.getGroupSlot(getGroup(id))*BucketCount + getBucket(getSubgroup(id)))
}

func (u *Units) getGroupSlot(placementGroup string) int {
	if slot, found := u.namedSlots[placementGroup]; found {
		return slot
	}
	return hashToRange(placementGroup, groupMultiplier, u.hashedSlotCount)
}

func getBucket(subgroup string) int { return hashToRange(subgroup, subgroupMultiplier, BucketCount) }

// listRootPartitions returns the partition of each unit before any split.
func (u *Units) listRootPartitions() []group.ID {
	partitions := make([]group.ID, u.GetCount())
	for unit := range partitions {
		if slot := Unit(unit).getSlot(); slot < u.hashedSlotCount {
			partitions[unit] = group.ID(slot / u.slotsPerRoot)
		} else {
			partitions[unit] = u.namedRoots[slot-u.hashedSlotCount]
		}
	}
	return partitions
}
