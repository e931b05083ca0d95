package placement

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// The number of children of one split.
const (
	MinChildCount = 2
	MaxChildCount = 16
)

// Split closes a partition, and assigns each of its units to a new one.
type Split struct {
	Parent group.ID
	// UnitChildren has, for each element of Table.ListUnits(Parent), the index of its child. Every index up to the
	// greatest occurs. A child's ID is its index plus the partition count before the split.
	UnitChildren []byte
}

// ApplySplits returns the table after splits, in their order. It does not change t.
func (t *Table) ApplySplits(splits ...Split) (*Table, error) {
	next := *t
	next.units = NewUnits(t)
	next.splits, next.childParents = slices.Clone(t.splits), slices.Clone(t.childParents)
	next.unitPartitions = slices.Clone(t.getUnitPartitions())
	for index, split := range splits {
		if err := next.applySplit(split); err != nil {
			return nil, fmt.Errorf("split %d, of partition %d: %w", index, split.Parent, err)
		}
	}
	return &next, nil
}

func (t *Table) applySplit(split Split) error {
	units, firstChild := t.ListUnits(split.Parent), t.GetPartitionCount()
	if len(units) == 0 {
		return fmt.Errorf("the partition is closed, or is not among the %d of the table", firstChild)
	}
	if len(split.UnitChildren) != len(units) {
		return fmt.Errorf("%d units are assigned, expected the partition's %d", len(split.UnitChildren), len(units))
	}
	childCount := int(slices.Max(split.UnitChildren)) + 1
	if childCount < MinChildCount || childCount > MaxChildCount {
		return fmt.Errorf("child count is %d, expected %d to %d", childCount, MinChildCount, MaxChildCount)
	}
	if firstChild+childCount > int(group.ControlID) {
		return fmt.Errorf("partition count would be %d, expected at most %d", firstChild+childCount, group.ControlID)
	}
	for child := range byte(childCount) {
		if !slices.Contains(split.UnitChildren, child) {
			return fmt.Errorf("child %d of %d has no unit", child, childCount)
		}
		t.childParents = append(t.childParents, split.Parent)
	}
	for index, unit := range units {
		t.unitPartitions[unit] = group.ID(firstChild + int(split.UnitChildren[index]))
		if index > 0 && unit.getSlot() == units[index-1].getSlot() && split.UnitChildren[index] != split.UnitChildren[index-1] {
			t.hasDividedGroup = true
		}
	}
	t.splits = append(t.splits, Split{Parent: split.Parent, UnitChildren: slices.Clone(split.UnitChildren)})
	return nil
}

func (t *Table) getUnitPartitions() []group.ID {
	if t.unitPartitions == nil {
		return NewUnits(t).listRootPartitions()
	}
	return t.unitPartitions
}

// ListUnits returns the units of partition in ascending order. A closed parent has none.
func (t *Table) ListUnits(partition group.ID) []Unit {
	var units []Unit
	for unit, assigned := range t.getUnitPartitions() {
		if assigned == partition {
			units = append(units, Unit(unit))
		}
	}
	return units
}

// GetSplits returns the splits that lead from the root table to t. The caller must not change them.
func (t *Table) GetSplits() []Split { return t.splits }

// IsClosed reports whether partition has been split.
func (t *Table) IsClosed(partition group.ID) bool { return slices.Contains(t.childParents, partition) }

// GetParent returns the partition whose split has created partition, if there is one.
func (t *Table) GetParent(partition group.ID) (parent group.ID, found bool) {
	index := int(partition) - t.RootPartitionCount
	if index < 0 || index >= len(t.childParents) {
		return 0, false
	}
	return t.childParents[index], true
}
